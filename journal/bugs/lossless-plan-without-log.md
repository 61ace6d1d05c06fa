# A recovery plan was lossless although no disk held the log

A model tester lost every disk except that of a joiner that was still backfilling. The plan had `is_lossless: true`, and the chain resumed without
most of its entries.

A report described the state and the safety record, but not the history. It now lists the positions whose checksums the node has just verified, or
that its journal replays. The plan names each range that no report holds, and `apply` then needs `--accept-loss`. Such a loss reassigns no position,
so it retires no group key.

`recover report` now reads the whole log. If validators prune, a lossless plan needs an archive's report. A report of an earlier version is still
read, and counts as holding no entry.

`a_plan_is_lossless_only_if_the_reports_hold_every_entry` in `handoff-recovery` and `a_plan_names_the_entries_that_no_disk_holds` show it.
