# A plan did not name the receipts before a gap

**Symptom.** A model tester noticed in the code that `recover plan` named only a gap's own entries and receipts as lost.

**Cause.** The inclusion proof of an earlier entry needs hashes from inside the gap. Without the gap's index, no node can serve that receipt either.

**Fix.** `possible_loss` also names the receipts below each gap. `is_lossless` was already false.

**Test.** `a_plan_names_the_receipts_before_a_gap_as_a_possible_loss` in `handoff-recovery`.
