# A lossless plan overwrote transfers, because no node waited for the intact ones

**Symptom.** A model tester reused a validator's report from an earlier stop, and gave two lost disks their vote counters of that stop. The plan was lossless. `apply` failed on
that validator, the other three started, and they assigned 100 acknowledged positions again. [An earlier fix](recovery-started-before-every-apply.md) had left this case as a caveat of the manual. It is fixed.

**Cause.** Only a report's own node can detect that it is outdated. The plan guessed that from clocks and vote counters, and only the manual told the operators to wait.

**Fix.** A validator without an intact report resumes only after [attestations](../decisions/plan-attestations.md) from 1/3 of the stake. Until then, it also refuses to write an intact report.

**Cost.** Intact validators with 1/3 of the stake must run when the chain resumes. Before, it sufficed that they had applied the plan.

**Tests.** `lost_disks_resume_from_a_plan_only_once_the_intact_stake_has_applied_it` and `only_a_validator_without_an_intact_report_needs_attestations`.
