# Where the main job's time goes

## Questions for separate machines

One machine has a fifth of a core for each of 150 validators and no wide-area TCP, so it cannot answer these. Each needs the 175 hosts of the reference run.

1. In each phase of a block and of the gate, when have half, 90% and all machines finished, and what did they do until then?
2. Were the release's slower runs a regression since `8de622c`, or the hosts?
3. What do the threads of a two-core host spend at 4,000 and at 100,000 transfers/s?

## Method

[`timeline.py`](../../benchmarks/README.md#where-the-time-goes) joins all nodes' trace events on one clock, which probes set to within about 1 ms. Each actor logs when its steps were due, began and ended, and their CPU time.
A node is *computing* while an actor runs, on *disk* while only the journal writes, and waits for a *core* while an actor has input and does not run. Otherwise it is idle, and waits for a message. Fourteen blocks are in flight,
so the computing in a certificate's phase is for other blocks. Sending is not in the timeline: the network thread and the tunnels are in the table of CPU time.

The hosts are AMD EPYC virtual machines with AVX-512 IFMA, whose speeds differ twofold. Times are in ms.

**The limit** is the message delays of a two-phase protocol under the run's leaders, with no time for processing, and the wait for a block. A two-round protocol needs 4/5 of the stake, which does not run here.
The hardware adds at least 4 ms: two syncs, two signatures and four pairing checks.

## The first table

This is commit `b3072264` with the logs, in the reference run with seed 50101. The leader and the nine largest, with 26% of the stake, pause at the freeze. The rows are the 3 s after it,
under a leader in US east. Their limits use the genesis stakes.

| A transfer | Measured at its node | Limit | Ratio | To the block | Proposal | Prepare vote | Its certificate | Commit vote | Its certificate | Execution |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Typical | 413 | 372 | 1.11 | 72 | 55 | 4 | 143 | 4 | 133 | 2 |
| The slowest 1%, mean | 511 | 419 | 1.22 | **136** | 78 | 8 | 138 | 9 | 137 | 6 |
| Typical, without a fault | 358 | 316 | 1.13 | 72 | 55 | 5 | 125 | 4 | 95 | 2 |
| The slowest 1% of those | 444 | 374 | 1.19 | 95 | 77 | **19** | 92 | **26** | 113 | **21** |

The clients measured a p99 of 511 for this handoff. These are the median block's times after its proposal, with the limits in brackets. The last four columns divide each phase for the first 90% of the validators.

| A block's phase ends on | Half | 90% | The last | Computing | Disk | Core | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Proposal | 55 (50) | 75 (70) | 90 (70) | | | | |
| Prepare vote | 58 | 79 | 121 | 2.0 | 1.9 | 0.3 | 0 |
| Prepare certificate | 202 (187) | 214 (197) | 229 (197) | 34 | 18 | 12 | 77 |
| Commit vote | 205 | 219 | 260 | 1.3 | 1.8 | 0.3 | 0 |
| Commit certificate | 338 (309) | 354 (324) | 369 (324) | 33 | 18 | 11 | 73 |
| Execution | 340 | 356 | 378 | 0.7 | 0.1 | 0.3 | 0 |

| The gate's step ends on | Machines | Half | 90% | The last |
| --- | --- | --- | --- | --- |
| The freeze is committed | 164 | 33 | 61 | 223 |
| Dealt | 90 | 66 | 106 | 192 |
| An aggregator has its dealings | 3 | 212 | 319 | 319 |
| The candidate is verified | 147 | 338 | 396 | 567 |
| A collector has the transcript | 4 | 521 | 578 | 578 |
| It is committed | 160 | 867 | 876 | 908 |
| The switch is signed | 4 | 1,003 | 1,028 | 1,028 |
| It is committed | 160 | 1,343 | 1,357 | 1,412 |
| The boundary is committed | 160 | 1,647 | 1,662 | 1,683 |
| The checkpoint is verified | 160 | 1,800 | 1,823 | 1,830 |

The gate is three commits and five one-way delays, so its limit is about 1,300.

| Percent of a core, mean of 170 hosts without a fault | Computing | Sending | Disk | Stolen | Idle |
| --- | --- | --- | --- | --- | --- |
| The node | 24, of which the replica has 16 | 2.7 | 2.9 | | |
| The rest of the host | | About 18, in the tunnels | About 4 | 21 | 123 |

The rest of the host is divided by a profile of 13 hosts in the next run.

**The machines mostly wait for messages,** and that wait is within 10% of the limit. The time beyond it has these causes:

| Who was last | Why | Evidence |
| --- | --- | --- |
| The last validator of a block | A slower machine | The four that were most often last had 51 to 92% of a core stolen, against a median of 12%. Their syncs took 60 to 105 ms of a block's time, against 34 |
| The slowest 1% without a fault | Their origin was such a machine | Its two votes and its execution took 66 ms instead of 11 |
| The slowest 1% after a leader's pause | A fault | The standby proposed 94 to 103 ms after the last block, and its block had 3% of the window's transfers |
| The slowest 1% under some leaders | More work | A leader's host needs 1.2 cores, a voter's 0.55. With 0.4 stolen, its payloads were late, and each then waited a further interval behind an empty block: 130 to 210 ms to the block |
| The slowest 1% under a leader in US west | Distance | Its limit is 459 instead of 419 |
| Single blocks while the ten pause | Waiting for others | A quorum needs 92% of the running stake, but a group's last sums waited 10 to 40 ms for more votes |

## There was no regression

The two programs alternated on these hosts. Only the second row had trace logs. *Steal* is the median host's and the 90th percentile, in cores.

| Seed | Program | Steady p50 | The four handoffs' p99 | Worst window | Gate | Cores | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 50101 | `8de622c` | 385 | 450, 479, 535, 536 | 538 | 1,828 | 0.30 | 0.14, 0.75 |
| | `b3072264` | 378 | 454, 463, 525, 511 | 555 | 1,754 | 0.32 | |
| 50102 | `b3072264` | 366 | 483, 466, 545, 532 | 566 | 1,791 | 0.29 | 0.13, 0.52 |
| | `8de622c` | 372 | 469, 488, 548, 623 | 624 | 1,816 | 0.31 | 0.22, 0.70 |
| 50103 | `8de622c` | 383 | 448, 446, 533, 547 | 547 | 1,725 | 0.31 | 0.19, 0.67 |
| | `b3072264` | 382 | 443, 485, 506, 537 | 538 | 1,728 | 0.31 | 0.13, 0.57 |

So the hosts explain why `8de622c` had met the target and the release candidate had not. A probe of the drivers' disks ran for 12 s during the third row.

My time slots were too short for three runs' checks, which lost their client reports but not their traces.

## Questions after the remedies

A second cluster of that size asks whether the remedies together keep every window of the reference run under 530 ms, with and without jitter, and what they change at 60,000 and 100,000 transfers/s.

The first cluster also ran the first four [remedies](../decisions/tail-of-a-handoff.md) once. The second had all but the last, with the [faster sync](../decisions/vote-sync.md), the [earlier DKG](../decisions/predicted-freeze.md),
the [cheaper pairing](../decisions/cheaper-votes.md) and the [remedies for peaks](../decisions/slow-hosts-under-load.md). No run had a violation or an unacknowledged transfer.

| Cluster | Scenario, seed | Steady p50 | The handoffs' p99 | Worst window | Gate | Cores | Why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `reference`, 50101 | 379 | 445, 451, 531, 486 | 699 | 1,712 | 0.33, traced | A leader's host had 90% of a core stolen, and a driver sent 66 ms late |
| | `capacity`, 50104 | 527 | 1,223, 1,181, 808 | 2,223 | 1,936 | 0.68 | Slow hosts got terms |
| 2 | `reference`, 50202 | 355 | 434, 425, 468, 512 | 514 | 1,297 | 0.23 | A leader in US west during the last pause |
| | `reference`, 50203 | 353 | 408, 413, 471, 753 | 754 | 1,279 | 0.23 | The next epoch's first leader was paused |
| | `reference` with earlier faults, 50206 | 366 | 410, 426, 462, 932 | 932 | 1,328 | 0.25 | A driver's host lost three of its four cores. The last fault also missed its time |
| | `reference` with jitter and loss, 50207 | 446 | 506, 496, 600, 616 | 811 | 1,574 | 0.27, traced | A leader stalled for 50 to 100 ms several times. Some voters followed its standby, and the rest did not |
| | `capacity`, 50204 | 473 | 672, 639, 672 | 825 | 1,403 | 0.52, traced | It committed 100,548/s in 220 MiB |
| | `capacity_faults`, 50205 | 443 | 535, 555, 624, 800 | 800 | 1,403 | 0.34, traced | The largest node took 554 MiB |

Seeds 50201, 50208 and 50301 are invalid, since their ten largest reached a third of the stake.

## The final program beside 0.5.0

A third cluster had busy hosts. The new program is `ea9336a0` with the change of `a2a36cde`, and alternated with 0.5.0. No run had a violation or an unacknowledged transfer.

| Seed | Program | Steady p50 | The four handoffs' p99 | Worst window | Gap | Timeouts | Takeovers | Gate | Cores | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 50302 | 0.5.0 | 402 | 573, 544, 751, 646 | 751 | 75 | 0 | 1 | 2,021 | 0.32 | |
| | New | 390 | 528, 496, 517, 569 | 602 | 70 | 0 | 7 | 1,573 | 0.31 | 0.29, 1.09 |
| 50303 | New | 381 | 445, 449, 496, 511 | 621 | 120 | 0 | 3 | 1,380 | 0.30 | 0.16, 0.55 |
| | 0.5.0 | 418 | 613, 534, 706, 764 | 764 | 63 | 0 | 2 | 2,150 | 0.31 | |
| 50304 | New | 383 | 450, 466, 545, 559 | 560 | 22 | 0 | 3 | 1,486 | 0.30 | 0.14, 0.59 |
| | 0.5.0 | 406 | 564, 525, 721, 637 | 1,114 | 450 | 1 | 3 | 1,988 | 0.31 | |

**The remedies shortened the gate by about 300 ms, but did not measurably lower the worst window on busy hosts:** `b3072264` had 538 to 566 on the first cluster, whose steal was similar. The two did not run on the same hosts.
These runs had no traces, so the 602 and the 621 are not explained. Both came between handoffs. The first run had seven takeovers, which the shorter takeover margin may cause.
That run is a repetition, since my time slot was again too short for the first one's report.

| Scenario, seed | Committed each second | Steady p50 | The handoffs' p99 | Worst window | Gate | Largest node, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| `reference_before_dealing`, 50305, traced | 3,984 | 368 | 451, 443, 524, 526 | 552 | 1,442 | 136 |
| `reference` with jitter and loss, 50311 | 4,016 | 463 | 587, 538, 604, 645 | 652 | 1,641 | 134 |
| The same, 50312 | 3,982 | 457 | 520, 538, 633, 682 | 682 | 1,692 | 147 |
| The same, 50313 | 4,017 | 458 | 532, 560, 690, 703 | 706 | 1,765 | 148 |
| `capacity`, 50308 | 99,276 | 558 | 1,673, 757, 1,498 | 3,704 | 1,844 | 720 |
| `capacity_leader_faults`, 50309 | 59,904 | 466 | 752, 559, 1,151, 650 | 1,151 | 1,901 | 223 |
| `reference_slow_nodes`, 50306 | 3,952 | 383 | 520, 520 | 577 | 1,344 | 92 |

The final product code passed 200 fresh simulator seeds from 5090000. The runs with 200 validators, stopped leaders and overload were not repeated.

On one machine with 32 cores and other load, `faulty_dealers` had its faults before the dealings. With seed 50401, the new program had a p50 of 94, a worst window of 220, a gate of 2,339 and 1,097 s of CPU time.
Release 0.5.0 had 180, 818, 10,370 and 2,084. Seed 50402 is invalid, since it killed 34% of the stake: both programs stopped for 12 s, and their worst windows were 24,799 and 20,804. I stopped before a third seed.

## The table after the remedies

This is seed 50305, with the same fault as the first table: the leader and the nine largest pause, here with 28 to 30% of the stake. The hosts and the seed differ, so compare the ratios.

| A transfer | Measured at its node | Limit | Ratio | To the block | Proposal | Prepare vote | Its certificate | Commit vote | Its certificate | Execution |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Typical | 425 | 363 | 1.17 | 78 | 55 | 4 | 145 | 3 | 140 | 2 |
| The slowest 1%, mean | 521 | 387 | 1.35 | 95 | 75 | 11 | 146 | 13 | **163** | 18 |
| Typical, without a fault | 353 | 304 | 1.16 | 73 | 55 | 3 | 126 | 2 | 93 | 1 |
| The slowest 1% of those | 433 | 345 | 1.26 | **116** | 77 | 9 | 100 | 9 | 117 | 7 |

| A block's phase ends on | Half | 90% | The last | Computing | Disk | Core | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Proposal | 54 (50) | 75 (70) | 98 (70) | | | | |
| Prepare vote | 57 | 80 | 139 | 1.7 | 1.1 | 0.4 | 0 |
| Prepare certificate | 205 (187) | 220 (197) | 246 (197) | 33 | 13 | 14 | 87 |
| Commit vote | 208 | 224 | 284 | 1.1 | 1.2 | 0.3 | 0 |
| Commit certificate | 347 (309) | 365 (324) | 389 (324) | 31 | 13 | 13 | 83 |
| Execution | 348 | 367 | 408 | 0.7 | 0.1 | 0.4 | 0 |

Half of the validators had verified the candidate 48 ms after the first commit of the freeze, against 338 before. The transcript was committed at 537 against 867, and the checkpoint verified at 1,483 against 1,800.

**The gate and the votes' disk time are shorter. A transfer is no nearer to its limit.** These things stand in the way:

1. *Slow hosts are in every quorum during a pause.* The four that were most often last had 50 to 115% of a core stolen, against a median of 15%. A quorum then needs about 94% of the running stake, so the commit certificate took 35 ms more than its limit for the slowest 1%.
2. *A transfer takes 24 ms more than its limit to reach a block,* and 47 for the slowest 1% without a fault. No remedy moved that, and the timeline does not divide it. Measure it next: the origin's verification, its forwarding and the leader's verification.
3. *Distance.* Under a leader in US west, the limit of the slowest 1% is 434 to 459, which leaves 70 to 100 ms for everything else.
4. *A node's CPU time* is still about 0.3 cores on these hosts, half of it in the replica.
