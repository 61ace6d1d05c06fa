# A node that restarted without a quorum proved no balance

**Symptom.** A model tester restarted a node of a stopped chain. It [served receipts](checkpoint-lost-at-restart.md), but `verify-balance --min-position`
exited with 4.

**Cause.** A running node publishes the state of each checkpoint. A start published the state of its last block, which no checkpoint signs.

**Fix.** A start publishes the newest replayed state of a checkpoint, if that is in the last block's epoch. Catch-up holds that state anyway.

**Test.** `a_node_that_restarts_without_a_quorum_proves_balances` in `crates/cli/tests/api/proofs.rs` failed before the fix.
