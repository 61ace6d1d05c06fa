# A lossless plan rested on a report from before the chain's last run

A model tester wrote an intact report, ran that node again, and later recovered with the old file. That node's `apply` refused, but the others resumed
without it, as the runbook advised, and lost 500 transfers under `is_lossless: true`.

Only a report's own node checked that it was current. A report now has the time of its writing, and that of the last change to the node's vote counter,
which survives a lost data directory. A report from more than a second before any node's last vote does not count as intact. The runbook no longer
keeps a plan after a refused `apply`.

This relies on the operators' clocks. A wrong clock, or a counter that is copied late, can discount a valid report, which is then written again. If the
later voters' counters are lost too, only the refusal on the report's own node shows that it is outdated.

`a_report_from_before_another_nodes_last_vote_is_not_intact` in `handoff-recovery` shows it.
