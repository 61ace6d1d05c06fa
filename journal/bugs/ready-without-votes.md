# A validator that listed itself as `not_voting` was ready

A model tester found this. With a clock that was 60 s slow, `/health/ready` answered 200.

**Cause.** Readiness did not use the node's measurement of its own votes.

**Fix.** The node is not ready once it has listed itself for 10 s, or at once during a clock fault. The delay keeps a restarted or busy node
ready.

**Test.** `a_short_jump_leaves_chain_time_alone_and_a_lasting_one_is_named` shows it.
