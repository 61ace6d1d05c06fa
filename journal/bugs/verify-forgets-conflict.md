# `verify` forgot a conflict

**Symptom.** A model tester found this. After a recovery with a loss, `handoff verify --state` refused a new receipt only until the restored chain had passed
the state's checkpoint. The same state then verified two transfers at one position.

**Cause.** The command had two valid conflicting checkpoints, but wrote no evidence file.

**Fix.** It records them beside the state, as `verify-balance` does.

**Limits.** `verify` fetches no consistency proof, so it still misses a loss if its first receipt already has a higher checkpoint and a longer log. It records no
conflicting handoff, because a check of an old, lost receipt would then stop a state of the recovered chain. New receipts keep failing in that case.

**Test.** `verify_records_a_conflict_with_the_checkpoint_of_its_state` in `crates/cli/tests/api/state_files.rs` failed before the fix.
