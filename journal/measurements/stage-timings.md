# Where a transfer's time goes

## Problem

Release 0.4.0 was 50 to 80 ms above its floor without faults, and 400 to 1,100 ms above it with them. The guess was syncs, pairings,
waiting aggregators and the tunnels, but nothing had been measured apart.

## How to measure

| Option | Verdict |
| --- | --- |
| Timestamps inside forwarded transactions and votes | Not built. It changes the wire format, and peers could forge them |
| Hooks inside consensus and the mempool | Not built. Both were being replaced, and the comparison needs the same definition before and after |
| Observe the replica's inputs and outputs in the node | Chosen. The safety records show the votes and the locks, and the protocol does not change |

The stages of one transfer are all taken at its own node, so they add up exactly. The cost is one header hash and a few scans of 128 records for each
event of a block. The run below used 0.24 cores for each node, against 0.25 in earlier runs without the tracer.

## The steady state

One reference run of 0.4.0's protocol with the tracer (`24f575e` before its rebase), seed 9101. Traffic passed through tunnels on the nodes' own
cores, and steal was 11% of the busy time. P1 to P5 held. The floor is for the genesis stakes, with two thirds of the time under leaders in US west. Times are means in ms.

| Stage | Measured | Floor | Excess |
| --- | --- | --- | --- |
| Forwarding | 71.7 | 58 | 14 |
| of which from the gateway on; in the leader's queue | 60.9; 11.9 | 58; 12.5 | |
| Proposal | 54.6 | 45.5 | 9 |
| Verification and sync | 0.9 and 2.3 | 0 | 3 |
| Prepare votes | 121.4 | 107 | 14 |
| Commit votes | 114.6 | 101 | 13 |
| Execution and answer | 0.7 | 0 | 1 |
| Sum | 366 | 312 | 54 |

The client added 6 ms on a small cluster. **The guess about syncs was wrong**: a sync takes 2.3 ms. About 50 of the 54 ms are in the four
stages that pass through an aggregator. Its timers, its fan-out and its pairings are still not measured apart. The leader matters as much:
the median was 400 ms under leaders in US west, and 340 to 380 under those in US east.

## Failures

| Handoff | p99 | Gap | Gate | Forwarding | Proposal | Prepare | Commit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| No fault | 521 | 18 | 1,547 | 73 | 55 | 123 | 120 |
| Ten killed | 516 | 17 | 1,437 | 78 | 41 | 119 | 120 |
| The ten largest paused, including the leader | 987 | 235 | 2,161 | 72 | 61 | 145 | 135 |
| The leader and the nine largest paused | 2,232 | 1,577 | 7,543 | 168 | 71 | 142 | 147 |

The stage means cover about 10 s around each handoff, so they dilute a stall.

- In the third handoff, the term timed out 280 to 400 ms after the freeze. The p99 then stayed at 520 to 555 ms until the nodes returned, because
  a quorum needed the farthest regions. A perfect leader change alone would therefore not reach 530 ms.
- In the fourth, churn had raised the ten to 32.4% of the stake, so a quorum needed 98.6% of the running stake. Two further terms
  timed out, at 1.4 and 3.2 s. The transcript committed only after the ten returned. They may have held a third of the incoming set, which
  that report did not record. Reports now have `ten_largest_stake_fractions`.
- The SDK abandoned 23,319 requests for 293,000 transfers.

## The first runs with takeovers

These used `ccfade4` on other hosts of the same kind. The merged reports were lost, because the hosts were released before the download
was checked. The figures are those of the drivers in US west, Europe, Asia and South America, so they omit the fastest region and the stages. The
checker exited with 0 in each run.

| Run | Steady p50 | Worst handoff p99 | Gates | Timeouts under load |
| --- | --- | --- | --- | --- |
| `reference`, seed 9101 | 331, 407, 418, 428 | 903 to 948 | 1,519, 1,558, 1,798, 7,339 | 0 |
| `reference`, seed 9102 | 341, 393, 429, 424 | 1,862 to 2,070 | 1,394, 1,476, 1,752, 3,162 | 1 |
| `scale_490`, seed 9103 | 2,557 to 9,132 | 12,795 to 34,346 | 7,799, 12,070 | About 35 |

A standby took over about 100 ms after the leader paused. In seed 9102, only 42 nodes followed a second takeover 0.9 s later, and the term
then timed out. With 490 validators, a term still timed out about once a second from the first freeze under load.
