# An older release's full disk could not be pruned

**Symptom.** A model tester let a validator of 6d5550b fill its disk, upgraded it and limited its log. Every start exited with
`cannot access journal/bounds: No space left on device`.

**Cause.** The pruning before a start opens the directory first, and the conversion to version 5 creates files.

**Fix.** While that fails for lack of space, the start removes the newest file of the account index and tries again. That index is a cache of the log, and is rebuilt.

**Cost.** Account queries scan those entries, or fail, until the rebuild.

**Test.** `an_older_releases_full_disk_opens_at_the_cost_of_account_index_files` in `crates/storage/tests/storage/directory.rs`.

**Open case.** A directory without enough such files still needs free space for the conversion, which the upgrade steps now ask for. Nothing is lost.
Pruning without the conversion would need a way to open the journal and the history that writes nothing, which was not tried.
It is now a [precondition of the upgrade](../decisions/upgrade-check.md).
