# The failure path: takeover, redundant aggregators and overload

## Problem

With the ten largest validators paused at a freeze, 0.4.0 had a handoff p99 of 0.9 to 2.2 s against a floor of 460 ms.
[The trace](stage-timings.md) showed two causes: a view change for a silent leader, and single aggregators that stopped all certificates.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| How a standby takes over | It continues the same term in the next round. To the voting rules that is an equivocating leader, so it also works at the root, in a tail and during a command | The standby proposes the handover block. No regular link leads there from the root, and a handover is forbidden while a command is uncommitted, which is when the faults come |
| How silence is noticed | Each proposal announces its longest gap | Heartbeats: more packets at the leader, which is the busiest node |
| View change | Signed complaints and timeouts go to the next candidates, which sum them | All-to-all, which is kept only for a repeated request |
| What sets timeouts | Medians of pings through the mailboxes, in a rotation by stake | Commit delays, which a minority can raise |
| Aggregators | Three pairs in a large group | One pair for everything: see below |

[The review](minority-review.md) compares takeover with a plain view change under deliberate splits. Takeover wins when the leader pauses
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

`7021477` alternated with `ac56dab`, with seeds 9301 to 9303. [Performance](../docs/performance.md#separate-machines) has the figures. The later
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
