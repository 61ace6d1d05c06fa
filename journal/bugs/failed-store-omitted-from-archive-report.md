# An archive omitted its failed directory store from its report

**Found by** a model tester, who reviewed the [rules for copies](../decisions/what-counts-as-a-copy.md).

**Symptom.** From reading: a peer that could still read that directory would count the archive's disk twice.

**Cause.** `local_stores` had only the identities that the archive had read since its start.

**Fix.** For a directory on the node's own disk, the report falls back to the recorded identity. A directory that this release has never read is still omitted.

**Test.** `a_failed_directory_on_the_data_disk_keeps_its_identity`.

**Cost.** None.
