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

## 1,000 validators

The simulator went first, with one core for each node, 2,000 transfers/s and the ten largest paused. It had a steady p50 of 506, a handoff p99 of 631, a worst window of 922 and a gate of 3,332. That took 53 minutes of one core and 25 GB.

Commit `2c37040b` then ran `scale_1000` once with seed 40301, on 205 hosts with five cores and five nodes each. All 20 pauses took place, no term timed out, and P1 to P5 held over 157,526 entries.

| Steady p50, p99 | The two handoffs' p99 | Gap | Gates | Cores of 1,025 nodes | Requests for each transfer |
| --- | --- | --- | --- | --- | --- |
| 462, 667 | 906, 929 | 301 | 3,359, 3,168 | 221 | 1.12 |

So the targets of 1,000 and 4,000 are met. The handoffs are 300 ms slower than simulated, at twice the rate, which I did not trace. The ten largest hold only 12% of this set's stake.

## The reference run beside 0.5.0

Commit `2c37040b` alternated with `ceff588`, each with its own harness, and without trace logs. No run had a violation or an unacknowledged transfer. *Steal* is the cores that a host lost to other guests: the median host's, and the 90th percentile.
The runs with another condition came afterwards, on the same hosts.

| Seed | Program | Steady p50 | The four handoffs' p99 | Worst window | Gap | Timeouts | Gate | Cores of 170 nodes | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 40411 | New | 395 | 480, 544, 584, 589 | 664 | 115 | 0 | 1,811 | 52.8 | 0.20, 0.81 |
| | 0.5.0 | 407 | 503, 581, 711, 537 | 808 | 236 | 0 | 1,824 | 51.4 | 0.17, 0.69 |
| | New, 40 ms blocks | 374 | 439, 494, 494, 516 | 553 | 64 | 0 | 1,644 | 40.3 | 0.10, 0.57 |
| 40412 | New | 382 | 482, 473, 556, 555 | 614 | 76 | 0 | 1,800 | 53.1 | 0.18, 0.67 |
| | 0.5.0 | 393 | 495, 618, 670, 573 | 695 | 112 | 0 | 1,748 | 53.5 | 0.16, 0.63 |
| | New, 40 ms blocks | 392 | 475, 486, 536, 577 | 581 | 61 | 0 | 1,829 | 43.6 | 0.21, 0.90 |
| 40413 | New | 357 | 451, 441, 597, 527 | 597 | 125 | 0 | 1,825 | 51.7 | 0.12, 0.64 |
| | 0.5.0 | 381 | 487, 495, 688, 593 | 810 | 149 | 0 | 1,816 | 51.1 | 0.11, 0.58 |
| | New, 40 ms blocks | 364 | 475, 486, 520, 1,426 | 1,426 | 806 | 1 | 2,041 | 42.0 | 0.13, 0.82 |
| 40421 | New, jitter and loss | 460 | 544, 703, 639, 647 | 704 | 97 | 0 | 1,948 | 52.1 | 0.13, 0.68 |
| 40422 | New, jitter and loss | 445 | 546, 607, 579, 581 | 720 | 74 | 0 | 1,872 | 52.7 | 0.16, 0.70 |
| 40431 | New, `capacity` | 2,387 | 9,886, 7,184, 9,635 | 10,126 | 953 | 0 | 2,220 | 122.2 | 0.15, 0.60 |

**All three runs miss 530,** which [three runs of `8de622c`](peaks-on-separate-machines.md#is-the-reference-run-slower-than-before) had met on other hosts at 45 cores. The hosts are the likely cause, since the p50 follows the steal.
But I did not run `8de622c` on these hosts, and 0.5.0 was no slower here than on [earlier ones](reference-runs-of-0-6.md#the-result), so these runs did not exclude a regression since `8de622c`. [Later ones did](where-the-time-goes.md#there-was-no-regression).
`capacity` committed 85,978/s here, and had no traces.

**25 blocks a second save a fifth of the CPU time,** and on these hosts cost no latency. That still misses 0.22 cores here, and by proportion would meet it on the quieter hosts, where it should add 15 ms to a p99 that has 3 ms to spare.
Its one timeout came with the leader and 31% of the stake paused, and is not traced. A fourth such run, with seed 40203 on the first cluster, had a p50 of 388 and a worst window of 826 at 41.3 cores. So the default stays at 25 ms.
An interval that follows the validators' measured condition could get both results, and is not built.

## One machine

Commit `30ae8e5f` ran 150 processes on 32 cores at a raised priority, beside other work. No run had a violation, an unacknowledged transfer or a timeout.

| Scenario, seed | Steady p50 | Worst window | Note |
| --- | --- | --- | --- |
| `rivermark`, 40501 | 91 | 212 | The longest gate was 931 |
| `upgrade`, 40503, 40512 and 40513 | 94 in the first | 168, 482, 176 | From the upgrade base. The activating handoffs' p99s were 152, 154 and 160, against 159, 157 and 156. The second run shared two cores with `two_cores`, which passed |
| `dying_stake`, 40, commit `94d8c384` | 100 | 262 | The four faults killed 18, 22, 18 and 18 validators, and handoffs 5, 11, 17 and 23 suspended 18, 22, 18 and 10. The last fault exceeded the limit of one freeze |

`faulty_dealers` alternated with 0.5.0 on the same Xeon machine, which has AVX-512 IFMA. The first pair was 45 minutes apart. The 755 is not traced.

| Seed | Program | Steady p50 | Worst window | Gate | The nodes' CPU time, s |
| --- | --- | --- | --- | --- | --- |
| 40502 | New | 94 | 223 | 1,290 | 1,318 |
| | 0.5.0 | 88 | 304 | 3,773 | 2,300 |
| 40522 | New | 93 | 180 | 1,152 | 1,340 |
| | 0.5.0 | 84 | 1,035 | 4,505 | 2,258 |
| 40523 | New | 91 | 755 | 1,057 | 1,299 |
| | 0.5.0 | 78 | 1,028 | 3,162 | 2,212 |
