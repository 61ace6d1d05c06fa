# The `Ready` of a validator with a hung disk stopped a healthy chain

**Found by** a model tester, with real processes. One of four disks hung 15 s before the freeze, and a joiner was down. The next epoch began with three of five validators voting.

**Cause.** Such a node still follows the chain, and `Ready` needs no write.

**Fix.** A node signs no `Ready` while one sync of its safety record has been pending for 10 s. Any completed sync ends that state, so a slow disk only delays its `Ready`.

A joiner does not vote, so it syncs its unchanged record every 2 s while it is current and the pending or the frozen set names it. That is also the cost.

**Limit.** A disk that hangs less than 10 s before its `Ready`, or 12 s for a joiner, goes unnoticed.

**Tests.** `a_handoff_waits_for_a_validator_with_a_hung_disk_that_the_next_quorum_needs` in `crates/simulator/tests/scenarios/restart.rs` fails without the fix. So does the next one, for a joiner.
