# A journal without its synced tail or a middle segment was accepted

**Symptom.** Model testers zeroed or truncated the synced end of a journal, or deleted a segment between two others. The node
started at an older state.

**Cause.** The only evidence of a sync was a later marker in the same file. A missing segment looked like pruning that a
crash had partly undone.

**Fix.** `journal/bounds` names the first unpruned segment and the synced length of the newest. It is overwritten after each
sync, and synced before a segment is pruned. The commit record of a block with entries is also written at once, because it
waited for the next vote or tick, which made the second report's control fail now and then.

**Cost.** Each sync adds one small write without a sync, and each commit with entries wakes the journal's thread once more.
The data directory's version is 5.

**Limit.** After a power loss, the file may be as old as the last writeback of the kernel. A directory of an earlier version
gets its bounds from the segments that it has at its first start.

**Tests.** `a_synced_tail_that_is_truncated_or_zeroed_is_reported` and `any_missing_segment_that_was_not_pruned_is_reported`.
