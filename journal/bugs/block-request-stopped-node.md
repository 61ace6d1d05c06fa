# A peer's block request stopped a node with a damaged journal

**Symptom.** A model tester flipped one bit of an old block in a running validator's journal. The validator exited when an
observer asked for that block.

**Cause.** The server treated every error of the read as fatal.

**Fix.** A damaged block counts as absent. The node logs an error and offers its snapshot instead.

**Cost.** There is none.

**Limit.** A start still refuses the journal until two snapshots have pruned the segment.

**Tests.** `a_request_for_a_damaged_block_gets_a_snapshot_offer`.
