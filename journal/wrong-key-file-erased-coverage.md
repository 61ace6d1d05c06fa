# One start with an outdated key file made an intact disk count as lost

**Symptom.** A model tester started a validator that the quorum needed with its key file from before a rotation, and then restored the right file. The validator waited for its nonce,
and only `handoff recover` could resume the chain.

**Cause.** A key that leaves the key file may sign elsewhere, so the safety record stops covering it. A start applied that rule at once and durably.

**State.** The bug is open. `config check` reads no journal, so it accepts the outdated file. [The runbook](../docs/runbook.md#lost-or-stolen-node-key) says how to check a backup.

**Reverted attempt.** `212234e` kept a key that is absent at the start covered until that run recovered, and the tester's script passed. But if a key signed on another machine and then returned,
such a run no longer revealed that the record was old, and the key could resume from it. That weakens a condition for resuming in exchange for liveness.

**Rejected.** Refusing the start keeps the coverage too, and so has the same cost. It would also end the status and the readiness error that name the missing key.

**Test.** `a_key_resumes_after_a_run_without_it_that_never_recovered` in `handoff-signer` is marked `should_panic`.
