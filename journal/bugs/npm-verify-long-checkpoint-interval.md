# `npm run verify` did not wait for the next checkpoint

**Symptom.** A model tester verified a fresh transfer with `checkpoint_interval_ms = 30000`, and got exit code 1.

**Cause.** The tool retried for 15 s.

**Fix.** It retries for 65 s, like `handoff receipt`.

**Cost and limits.** If no node answers, it fails after 65 s.

**Test.** "verify waits more than 15 s for a checkpoint" in `contracts/test/verify.test.ts`.
