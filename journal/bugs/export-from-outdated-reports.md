# An export from outdated reports called itself lossless

A model tester wrote reports, ran the chain again, and exported with the old reports. The result had `is_lossless: true` and lacked half of the
acknowledged transfers.

`export` refused only a node that was behind the reports. It now also requires one report of this node's present state, and that no report with
`--intact` is contradicted by a later vote of its validator. Otherwise it needs `--accept-loss`, and prints `is_lossless: false`. So a lossless export
now always needs the exporting node's own report.

A run in which the exporting node took no part, and after which nobody wrote a report, leaves no trace in the command's inputs. The runbook therefore
still requires new reports after any run.

`an_export_notices_reports_from_before_the_last_run` in `handoff-recovery` and `an_export_from_the_reports_of_an_earlier_stop_is_refused` show it.
