# Handoffs paused if the quorum needed a leader that was alone in its locality

**Found by** a model tester, with three validators at three sites, or one of four stopped. With round trips of 200 ms, the median latency was 0.66 s instead of 0.42 s, and most handoffs caused a view change.

**Cause.** A leader is never an aggregator, so a leader without a neighbor is in no group, and its vote reached nobody. Only it could then form certificates, and those traveled in its later proposals.
No proposal follows an epoch's last block.

**Fix.** A proposer that is in no group sends its votes to the round's collectors, which count them toward their certificates. Sending them each certificate instead would take as many messages and two more delays.

**Cost.** Such a leader sends up to two messages to each group for each vote.

**Test.** `a_leader_that_is_alone_in_its_region_and_that_the_quorum_needs_hands_off_without_a_timeout` in `crates/simulator/tests/scenarios/aggregators.rs`. Its p99 fell from 1,220 to 441 ms,
and its longest commit gap from 644 to 102 ms.
