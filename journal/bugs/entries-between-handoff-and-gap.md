# Intact entries between a handoff and a gap could not be copied

**Symptom.** The model that worked on [a related bug](entries-before-gap-not-copied.md) found this remaining case. If the only archive lost
the entries and the index of a segment, other nodes could not copy its intact entries between the previous handoff and that gap.

**Cause.** Their proof against any root that the requester trusts needs hashes from inside the gap, which only that index had.

**Fix.** The [backup of the index](lost-index-with-damaged-group.md) keeps those hashes.

**Open case.** The archive has no hash of a gap if it has lost the backup too, has lost its open segment, or has skipped the gap by a snapshot. No fix is possible
in that state: no node serves a hash that relates the earlier entries to a trusted root, so the requester cannot tell them from forged ones.

A second model checked the one other signed root that the archive could keep: its last checkpoint before the gap. That signature does not show that the checkpoint is in the requester's log.
After a recovery with a loss, the same key has signed checkpoints of the discarded history, and any peer could use one to put lost entries into the requester's history.

**Tests.** `entries_before_a_segment_whose_entries_and_index_the_only_archive_lost_are_copied` in `crates/sync/tests/sync/backfill.rs` shows the fix.
`entries_between_a_handoff_and_a_gap_of_the_only_archive_are_copied` shows the open case, and is marked `should_panic`.
