# The routes of a block: localities, gateways, copies and sums

## Problem

With the ten largest of 150 validators paused, 0.5.0 had a handoff p99 of 591 to 1,456 ms against a floor of 460, at 0.32 cores for each node.
[An unmerged branch](failure-path.md#the-second-trace) had reached 482 to 541 ms, but its code was lost. A packet costs a two-core host more than the
simulator charges, so each change below is judged by its messages too.

## Method

`handoff-simulate --reference --rate 4000 --host-speed-spread 2 --fault paused-leader-and-largest`, with seeds 10 and 11. *Jitter* adds
`--jitter-ms 10 --round-trip-samples 3 --loss-per-mille 1`. Times are simulated ms. Every leader at a freeze was in US west, which is the worse
preferred region. The simulator charges nothing for compression. Other work landed between some rows, which the text notes.

## Messages

Messages a second in both directions before the freeze, without jitter, for seed 11. The study prints them by kind.

| Role | 0.5.0's routes | With sampled sums | With three gateways and divided copies | What remains |
| --- | --- | --- | --- | --- |
| Voter | 507 | 509 | 433 | 160 votes, 92 certificates, 75 streams, 49 proposals, 38 pings |
| Gateway | 2,749 | 2,760 | 1,970 | 994 streams, 636 proposals, 160 votes, 92 certificates |
| Collector | 3,633 | 3,574 | 3,006 | 1,280 votes, 774 certificates, 756 sums |
| Leader | 3,555 | 2,613 | 2,517 | 1,288 streams, 682 proposals, 190 certificates, 162 sums, 160 votes |
| Mean of all | 1,114 | 1,101 | 961 | |
| Mean cores | 0.557 | 0.556 | 0.515 | |

The third gateway costs each origin a third copy of its stream, which takes back a quarter of the saving.

## Each change

| Change | Effect by itself |
| --- | --- |
| The locality limit is a fifth of the round trip to a quorum, with hysteresis. Changed anchors apply together | Under jitter, five localities instead of seven. The steady p50 is unchanged: 461 and 455 against 462 and 455 |
| The leader gets the prepare sums of every third round | 1,024 sums a second fall to 173. No change of the latency |
| An aggregator that has fallen behind skips rounds | 20 validators with 0.15 cores, nine seeds: a p99 of 1,409 to 1,943 and three timeouts fall to 1,261 to 1,474 and none. That build also had the next row |
| A gateway's vote in the sums shows that it runs | A paused aggregator is replaced 340 to 510 ms after the pause. By calculation a gateway took 1.3 s before, and its replacement could be paused too |
| Three gateways in turn, and divided copies | The steady p50 falls from 409 and 407 to 404 and 402. Two paused gateways and a paused pair in each region cost under 60 ms in a scripted test |
| The wait for a partner's confirmation includes the queueing delay | Under jitter, 1,140 messages a second fall to 1,041 |
| The first linger is the longer of 5 ms and the queueing delay, not their sum | Under jitter, with the next row, the p50 falls from 455 and 453 to 446 and 447, for a third more sums |
| Gateways pass on compressed payloads | The p50 falls from 405 to 402. At 12,000 transfers/s, see below |

### 12,000 transfers a second

200 validators at that rate need more than 12 GB in the simulator, which keeps every disk in memory, so that run was **not completed**. These rows have 75 validators,
and so the same roles and blocks, with the five largest paused for 3 s. Each is one run of seed 10.

| | Steady p50 | Handoff p99 | The leader's messages | Mean messages |
| --- | --- | --- | --- | --- |
| 0.5.0's routes: one gateway for each origin, and shards | 422 | 1,187 | | |
| Three gateways up to 18,000 transfers/s | 419 | 568 | 5,134 | 2,183 |
| Compressed payloads instead of shards | 409 | 659 | 3,183 | 1,787 |
| Copies stay divided while a validator bypasses its collectors | 408 | 554 | 3,228 | 1,819 |

The 659 is the half second in which the paused nodes returned. Each resent its old votes to the leader, which then asked every gateway to serve every member.
That half second still has a p99 of 619. The leader needs 1.85 of its two cores, on a host of up to twice the usual costs.

## Slow hosts

Traces of two real reference runs, with everything above except compression and the shorter linger, showed what the simulator lacked. About one host in twelve is slow
for tens of seconds at a time, with or without a role. From a certificate to its own commit vote, the 80th percentile of such a host is 28 to 64 ms, against a median host's 4.

| From the median member's vote, ms | First sum | Sum with 90% of the stake | Sums for each vote phase |
| --- | --- | --- | --- |
| A typical collector | 7 to 13 | 8 to 31 | 2.1 to 3.2 |
| The four slowest collectors | 34 to 73 | 38 to 79 | 1.5 to 2.0 |

Some vote is always late, so the first sum always waited its whole linger, and the next ones 10 and 20 ms. With the largest paused, the median commit followed the most
distant group's *first* sum by one message delay and 6 ms. Forwarding was only about 6 ms above its floor.

A leader could find slow hosts from the sums, but only a second into each term, and only after it had given them roles. So each validator announces its own delay. A false
claim gains little: validators at up to twice the median rank equally, and a silent aggregator is replaced as before.

These rows add `--slow-host-count 18`, and pause the ten largest without the leader.

| | Steady p50 | Steady p99 | Handoff p99 | A collector's messages |
| --- | --- | --- | --- | --- |
| Before | 405, 408 | 448, 456 | 536, 548 | 4,268, 4,154 |
| Slow validators get no role | 405, 405 | 444, 445 | 523, 531 | 4,117, 4,081 |
| The first sum leaves with three quarters, and later waits do not double | 403, 402 | 445, 444 | 532, 520 | 4,579, 4,649 |

The last row gains little here, and costs a quarter more sums. Under jitter, without slow hosts, it lowered the p50 of seed 10 from 446 to 442. It was kept for the p50.
Neither row has its own real run. A slow host still delays its own clients.

## Result

Seeds 12 and 13 were not used for tuning. The ten largest pause for 3 s, without the leader and without slow hosts. The last two rows also have the concurrent changes to
leaders and upstreams.

| | Steady p50 | Steady p99 | Handoff p99 | Gate | Mean messages | Mean cores |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5.0's routes | 412, 413 | 454, 457 | 550, 550 | 1,833, 1,910 | 1,114 in seed 11 | 0.557 in seed 11 |
| Everything above | 400, 401 | 444, 447 | 519, 523 | 1,785, 1,864 | 1,053 | 0.549 |
| Sums go to the most distant group first | 400, 398 | 445, 442 | 520, 518 | 1,795, 1,782 | 1,054 | 0.550 |

The last step is within the noise, and saves about 1 ms in each phase by calculation. **The early sum takes back most of the saved CPU time** on these hosts, whose
votes otherwise fit one sum. Real collectors already sent two or three.

## Rejected, by calculation

| Option | Reason |
| --- | --- |
| One collector for each round | It halves the votes and quarters the sums. But with the largest paused a quorum needs every region, so each stalled collector costs a block interval, and the p99 has no room for 25 ms |
| Each member votes to one collector of the pair | The same cost, for as long as the member needs to notice the failure |
| Divided copies with fixed shares | One faulty gateway of 15 could then make a tenth of the stake complain about an honest leader |
| The leader sends to two of the three gateways | If both pause, the region lacks every third block, and no near peer can serve it |
| Sums and certificates leave before they are verified | It saves 1.2 ms for each, but an honest collector could then be blamed for a member's signature |
| Origins send directly to the leader | It saves about 5 ms, and costs the leader 4,000 packets a second |
| A node without waiting clients skips commit certificates | It saves about 0.03 cores at 4,000 transfers/s and nothing at 12,000, and delays subscribers and the freeze |
| The rest of the tail leaves when the switch is prepared | The gate is 140 ms shorter, but no block carries transfers for that time |

**0.22 cores need fewer blocks.** 0.4.0 took 0.14 cores at 7 blocks a second and 0.25 at 40, with single copies of everything. At the present cost of a block,
about 25 a second would meet that target, and add 8 ms to the p50 and 15 to the p99.

## What went wrong

- Sampling the sums raised the handoff p99 to 875 to 1,353 ms, through [an older bug](../bugs/last-certificate-not-passed-on.md).
- A gateway first sent its own stream only to its two partners. The scripted test paused both, and those transfers took 539 ms.
- With a fixed 5 ms for a confirmation, jitter made the gateways send more copies than 0.5.0: 89 proposals a second for each node against 80.
- I expected the transcript's coded path to cause the peak after the freeze. It was the joiners, which left their upstream and missed the blocks in flight. With
  their upstreams kept, that half second fell from 687 and 697 to 529 and 537.

## The remaining tail and gate

When the leader pauses, the standby proposes 93 ms after the last block. The far regions' transfers of the preceding 200 ms then take 570 to 640 ms, and
they are more than 1% of a window. Without that, the handoff p99 is 523 to 527.

The gate is three commits and five one-way delays. Under a leader in US west, with the ten largest paused, its steps end at these times after the freeze:

| Dealings | Candidate | Attested and `Ready` | Committed | Endorsed | Switch committed | Boundary committed | Checkpoint |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 176 | 220 | 441 | 794 | 965 | 1,290 | 1,620 | 1,745 |

No step waits for a timer or for a paused node, so **1,700 ms needs a leader in US east**, or dealings that begin before the freeze commits.

## Large sets

Anchors go to 64 peers in each half second, with the proposers first, and are repeated to 8. A placement's landmarks are drawn once, and the DKG's status searches
sorted lists. None of these was timed. The sum of a recovery's answers is still linear for each answer, which is a million additions on a node of 1,000.
