# Intact entries between a handoff and a gap cannot be copied

**Symptom.** The model that worked on [a related bug](entries-before-gap-not-copied.md) found this remaining case. If the only archive loses
both files of a segment, other nodes may be unable to copy its intact entries between the previous handoff and that gap.

**Cause.** Their proof against any root that the requester trusts needs hashes from inside the gap.

**State.** The bug is open. In the test's state no fix is possible: no node serves a hash that relates those entries to a trusted root, so the
requester cannot tell them from forged ones. A third file for each sealed segment, with the roots of the largest subtrees that cover it, would keep
that state from arising when only the two files are lost. That was not attempted.

**Test.** `entries_between_a_handoff_and_a_gap_of_the_only_archive_are_copied` in `crates/sync/tests/sync/backfill.rs` asserts the right
behavior, and is marked `should_panic`. The requester counts 105 entries as lost, although the archive lacks only 80.
