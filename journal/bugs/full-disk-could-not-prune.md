# A full disk could not be pruned

**Symptom.** A model tester filled a disk and then set `retained_log_entries`, as the runbook said. Every start exited with
`No space left on device` and deleted nothing.

**Cause.** Pruning ran only after the replay, whose first write failed, and it created a file before it deleted any.

**Fix.** With `archives = []`, a start prunes before the replay. Pruning deletes the segments before it writes the floor, and
a start no longer begins a new journal segment.

**Cost.** A crash during pruning can leave a gap instead of pruned positions, which the next round prunes.

A node with archives [collects their confirmations before it starts](full-disk-pruned-without-confirmation.md).

**Tests.** `a_start_prunes_the_log_only_if_no_archive_has_to_confirm_it`.
