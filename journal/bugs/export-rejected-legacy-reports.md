# An export called current reports of release 0.3.0 outdated

A model tester wrote reports on data directories of 0.3.0, and `export` refused them with "No report matches this node's present state".
This round's check for outdated reports had caused it.

A report binds a safety record of 0.3.0 to the node's keys, and `export` compared that with the unbound record. `Report::has_state` now binds it first.

`a_report_matches_the_unbound_record_of_an_earlier_release` in `handoff-recovery` shows it.
