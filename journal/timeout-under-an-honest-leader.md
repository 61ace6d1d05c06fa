# An adversary that never led got an honest leader timed out

**Found by** seeds 31,100,623 and 31,101,369, two of 3,000 fresh ones, with the [restored check](aggregator-withholds-in-the-tail.md) of timeouts.

**Symptom.** Both have four validators with the stakes 90, 1, 110 and 90, and an adversary at node 0. About a second after it starts, node 2 complains with `NoCommit`, the adversary
complains too, and the term times out once.

**Cause.** It is not traced, and no fix has been tried. In the second seed, node 2 leads and the adversary is one of its aggregators.

**Test.** `an_adversary_that_never_leads_causes_no_timeout_among_four_validators` in `crates/simulator/tests/scenarios/seeds.rs` is marked `should_panic`. A change of the protocol can
alter the seed without fixing the bug.
