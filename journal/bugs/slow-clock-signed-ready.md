# The `Ready` of a validator with a slow clock stopped a healthy chain

**Found by** a model tester. One of four validators had a clock 60 s slow, and a joiner was down at the freeze. The handoff completed with four of five `Ready`, and the chain stopped with three voters.

**Cause.** `Ready` required a current and recovered replica, but not a clock by which it can vote.

**Fix.** A replica is not ready while chain time is more than 2 s ahead of its clock and has advanced in the last 10 s. The last block's own timestamp would not do, since the validator
would be ready during its own terms. No voting rule changes. In the tester's script, the handoff is now late, and 30 of 30 transfers commit.

**Cost.** A handoff that needs a validator whose clock is only a few seconds slow also waits for the correction or a drop. While chain time is ahead of all clocks, a node is ready only 10 s after
its start or the last advance of chain time.

**Tests.** `a_handoff_waits_for_the_correction_of_a_slow_clock_that_the_next_quorum_needs` in `crates/simulator/tests/scenarios/clocks.rs` failed before the fix.
`a_vote_to_freeze_completes_a_handoff_while_chain_time_is_ahead_of_all_clocks` checks the opposite case.

**Replaced since** by [network time](../decisions/network-time.md), with which such a validator votes.
