# A plan and an export accepted reports of two forks

**Symptom.** A model suspected this from the code, and a model tester showed it twice. `export` printed `is_lossless: true` for a backup of a history that an
earlier recovery had discarded. A plan from an archive's report and those of a fork was applied, and every validator then exited with a conflict.

**Cause.** Reports were compared only if their heights were equal.

**Fix.** `plan` refuses a lower head with a later epoch, round or time, a longer log or another handoff, and a lock that does not extend the newest head.
A report also has its log's root. `apply` and `export` compare each report that is not above their node with that node's own log and blocks.

A second model tester then applied such a plan on the lower node first. That replaced its lock before the higher node refused the plan, so the next plan dropped its
certified transfers. A report now also names the last 65,536 committed blocks of its journal, so that `plan` refuses the fork on every node.

**Cost.** A report grows by up to 1 MiB.

**Limit.** Reports are written independently, so `plan` alone misses a fork that is lower in all these respects and below every named block, unless it
contradicts [a sample of the log](fork-below-the-journals.md). `apply` on a node
with the plan's height then refuses it, and the lower nodes [keep their locks](apply-overwrote-lock.md) for the next plan. The higher node misses the fork only if it
holds neither that block nor that part of the log.

**Tests.** `a_lower_head_with_a_later_round_time_or_log_is_a_fork`, `different_handoffs_to_one_epoch_are_a_fork`,
`a_lock_that_does_not_extend_the_newest_head_is_a_fork` and `a_node_refuses_a_lower_report_of_another_fork`.
