# A leader that withholds proposals delays transfers

**Symptom.** A model found this in [a review](minority-review.md). A leader with 30% of the stake on its side can delay the transfers of
another 30% by about 3 s, by censoring them and withholding its proposals.

**Cause.** The victims have too little stake to end the term, and learn of commits only by asking their peers.

**State.** The bug is open.

**Test.** `a_leader_that_withholds_proposals_from_censored_validators_leaves_the_p99_under_2_s` in
`crates/simulator/tests/scenarios/minority.rs` asserts the right behavior, and is marked `should_panic`.
