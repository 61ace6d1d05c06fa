# Reopening a sealed segment truncated it at a corrupt entry

**Symptom.** A model tester flipped one bit of a sealed segment and deleted the open one after it. The start deleted 91,000 intact entries, although the index and its backup were intact.
`recover apply --accept-loss` did the same if it cut the log in a segment with such a bit.

**Cause.** The last segment must be open, and the scan that opens it ignored the index. It also ignored a `history/prefix` that extended past the cut.

**Fix.** The scan skips the whole groups that an intact index or the prefix covers. It stores a prefix before it removes the index, and discarding entries replaces the prefix instead of removing it first.

**Tests.** `a_corrupt_entry_costs_one_group_of_a_sealed_segment_that_becomes_the_last` and `discarding_entries_keeps_those_after_a_corrupt_group` in `crates/storage/tests/storage/index_backups.rs`.
