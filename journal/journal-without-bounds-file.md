# A truncated journal opens if its bounds file is lost too

**Symptom.** The model that worked on [a related bug](journal-without-synced-bytes.md) found this remaining case. A journal that loses its
synced tail together with `journal/bounds` opens at an older state without an error.

**Cause.** Without the file, the bounds are taken from the present segments, as for a directory of an earlier version.

**State.** The bug is open.

**Test.** `a_truncated_journal_is_reported_although_its_bounds_are_lost` in `crates/storage/tests/journal_bounds.rs` asserts the right
behavior, and is marked `should_panic`. It first checks that the same journal is refused with its bounds. It does not run the validators
that could then assign a position twice.
