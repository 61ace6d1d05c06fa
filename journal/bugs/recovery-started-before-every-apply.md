# Nodes started from a lossless plan whose report was outdated

**Symptom.** A model tester reused one validator's report from an earlier stop, and lost two other disks with their vote counters. The plan was
lossless. `apply` failed on that validator, but the other three followed the runbook, started, and lost 500 acknowledged transfers.

**Cause.** A plan compares the time of each intact report with the last vote of every node, which it takes from the vote counter. A node without
its counter counted as one that had never voted.

**Fix.** A validator without an intact record may have voted until it wrote its report, unless its counter is ahead of its record and so has outlived
the disk. Earlier intact reports do not count. The runbook and the `next_step` of `apply` also wait until `apply` has succeeded on every intact node.

**Cost.** After the loss of whole machines, the intact validators write their reports last, or write them again.

**Limit.** The comparison trusts the operators' clocks, and a counter that is ahead of its record. Reports of earlier releases have no time.
The wait for every `apply` covers those cases, but no node enforces it.

**Tests.** `a_plan_detects_an_outdated_report_without_the_vote_counters`, `an_intact_report_must_follow_those_without_a_vote_counter` and
`the_next_step_first_waits_for_every_intact_node`.
