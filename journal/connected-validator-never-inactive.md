# A connected validator that signs nothing never counts as inactive

**Symptom.** The model that wrote [the stake limits](stake-limits.md) noted this. A connected validator that signs nothing never counts as
inactive, so the stake limits treat its stake as working.

**Cause.** Inactivity follows the reported round trips, which show a connection and no votes.

**State.** The bug is open.

**Test.** `a_connected_validator_that_signs_nothing_becomes_inactive` in `crates/simulator/tests/scenarios/inactivity.rs` asserts the right
behavior, and is marked `should_panic`. `a_stopped_validator_becomes_inactive` is its control.
