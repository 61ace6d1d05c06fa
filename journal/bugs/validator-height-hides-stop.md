# One validator's false height hid a stopped chain

**Symptom.** The model that worked on [a related bug](unstaked-height-hid-stop.md) found this remaining case. One validator that claims a
false height made a node of a stopped chain report that it is catching up, and no stop.

**Cause.** `peer_height` was any one validator's unverified claim.

**Fix.** If no commit follows the claims within 5 s, `peer_height` is only what a signed checkpoint proves or more than 1/3 of the stake claims. A false
height therefore delays the report of a stop by at most 5 s. A node with expired trust can verify nothing, and still shows any validator's claim.

**Test.** `the_false_height_of_one_validator_does_not_hide_a_stop` in `crates/simulator/tests/scenarios/stopped_chain.rs` fails without the fix.
