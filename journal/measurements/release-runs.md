# The runs of release 0.6.0

## Questions for separate machines

One machine has a fifth of a core for each of 150 validators and no wide-area TCP, so it cannot answer these:

1. Under 10 ms of jitter and 0.1% loss, where does the time above the floor go now? The last such runs missed their targets, and had no traces.
2. What do 25 blocks a second save in cores, and cost in latency? That has only been calculated.
3. Does a set of 1,000 run at all, and what limits it?
4. Does the released program meet the reference run's targets, beside 0.5.0 on the same hosts?

The third needs 255 hosts, and the others the 175 of the reference run.

## Where jitter's time goes

Commit `c0aa443e` ran with trace logs. Times are in ms.

| Seed | Steady p50 | The four handoffs' p99 | Worst window | Gap | Timeouts | Gate | The ten largest at the last two freezes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 40201 | 448 | 528, 537, 607, 610 | 662 | 123 | 0 | 1,991 | 24% |
| 40202, invalid | 469 | 566, 557, 788, 1,033 | 1,095 | 366 | 0 | 7,562 | 32% and 33%, and 36% of the last incoming set |

The second seed is invalid, because the paused validators reached a third of the incoming stake. It shows what happens near that limit: a quorum needs every remaining validator, so the p50 rose to 600 to 870 during both pauses.

These are medians over the first two epochs of seed 40202 at nodes in Asia, beside a run without jitter on the same hosts. The first row counts blocks from US east, and includes clock offsets that average out.

| Step | Hops | Without jitter | With it | For each hop |
| --- | --- | --- | --- | --- |
| Proposal to header | 2 | 77 | 92 | 8 |
| Header to prepare vote | 0 | 6 | 4 | |
| Prepare vote to certificate | 3 | 113 | 131 | 6 |
| Commit vote to certificate | 3 | 118 | 142 | 8 |

**No step stalls or waits for a timer. Each hop costs about 7 ms,** more than the mean jitter of 5, since a busy connection keeps its packets in order and a sum waits for three quarters of its group.
A transfer takes eleven hops with its way to the leader and its response, which makes 77 ms on top of a p50 of 360 to 370. The floor of 385 assumes direct messages.
So only fewer hops would help, and [each of those options](../decisions/routes-of-a-block.md#rejected-by-calculation) multiplies the packets of the leader or of every voter. None was built.

**My mistakes on this cluster** cost about 35 core-hours. A variable of my script leaked out of a function, so three runs started the first run's nodes again. And I gave the cluster back in the same step as the fetch, which
had left out the report of the run without jitter.
