# An archive with a discarded history confirmed the new entries

A model tester recovered a chain with a loss, and started its archive with the old data directory, against the runbook. The validators pruned new
entries on that archive's confirmation, and no node held them afterwards.

A confirmation named only positions. It now has the archive's log root at the smaller of the two log sizes, and counts only up to that size, and
only if the pruning node has the same root. Pruning is otherwise suspended, and the warning names the archive. Both archive messages changed.

`an_archive_with_another_history_confirms_nothing` in `handoff-sync` shows it.
