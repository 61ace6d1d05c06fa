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

No change of the leaders, the mempool or the timeouts can help. Let every quorum contain a validator whose clock shows *S*:

1. A block commits only if a quorum voted for it or for a descendant, and a voter checks each uncertified block up to the one that it votes for. So no committed timestamp exceeds *S* + 2 s.
2. A transfer executes only if `expires_at_ms` is at most chain time plus `max_expiry_ms`. So none that expires after *S* + 2 s + `max_expiry_ms` executes, as in the test.
3. An epoch freezes by chain time. So none becomes due until *S* + 2 s reaches its end.

A fix must therefore change one of these. They were ruled out by reasoning, and not built:

| Change | Problem |
| --- | --- |
| The validator votes for, or adopts, a time that more than 1/3 of the stake reports | Byzantine validators and one honest fast clock with little stake could move chain time forward permanently |
| It does so if more than 2/3 reports the time | The others hold at most 2/3, or the quorum would not need it |
| It does so if all other running validators report the time | With one of four down, one Byzantine validator and one fast clock move chain time. Today that takes two fast clocks besides the Byzantine one |
| It continues from the last block's or the genesis time by its monotonic clock | That omits the time for which the chain was stopped. A chain time that is ahead would also keep advancing, so real time would never reach it |
| Execution ignores `max_expiry_ms` while chain time lags | The lag is not in the committed state, and the limit bounds the memory of the replay window |

**A clock that jumps back while its node runs** is fixed. Alone, the node cannot tell that from the correction of clocks that all started fast. So while such a jump is
pending, it asks the validators for their unfiltered clocks once a second. The jump does not age while more than 1/3 of the stake reports the node's previous time, and chain time is within 10 s of it.
The voting rule is unchanged: no peer can move a node's time, only let it keep one that an honest clock and the chain have reached. Filtered clocks would confirm each other indefinitely.

**Cost.** The peer protocol has two more messages. After a quorum's clocks were fast, chain time keeps advancing until 2/3 of the stake has corrected them, instead of 1/3.
A restart, or 10 s without commits or confirmations, still adopts the slow clock.

Model testers found three more cases.

- The clock was more than 2 s fast before its jump, so no peer confirmed it. That is fixed: a peer's clock may be up to 10 s behind, like chain time.
  `handoffs_continue_after_a_backward_jump_of_a_slightly_fast_clock` failed before.
- The other running validators hold at most 1/3 of the stake. Fewer witnesses could all be Byzantine, and keep a fast clock from being corrected.
  `handoffs_continue_after_a_backward_jump_that_a_third_of_the_stake_contradicts` is marked `should_panic`.
- The clock falls behind by drift, or in steps of at most 0.5 s. Drift also affects the monotonic clock, so the node is in the state of the open part. No fix has been built for the steps.
  `handoffs_continue_if_a_clock_falls_behind_in_small_steps` is marked `should_panic`.

**Tests.** In `crates/simulator/tests/scenarios/clocks.rs`, `handoffs_continue_if_the_quorum_needs_a_validator_with_a_slow_clock` failed before the fix, and
`fast_clocks_that_are_corrected_one_after_another_stop_advancing_chain_time` checks the opposite case.
`transfers_commit_if_the_quorum_needs_a_validator_with_a_slow_clock` shows the open part, and is marked `should_panic`.
`a_lasting_lag_is_a_fault_although_the_node_is_current_only_at_times` in `crates/types/src/wall_clock.rs` checks `clock_fault`.

**Fixed since** by [network time](../decisions/network-time.md).
