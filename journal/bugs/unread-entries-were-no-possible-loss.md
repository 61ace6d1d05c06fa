# `recover apply` accepted entries that no report had read

**Symptom.** A model tester flipped a bit in the only archive of 700,000 entries, and slowed its reads. The report did not reach the damage in its 8 s, `possible_loss` was empty, and `apply`
needed no `--accept-loss`. No node served the entry afterwards. [The time limit](../decisions/bounded-recovery-report.md) had introduced this as a caveat. It is fixed.

**Cause.** Unread entries cleared `is_lossless`, but `apply` checks only `possible_loss`.

**Fix.** They are a possible loss, whose text names `--verify-all`. Like a gap, they begin no generation. A second flag was rejected: the plan's hash already fixes what `--accept-loss` accepts.
The manual now sends operators to "After a loss" by `first_trusted_epoch`, which such a plan lacks.

**Cost.** The recovery of a long log needs `--verify-all` or `--accept-loss`.

**Test.** `an_entry_that_no_report_has_verified_is_a_possible_loss_that_retires_no_key` replaces the test that asserted an empty `possible_loss`.
