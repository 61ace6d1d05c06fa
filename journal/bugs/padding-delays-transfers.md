# A leader that pads its blocks delays transfers

**Symptom.** A model found this in [a review](../measurements/minority-review.md). A leader that pads its blocks and holds back its commits can delay
transfers by more than 2 s in five regions.

**Cause.** The commit deadline grows with the size of the blocks, and a voter cannot tell padding from load.

**Options.** A limit on the bytes that extend the deadline was first built and not kept. The test's p99, in ms:

| Limit | A pair of blocks every 500 ms, as in the test | Every 750 ms |
| --- | --- | --- |
| None | 2,742 | Not run |
| 4 MiB | 1,963 | 2,475 |
| 2 MiB | 1,759 | 2,158 |
| 0 | Under 2,000 | 1,431 |

So a limit of one or two full blocks passes the test, but not against a leader that adapts. In 13 simulated overloads of five validators, 4 MiB caused no further timeout.
Without any allowance, a full block would have to commit as quickly as an empty one. Three simulated overloads had no more timeouts with that, but they cannot show that it spares honest leaders
of a large set on real links.

Two options were rejected on paper: ending a block's allowance at its prepare certificate, and letting the next leaders form withheld certificates. A leader evades both by delaying the payload to one voter that the quorum needs.

**Test.** `a_leader_that_pads_blocks_in_five_regions_leaves_the_p99_under_2_s` in `crates/simulator/tests/scenarios/stalling_leaders.rs`
asserts the bound. In a run without the padding, the leader was replaced and the p99 stayed under 2
s.

**First fix.** The allowance became one full block, the table's row of 2 MiB. The leader that adapts remained, as the expected failure `a_leader_that_pads_a_block_every_750_ms_leaves_the_p99_under_2_s`.

**Second fix.** The deadline added two allowances, although a commit seldom needs both: one for the payloads, and one for a quorum that is twice as distant as usual. It now has the larger of the two. On a local
network the second is zero, so nothing changes there. The test passes unchanged. Its p99 for other intervals, in ms:

| Interval | 300 | 400 | 500 | 600 | 700 | 750 | 800 | 900 | 1,000 | 1,100 | 1,200 | 1,300 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| p99 | 1,430 | 1,462 | 1,542 | 1,753 | 1,351 | 1,437 | 1,500 | 1,652 | 1,711 | 1,713 | 1,704 | 1,706 |

That is a sweep of one strategy, and no bound. A leader can delay a transfer for two commit deadlines and a view change, with or without padding. A budget that late commits use up was rejected on paper: on a local
network, it would take the allowance from an honest leader whose full blocks are all late.
