# A plan missed a fork below the higher reports' journals

**Symptom.** The model that fixed [a related bug](apply-overwrote-lock.md) found this remaining case. A node held a backup of a discarded history, and the others had
pruned their journals above its height. `recover plan` merged the reports, and the lower node applied that plan. Another model repeated it with four processes,
one discarded transfer and 600,000 later ones.

**Cause.** A report named only the blocks of its journal, although the log outlives them.

**Fix.** A report also has the positions and chain times of up to 16,384 log entries. Chain time never decreases, so `plan` and `export` refuse a lower head
that has an entry before its time, or lacks one after it. A history that resumed from an older state has no entries in the time of the discarded one, so the samples
bisect the longest time spans, relative to their age. In a generated year of 4,000 entries a second, they show one discarded entry if the outage lasted for 0.5% of its age.
Of a log with at most 16,384 entries, they give the time of every entry.

**Cost.** A report grows by up to 512 KiB, and reads up to 16,384 more groups of entries. With 600,000 entries it grew by about 240 KB.

**Tests.** `the_lower_node_applies_no_plan_of_a_fork_whose_journals_are_pruned` in `crates/cli/tests/api/recovery/forks.rs`, and in `handoff-recovery`
`a_lower_head_that_contradicts_the_time_of_a_higher_reports_entry_is_a_fork` and `the_samples_of_a_long_log_contradict_one_discarded_entry`. The two tests of what
follows a missed fork now also remove the samples from the reports. Of 833 random combinations of backups of one history, also across upgrades from 0.3.0 and 6d5550b, none was refused.

**Later.** [Generations and withheld entries](../decisions/plans-and-generations.md) replaced the samples and these tests. With the samples, `plan` missed a fork that the higher nodes had pruned from their logs too, or that lay between two samples.
`the_lower_node_applies_no_plan_of_a_fork_whose_journals_and_logs_are_pruned` was the expected failure. No report can exclude that. After pruning, only hashes over the
unknown later entries depend on the lower head. Without pruning, a report that is written independently of the others would have to decide every prefix of its log, which
determines each entry, so its size would grow with the log. Refusing every unproven lower report would refuse the old backups that the runbook allows.
