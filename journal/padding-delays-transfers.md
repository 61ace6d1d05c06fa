# A leader that pads its blocks delays transfers

**Symptom.** A model found this in [a review](minority-review.md). A leader that pads its blocks and holds back its commits can delay
transfers by more than 2 s in five regions.

**Cause.** The commit deadline grows with the size of the blocks, and a voter cannot tell padding from load.

**State.** The bug is open.

**Test.** `a_leader_that_pads_blocks_in_five_regions_leaves_the_p99_under_2_s` in `crates/simulator/tests/scenarios/stalling_leaders.rs`
asserts the right behavior, and is marked `should_panic`. In a run without the padding, the leader was replaced and the p99 stayed under 2
s.
