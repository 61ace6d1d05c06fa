# One slow clock that the quorum needs stops handoffs and transfers

**Symptom.** A model tester found this at `6d5550b`. If the quorum needs a validator whose clock is far behind, handoffs and transfers stop
although blocks commit.

**Cause.** That validator refuses blocks with correct timestamps, and the others vote for its old ones. Chain time then follows the slow
clock, and normal expiries exceed `max_expiry_ms`.

**Fixed part.** No node set `clock_fault`, because each moment without a current head reset the measured lag. The lag now lasts until a recent
block commits. In the tester's script, both nodes with a correct clock name the fault.

**Open part.** Take three validators that start with two clocks at 12:10 and one at 12:00. No message shows which time is true. If the third
votes for 12:10, two fast clocks can move chain time forward for good, which is [the worse failure](corrected-clock-jump.md) and today takes
a quorum. So a clock that is slow from its node's start has no fix without a weaker voting rule.

A clock that jumps back while its node runs leaves evidence, and the node could keep its previous time. Alone, it cannot tell that case from
the correction of clocks that all started fast, where keeping the time would expire every transfer until a restart. A fix would need the
peers' unfiltered clocks, and has not been tried.

**Test.** `handoffs_continue_if_the_quorum_needs_a_validator_with_a_slow_clock` and
`transfers_commit_if_the_quorum_needs_a_validator_with_a_slow_clock` in `crates/simulator/tests/scenarios/clocks.rs` assert the right
behavior, and are marked `should_panic`.
`a_lasting_lag_is_a_fault_although_the_node_is_current_only_at_times` in `crates/types/src/wall_clock.rs` shows the fixed part.
