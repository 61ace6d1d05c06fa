# An interrupted upgrade left stale journal bounds

**Symptom.** A model tester killed the first start after an upgrade, ran release 0.4.0 until it pruned, and upgraded again.
The node refused its intact journal.

**Cause.** `journal/bounds` is created before the segment that older releases refuse, and they prune without updating it.

**Fix.** The file is ignored while the newest segment has a version below 5, unless it names a later segment.

**Tests.** `bounds_from_an_interrupted_upgrade_are_ignored_after_the_older_release_has_pruned`.
