# A `recover apply` that stopped in its journal write could not be repeated

A model tester cut the journal write short after a certified block. The next `apply` said that no report matches.

The written blocks changed the node's present report. The comparison now ignores the plan's own blocks.

`a_report_stays_current_after_an_interrupted_write_of_the_plan_blocks` in `handoff-recovery` shows it.
