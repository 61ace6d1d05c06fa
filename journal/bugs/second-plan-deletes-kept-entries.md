# A second plan deleted entries of the generation that it continued

**Symptom.** A model tester suspected this from reading, and a test of the plan confirmed it. An archive syncs its history, but not its journal, between snapshots. After a power loss it can hold entries of a generation
and none of its blocks. The next plan then truncated its log where that generation began, although the validators may have pruned those entries.

**Cause.** `find_kept_log_size` ignored the generations in which a report has no block or certificate.

**Fix.** It uses the report's stored generation if the plan continues that one. The entries stay withheld until blocks or a proof confirm them.

**Cost.** If a node stored a generation and kept discarded entries, as after a crash within `apply`, a later plan no longer removes them. The node then stops with a conflict.

**Test.** `a_plan_keeps_the_entries_of_a_continued_generation_of_which_a_report_has_no_block`.
