# One validator's false height hides a stopped chain

**Symptom.** The model that worked on [a related bug](unstaked-height-hid-stop.md) found this remaining case. One validator that claims a
false height makes a node of a stopped chain report that it is catching up, and no stop.

**Cause.** `peer_height` is any one validator's unverified claim.

**State.** The bug is open.

**Test.** `the_false_height_of_one_validator_does_not_hide_a_stop` in `crates/simulator/tests/scenarios/stopped_chain.rs` asserts the right
behavior, and is marked `should_panic`.
