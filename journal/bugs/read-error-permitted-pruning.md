# A read error permitted pruning without a confirmation

**Found by** a model tester. While the only archive was down, reads failed for 6 s on three validators. They deleted about 179,500 intact entries. `6d5550b` did not.

**Cause.** Since [read errors became gaps](unreadable-sector.md), such a gap could become permanent before the next retry. Pruning passed a permanent gap without a confirmation, and removed its files.

**Fix.** Without a confirmation, pruning passes only positions that have no file. The first attempt missed that skipping to the validators' horizon did the same. Pruning never passes an unread file on a confirmation of later entries.

**Cost.** If the only copy of a file stays unreadable, pruning is suspended with a warning.

**Test.** `a_read_error_permits_no_pruning_without_a_confirmation` in `crates/sync/tests/sync/pruning.rs`.
