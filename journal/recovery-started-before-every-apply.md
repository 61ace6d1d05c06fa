# Nodes started from a lossless plan whose report was outdated

A model tester reused one validator's report from an earlier stop, and lost two other disks with their vote counters. The plan was lossless.
`apply` failed on that validator, but the other three followed the runbook, started, and lost 500 acknowledged transfers.

Those reports are the same as if the validator had never run again, so no plan can detect it. Only `apply` on that validator's disk can, and no
step waited for it. The runbook and the `next_step` of `apply` now wait until `apply` has succeeded on every intact node. With that step, the
operators in the tester's case write new reports and keep every transfer.

The nodes do not enforce the wait, so operators who skip it still lose the transfers. Enforcing it needs a change to how nodes resume, which was not attempted.

`the_next_step_first_waits_for_every_intact_node` in `handoff-cli` checks the instruction.
`a_plan_detects_an_outdated_report_without_the_vote_counters` shows the remaining wrong `is_lossless`, and is expected to fail.
