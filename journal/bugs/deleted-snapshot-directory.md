# A deleted `snapshots/` directory was never replaced

A model tester attacked [the verification of snapshots](unverified-snapshots-lost-the-state.md) by deleting the whole directory on four running validators. After a planned restart, no node had the state.

**Cause.** The nodes noticed the loss, but each new base failed for lack of its directory.

**Fix.** A base recreates the directory while the journal's still exists. Stopping, as after the deletion of the journal, would discard the only copy, which is in memory.

**Test.** `a_base_recreates_a_deleted_snapshot_directory`. `a_node_keeps_committing_while_it_cannot_write_snapshots` had used a missing directory as its fault, and now puts a file in its place.
