# Intact entries between a handoff and a gap cannot be copied

**Symptom.** The model that worked on [a related bug](entries-before-gap-not-copied.md) found this remaining case. If the only archive loses
both files of a segment, other nodes may be unable to copy its intact entries between the previous handoff and that gap.

**Cause.** Their proof against any root that the requester trusts needs hashes from inside the gap.

**State.** The bug is open.

**Test.** `entries_between_a_handoff_and_a_gap_of_the_only_archive_are_copied` in `crates/sync/tests/sync/backfill.rs` asserts the right
behavior, and is marked `should_panic`. The requester counts 105 entries as lost, although the archive lacks only 80.
