# One slow clock that the quorum needs stops handoffs and transfers

**Symptom.** A model tester found this at `6d5550b`. If the quorum needs a validator whose clock is far behind, handoffs and transfers stop
although blocks commit.

**Cause.** That validator refuses blocks with correct timestamps, and the others vote for its old ones. Chain time then follows the slow
clock, and normal expiries exceed `max_expiry_ms`.

**State.** The bug is open.

**Test.** `handoffs_continue_if_the_quorum_needs_a_validator_with_a_slow_clock` and
`transfers_commit_if_the_quorum_needs_a_validator_with_a_slow_clock` in `crates/simulator/tests/scenarios/clocks.rs` assert the right
behavior, and are marked `should_panic`. In the tester's runs no node set `clock_fault`, which has no test.
