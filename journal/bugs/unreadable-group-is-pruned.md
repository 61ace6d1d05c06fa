# An unreadable group was pruned

**Symptom.** A model reproduced this on the sync harness, from a model tester's lead. If a group had a read error and no peer had an intact copy, the node pruned it,
although the error might have ended. A node also pruned such a group if its archive had the entries but had not verified them yet.

**Cause.** The [earlier fix](read-error-permitted-pruning.md) covered unread files, but an unreadable group of a loaded segment counted as corrupt. Pruning passes
a corrupt group without a confirmation once its gap is permanent. A query also required the verification of only those entries that the node could read.

**Fix.** A damaged group records whether its last read failed. Such a group needs a confirmation like an intact one, and the archive must verify every position that a file may hold.

**Cost.** A sector that stays unreadable, and whose entries no peer has, suspends pruning with a warning. One start with `archives = []` gives those entries up.

**Tests.** `an_unreadable_group_that_no_peer_has_is_not_pruned`, `unreadable_entries_are_pruned_only_as_far_as_the_archive_has_verified_them` and
`pruning_resumes_when_a_retry_finds_the_unreadable_group_corrupt` in `crates/sync/tests/sync/pruning.rs`.
