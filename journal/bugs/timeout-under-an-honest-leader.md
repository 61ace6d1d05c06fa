# An adversary that never led got an honest leader timed out

**Found by** seeds 31,100,623 and 31,101,369, two of 3,000 fresh ones, with the [restored check](aggregator-withholds-in-the-tail.md) of timeouts.

**Symptom.** Both have four validators with the stakes 90, 1, 110 and 90, and an adversary at node 0. About a second after it starts, node 2 complains with `NoCommit`, the adversary
complains too, and the term times out once.

**Cause.** Node 2 leads, and the adversary is the only other validator of its locality, and so its only aggregator. Only that aggregator's sums carried the leader's votes to the other
locality. Once it was ignored, the leader formed each certificate alone, and sent it to nobody, since no voter had bypassed an aggregator. So the commit votes waited for the next
proposal, which the full window delayed by up to 235 ms. The leader has more than 1/3 of the stake, so its own complaint ended the term.

**Fix.** A leader also sends its own votes to every group's aggregators if its group has one aggregator, or no other voter. No voting rule changes.
With a silent aggregator and 60 ms between the localities, the longest commit gap fell from 369 ms to 125 ms.

**Cost.** Such a leader sends up to two more messages for each vote and other group.

**Tests.** `a_leader_whose_region_has_only_silent_aggregators_does_not_time_out` in `crates/simulator/tests/scenarios/aggregators.rs` shows the cause, and
`an_adversary_that_never_leads_causes_no_timeout_among_four_validators` in `seeds.rs` runs both seeds.

**A distant quorum.** Timeouts followed the round trip to the nearest connected quorum. If a member of it stops voting and the other locality is 300 ms away, no routing commits within the margin
of 250 ms, and the longest commit gap was 2.3 s. At 200 ms, no term times out. `a_leader_does_not_time_out_if_silent_validators_leave_only_a_distant_quorum` shows that.
An attempt that measures the farthest connected validator passes that test. It was not merged, since any one validator could then extend every timeout by delaying its answers.
The commit timeout now covers two round trips to 90% of the stake, of at most 400 ms each, and the test passes. A tenth of the stake can thus add up to 0.8 s. In the benchmark's regions, the timeouts were already about that long.
