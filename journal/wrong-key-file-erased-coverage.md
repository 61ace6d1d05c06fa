# One start with an outdated key file made an intact disk count as lost

**Symptom.** A model tester started a validator that the quorum needed with its key file from before a rotation, and then restored the right file. The validator waited for its nonce,
and only `handoff recover` could resume the chain.

**Cause.** A key that leaves the key file may sign elsewhere, so the safety record stops covering it. A start applied that rule at once and durably.

**Fix.** A key that is absent at the start stays covered until that run recovers, by a nonce or by resuming. A key that is removed at run time loses its coverage at once, as before.

A run that never recovers signs nothing, so it leaves the record as current as a stopped node's. If it does recover, the chain commits without the key, and can commit its next nonce.

**Cost.** If a key signs on another machine and then returns, such a run no longer reveals that the record is old. That start needs `--restored`, as it does if the node was stopped meanwhile.

**Rejected.** Refusing the start keeps the coverage too, and so has the same cost. It would also end the status and the readiness error that name the missing key.

**Tests.** `a_key_stays_covered_after_a_run_without_it_that_never_recovered` and `a_key_needs_a_nonce_after_a_recovery_without_it_or_its_removal_at_run_time` in `handoff-signer`.
