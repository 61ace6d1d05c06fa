# The relayer ignored the real chain behind a forger's handoff

**Symptom.** A model tester found this. A forger moved the contract one epoch ahead of the chain. A relayer with an honest node logged nothing for 25 s, and the
contract kept verifying the forged deposit.

**Cause.** The relayer checks a signature by simulating a report. It passed the statement of a retired key only for a deferred checkpoint, so the contract
responded with `RetiredKey`, and the checkpoint was dropped.

**Fix.** It always passes the statement.

**Test.** `contracts/test/relayer-providers.test.ts` runs the forks of `vectors/provider_cases.json`.

**Cost.** One more request in each step for a node whose epoch is below the contract's.
