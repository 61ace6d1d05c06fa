# The failure path: takeover, redundant aggregators and overload

## Problem

With the ten largest validators paused at a freeze, 0.4.0 had a handoff p99 of 0.9 to 2.2 s against a floor of 460 ms.
[The trace](../measurements/stage-timings.md) showed two causes: a view change for a silent leader, and single aggregators that stopped all certificates.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| How a standby takes over | It continues the same term in the next round. To the voting rules that is an equivocating leader, so it also works at the root, in a tail and during a command | The standby proposes the handover block. No regular link leads there from the root, and a handover is forbidden while a command is uncommitted, which is when the faults come |
| How silence is noticed | Each proposal announces its longest gap | Heartbeats: more packets at the leader, which is the busiest node |
| View change | Signed complaints and timeouts go to the next candidates, which sum them | All-to-all, which is kept only for a repeated request |
| What sets timeouts | Medians of pings through the mailboxes, in a rotation by stake | Commit delays, which a minority can raise |
| Aggregators | Three pairs in a large group | One pair for everything: see below |

[The review](../measurements/minority-review.md) compares takeover with a plain view change under deliberate splits. Takeover wins when the leader pauses
(405 against 640 ms) and loses when the standby is the one that splits (1,190 against 750). That comparison had no jitter or loss.

## What real hosts showed

The simulator gave 509 to 527 ms for the paused rows. **It was wrong about two-core hosts**, where a packet costs much more: the tunnel alone took a
third of the leader's machine. All rows have seed 9102, debug or trace logs, and, after the first, no link-time optimization. So they compare only roughly.

| Build | Steady p50, p99 | The four handoffs' p99 | Takeovers | Timeouts |
| --- | --- | --- | --- | --- |
| `ccfade4`, the first with takeovers | | Worst about 2,000 | | 1 |
| One pair relays, verifies streams and sums every round | 450, 747 | 546, 560, 1,528, 1,309 | 43 | 2 |
| Three pairs | 402, 1,262 | 1,149, 467, 587, 740 | 56 | 3 |
| Also gateway batches of 10 ms instead of 4, a linger of 5 ms instead of 3, a quarter of the certificates to the leader, and a margin of 62 ms instead of 25 | 394, 536 | 502, 488, 905, 735 | 2 | 1 |

- Redundancy doubled each aggregator's work. From a header to its first sum took 31 ms at the median and 68 at p90, although members voted in 3.6. With three pairs it took 12 and 20.
- The leader used 80% of both cores, and its gaps between blocks had a p99 of 84 ms. So a margin of 25 ms caused a false takeover every second, and some of them split the votes. The last row's four changes were not measured apart.
- The remaining timeout was a term that overran: its first candidate was paused, and woke just as the second had been announced. Probing now starts a commit timeout earlier.
- With the largest paused, a quorum is twice as distant. Every voter then resent to the leader, which halved its block rate. The resend now waits for two round trips.

## Result

`7021477` alternated with `ac56dab`, with seeds 9301 to 9303. [Performance](../../docs/performance.md#separate-machines) has the figures. The later
fixes from the seed campaigns were not in those runs. Mean stages of the three runs, in ms:

| Stage | Floor without faults | Steady | The ten largest paused |
| --- | --- | --- | --- |
| Forwarding and proposal | 104 | 136, 127, 129 | 157, 126, 141 |
| Verification and sync | 0 | 3 | 3 |
| Prepare votes | 107 | 114, 120, 113 | 136, 138, 132 |
| Commit votes | 101 | 108, 117, 108 | 123, 131, 124 |
| Execution and answer | 0 | 2 | 2 |

**530 ms is missed**, by 2 to 146 ms. No stall remains: the longest gap in those handoffs was 96 ms. What is left has three parts.

1. The two gateway hops are 25 to 30 ms above their floor. Shorter batches overloaded the leader, as above.
2. While the ten are paused, each vote phase needs the farthest regions. In seed 9302, the p99 of the calm half seconds was 470 to 540 ms, against 430 to 450 without a fault.
3. Half seconds around the freeze and the handoff's commands reach 620 to 790 ms. Clients then leave the paused nodes, and a transcript travels. Those two were not separated.

The two worst handoffs (676 and 633) had a leader in Europe. Preferred leaders must hold more than 1/3 of stake, so they cannot all be in US east.
The windows of 965 and 695 ms came when the ten killed nodes returned.

Single runs of `ae24a35` before its rebase, with seeds 9311 and 9312, gave the other conditions and 60,000/s. A leader that stops in the tail or at an epoch's
start still costs 812 and 896 ms: the lead went back and forth between two nodes, with seven takeovers in the run. That is not diagnosed.

The same build ran for ten minutes without faults (seed 9310). It had **four false takeovers**, no timeout, and a worst window of 1,121 ms.
`4f4e9db` ran under jitter and loss (seed 9313), which also applied to the drivers. Its steady p99 of 1,045 ms and worst window of 1,256 are no better than an
earlier run of 0.4.0 on other hosts, with 607 and 1,142. The lead again went back and forth in two handoffs. **That is the next thing to trace.**
With US east cut off (seed 9314), the worst window came about 10 s after the partition had ended. A second host was lost during that run.

## Overload deposed every leader

Offered 100,000/s, the first version with streams fell to about 15,000/s, with a timeout every second. With 490 validators it never completed a
handoff. Each new leader got every node's backlog at once, proposed empty blocks meanwhile, missed the inclusion bound after 0.5 s, and left a larger
backlog to the next. Its empty blocks committed quickly, which reset the backoff. No simulated test had shown this.

Four changes, measured together, ended the timeouts at 100,000/s: the bound allows for the origin's own backlog, its backoff survives commits, redundant copies stop under load,
and a command has its own block. **The bound therefore depends on the load again**, by at most 1.5 s for each timeout. The rate is still 17% below that of 0.4.0. The leader's
payload thread takes a quarter of the machine, spread over copies, allocations and hash lookups. The 769 MiB under overload are not diagnosed.

With 490 validators on 170 hosts (seed 9104, also used for tuning), a build without link-time optimization, with debug logs and a profiler, still had nine timeouts and a p99 of 20 s.
Its leaders had gaps of 300 to 500 ms between blocks, while profiles of 3 s showed their hosts half idle, and the groups changed with most early proposals.
Neither cause is known. The release build of `4f4e9db` then met the target in one run.

## The seed campaigns

| Seeds | Failures | Cause |
| --- | --- | --- |
| 1,000,000 to 1,099,999 | 12 | A node journaled a commit, crashed before executing it, and replayed a height that the checker had not seen. Two were traced, and five rerun. The record now follows the execution |
| | 1 | A group formed a certificate before its partial aggregate was due, and the other group never got the votes for an epoch's last block |
| | 1 | A forged block with a term's last round counted as proposed, and held a transfer for 10 s |
| | 1 | Decoded payloads kept spare capacity, so an observer retained 204 MiB. The first guess, the table of proposed ids, gave only 2 MiB |
| | 1 | The checker: a standby formed its leader's certificate, and voted on it without sending it. The signers were a real quorum |
| 2,000,000 to 2,099,999 | 1 | The inclusion backoff let a Byzantine leader omit a read for its whole term |
| 3,000,000 to 3,099,999, at `4f4e9db` | 1 | The same gap in the checker, for a round in which the standby had not voted |

The checker now accepts a parent for which it has observed a quorum of honest votes. A review found that its first version also counted unobserved
votes, and that was removed. **With that checker, all of the seeds 3,000,000 to 3,099,999 pass.** An unsent certificate that needs a Byzantine vote would still raise a false alarm.
`repeated-justification` was not found again in five minutes at that commit, so it left CI. Its scripted test remains.

## The second trace

The rest of this entry is from [an unmerged branch](unmerged-speed-work.md). Its changes for speed are not in the product. The slow leader of the last section
[is now replaced](../bugs/slow-leader-keeps-term.md).

All 170 nodes logged at the trace level, with aligned clocks. The lead had never gone back and forth: the report's `leaders` come from polls of
different nodes, some of which lag. What the trace did show, with one run for each figure unless stated:

| Cause | Change | Effect |
| --- | --- | --- |
| A new leader's connections had a receive window of 64 KiB | [A wide window](../measurements/cold-connections.md) | Blocks had been up to 240 ms late after every change of leader |
| The leader got every sum of every round | It gets a sample | Its gaps between blocks had a p99 of 27 to 31 ms. Not measured alone |
| Jitter probably pushed round trips past 15 ms, which divides a region | The limit is a fifth of the round trip to a quorum | With the previous row, the calm p99 under jitter was about 525, after a steady p99 of 1,045 |
| Europe tied with US west as a preferred location, at a floor 50 ms higher | A second selection | No European leader was seen again. Asia still led after US east had been cut off |
| A takeover of the tail did not reach an epoch that had begun | Roles follow the tail until the first proposal | 944 to 649 under jitter, on different seeds |
| The handover for restarted validators had no notice | It has one | Simulated gains were small, and the test also passes without it |
| An observer's only upstream paused | Two upstreams | Its transfers had taken 400 to 700 ms longer |
| Overloaded aggregators worked through every round | They skip rounds | In 24 simulated CPU shortages, 6 had a p99 above 2 s before, and none after. Skipping from half an interval on left one |
| A slow leader's queue | The gateways relay in turn, which halves their packets | No gain was visible on other hosts. It costs about 2 ms by calculation |
| Aggregators linger for 5 ms | 2.5 ms, not kept | At most 2 ms for each phase, and no better p99 |

With the leader and nine others paused and a leader in US west, a block reached these steps at these median times, in ms:

| | First arrival | Prepare vote | Its sum | Certificate | Commit vote | Its sum | Commit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Asia | 52 | 60 | 69 | 236 | 239 | 248 | 341 |
| South America | 91 | 98 | 106 | 197 | 200 | 208 | 376 |

South America's floor is 344. Its 32 ms of excess are a dozen steps of 1 to 9 ms: fan-out, two syncs, two sums and two certificates. Forwarding adds
up to 120, so the p99 is 505 to 525 while nothing else goes wrong, against about 480 under a leader in US east. **The misses are what a slow host adds to
that**: some leaders queued all regions' transfers for 70 to 190 ms. Not tried: a handover by a slow leader, and leaders from US east alone, which would give a
minority there most terms. The steady p50 is about 362 under US east and 388 under US west, so 355 needs more than either.

### Takeover against a view change under jitter and loss

`eb77987` ran `reference_stopped_leaders.toml` with seed 9410, once as it is and once naming no standbys. Takeover stays.

| | At the transcript | In the tail | At the epoch's start | Longest gap | Timeouts |
| --- | --- | --- | --- | --- | --- |
| Takeover | 568 | 649 | 557 | 79 | 0 |
| View change | 1,013 | 2,033 | 1,056 | 819 | 6 |

## The final runs

`bbb4d21` alternated with `ac56dab`. Two small fixes of the mempool came later. The jitter rows of [performance](../../docs/performance.md) are from `eb77987`.
The ten minutes without faults were not repeated.

| Seed | 0.4.0: the four handoffs' p99 | Gap | Now | Gap | Worst window |
| --- | --- | --- | --- | --- | --- |
| 9511 | 531, 526, 837, 1,091 | 449 | 439, 441, 490, 528 | 63 | 529 |
| 9512 | 535, 527, 1,292, 1,218 | 597 | 460, 435, 512, 604 | 66 | 604 |
| 9513, in which the ten largest reached 37% of the stake | 459, 593, 1,466, 8,105 | 5,781 | 431, 438, 482, 8,443 | 6,187 | 8,443 |
| 9514, with one host lost. The new program's check was cut short | 540, 518, 1,752, 1,073 | 747 | 459, 442, 541, 500 | 138 | 617 |
| 9514 again | | | 447, 442, 540, 529 | 152 | 642 |

Offered 100,000/s with seeds 9521 to 9523, 0.4.0 committed 39,482, 67,527 and 70,600 a second in 352 to 375 MiB. The present program commits more, in more
memory. The stall of 4.6 s at 60,000/s (seed 9531) and the timeout with 490 validators (seed 9543) are not diagnosed. A host was lost at about the time of the
latter, and an earlier run of 490 had a worst p99 of 875 and no timeout. The stopped leaders' gaps of 236 and 279 ms (seed 9541, one host lost) are not diagnosed either.

One run of each program reported violations of P2, of the form "entry 3366000 is at position 3341000". In the new program's, the logs show that the next network had
started at the same addresses while the driver still read the log, and its empty pages shifted the rest. That of 0.4.0 also ended at its time limit, and was not examined.
The checker now stops at the first missing page.

Of the seeds 4,000,000 to 4,100,024, three [retained flooded barriers](../measurements/minority-review.md). After that fix, all of 5,000,000 to 5,099,999 pass at `6264856`.

## A slow leader can keep its term

`slow_leader_is_replaced` failed in 3 of 8 runs on an idle machine. Its leader released a block every 110 ms, and with a window of one block it
announces about 100, so it was never silent. It lost its term only if a backlog happened to build up, and otherwise cost a p99 of 225 to 511 ms. 0.4.0
had replaced it by a rule on cumulative lateness, which no longer exists. An injector that counted from the announced gap passed 12 of 12 runs, but an
independent review found that test weaker, so it was reverted. **The test is unchanged, and still fails intermittently.** Not built: announcing the block
interval once everything has committed, which would let a standby replace that leader, or restoring the rule.
