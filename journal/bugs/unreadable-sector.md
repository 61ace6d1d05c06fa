# One unreadable sector caused a crash loop

**Symptom.** A model tester made reads of 4 KiB of an old history file fail with `EIO`. The validator exited a few seconds
after every start.

**Cause.** Only a wrong checksum or a missing file counted as damage, and the scrubber reached the sector after each start.

**Fix.** `EIO` from a read counts as damage in the history, its indexes, blobs and snapshots.
The error may be temporary, so it [removes no entry](transient-read-error.md). Backfill writes adjacent groups together, so that it
replaces whole pages. An unreadable journal still refuses the start.

**Tests.** `an_unreadable_sector_is_repaired_like_corruption_and_deletes_no_entries_file`,
`an_unreadable_blob_or_snapshot_counts_as_damaged` and `an_unreadable_tail_is_not_removed_as_a_torn_write`. No test used a
real failing disk.
