# A signer with a lost handoff refuses every epoch without naming the remedy

**Symptom.** The model that worked on [a related bug](absent-signer-after-recovery.md) found this remaining case. After a recovery that
loses a handoff, an absent validator's remote signer refuses every epoch until its record is replaced, which only the runbook explains.

**Cause.** The record keeps the lost handoff. The signer cannot tell a recovery from a fork, and its refusal names only two hashes.

**State.** The bug is open.

**Test.** `a_signer_with_a_lost_handoff_follows_the_recovered_chain_or_names_its_record` in `crates/remote-signer/tests/signer/votes.rs`
asserts the right behavior, and is marked `should_panic`.
