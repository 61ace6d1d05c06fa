# A withheld consistency proof hides a fork

**Symptom.** The model that worked on [a related bug](provider-logs-not-compared.md) found this remaining case. A provider whose forked log
a light client already trusts can hide the conflict with another provider's shorter log by withholding the consistency proof.

**Cause.** A missing proof is tolerated up to the trusted log size, because pruning nodes cannot supply every proof.

**State.** The bug is open.

**Test.** `an_update_fails_if_the_provider_of_a_trusted_fork_withholds_the_consistency_proof` in `crates/client/tests/light_client.rs`
asserts the right behavior, and is marked `should_panic`. It first checks that the proof yields evidence.
