# A second recovery hid everything since the first one's gap

**Symptom.** A model tester recovered a chain twice. The first plan left a permanent gap, and the second lost nothing. The archive then withheld positions 0 to 4,659, of which it had the only copy.

**Cause.** `mark_unproven` joined the new range with the unreleased one and with all verified entries between them. The joined range waited for the old gap.

**Fix.** The history stores [a list of ranges](../decisions/unproven-ranges.md), and proves each alone. A range that 0.6.0 has joined is divided at its gaps.

**Cost.** After a rollback, 0.6.0 again withholds everything between the ranges.

**Tests.** `a_range_before_a_permanent_gap_withholds_no_later_range` and `without_the_list_each_run_requires_its_own_proof`.
