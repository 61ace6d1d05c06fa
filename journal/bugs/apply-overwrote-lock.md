# An abandoned plan lost a lower node's certified transfers

**Symptom.** A model tester applied [a plan of two forks](plan-merged-forks.md) on the lower node first. The higher node refused it, and the next plan dropped the lower
node's last acknowledged transfers. The model that fixed this found the same loss without a fork: the higher disks fail after a lower node has applied the plan.

**Cause.** `apply` replaced the node's lock by the plan's. The blocks up to that lock are on other disks, so without those disks nothing certified the node's own
uncommitted blocks.

**Fix.** `apply` first stores the locks that it replaces in `recovery-replaced-locks.json`. Reports and exports include them until the node's head reaches them, and a plan
treats them like any other certificate. A lock above the plan's is not stored: the operators accepted its loss, and a recovered chain may use its epoch's rounds again.

**Rejected.** An enforced order of applies needs a further exchange among the operators, and does not cover the failed disks. Sampled log roots survive pruning,
but miss a fork that is shorter than the distance between two samples.

**Cost.** One more synced file for each `apply`, and a few certificates in a report.

**Tests.** `a_plan_of_a_fork_with_pruned_journals_loses_no_transfer_of_the_lower_node` and `a_lower_node_keeps_its_locked_transfer_if_the_higher_disks_fail_after_apply`
in `crates/cli/tests/api/recovery/forks.rs`. Both require the acknowledged transfer at its position on the resumed chain.
`a_lock_that_a_plan_of_a_later_epoch_replaced_keeps_its_blocks_and_its_term` covers the abandoned term.

[Samples of the log's times](fork-below-the-journals.md) now let `plan` refuse most such forks before any node applies it.
