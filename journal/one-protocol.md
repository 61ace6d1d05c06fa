# One protocol on one machine

## Problem

`shared_cores` now selects only numbers. Backup voters, deferred commit certificates, the one-message tail and the DKG's block delay
are gone. With 150 processes at 4,000 transfers/s on 32 AMD EPYC cores without AVX-512, the first such version had 2.4 times the
median of 0.4.0 and 5 times its handoff p99.

## Where the time goes

The machine saturates when the nodes use about 25 cores. Transfers and the DKG take about 17 of them, of which 4.7 verify signatures.
The replica threads get the other 8, mostly for two certificate checks and two signatures in each of 150 voters. In 0.4.0 about 80
voted. So each vote phase takes 21 ms of the whole machine, and the leader's copies of a proposal take 15 ms on average.

## Attempts

Each row is one run of `rivermark` with two epochs of 8 s and half of the churn. The groups ran on different virtual machines and
commits. Steal dominates the differences, so compare only rows with similar steal. Times are in ms.

| Group | Variant | p50 | Handoff p99 | Gate | Steal, s |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.4.0 | 100 | 196 | 2,425 | 21 |
| 1 | Four groups with two aggregators each | 244 | 1,051 | 4,238 | 14 |
| 1 | Direct voting (**kept**), under a profiler | 171 | 641 | 4,212 | 35 |
| 2 | 0.4.0 | 166 | 963 | 3,956 | 155 |
| 2 | Direct voting, after execution and payloads got their own threads | 127 | 406 | 4,876 | 18 |
| 2 | Also certificates to the largest voters first (**kept**, with no measured gain) | 153 | 834 | 5,439 | 59 |
| 2 | That, and `SCHED_BATCH` for the network threads | 131 | 403 | 4,623 | 1 |
| 2 | That for all foreground threads, under a profiler | 139 | 411 | 3,989 | 34 |
| 2 | Instead, blocks every 80 ms and pings every 400 ms | 139 | 488 | 4,029 | 61 |
| 3 | A vote's message is hashed to the curve once (**kept**, not measured alone) | 243, 188 | 791, 459 | 4,761, 6,082 | 103, 104 |
| 3 | Also a takeover margin of 120 ms instead of 30 (**kept**, on weak evidence) | 210, 133 | 756, 330 | 7,229, 4,632 | 161, 17 |
| 3 | Also blocks every 90 ms | 190, 116 | 812, 361 | 4,926, 3,087 | 111, 1 |

Back-to-back commits leave no idle time for the DKG thread, which explains the last row's gate. A fixed 90 ms would slow a faster
processor. So the key instead lowers `slowdown_margin` to 40 ms and `max_slowdown` to 2, and the general pacing chooses between 50 and 100 ms.

A wrong guess: the receivers' wake-ups preempt the leader while it sends. `SCHED_BATCH` prevents that, and changed nothing.

## Result

The releases ran alternately, with the same new seed in each pair. No run had a violation or an unacknowledged transfer.

| Scenario | Figure | 0.4.0 | Now | Target |
| --- | --- | --- | --- | --- |
| `faulty_dealers`, seeds 811 to 813 | Handoff p99 | 241, 672, 245 | 1,543, 844, 362 | 0.8 times: missed |
| | Gate | 4,714, 10,018, 2,194 | 4,636, 10,068, 3,443 | 0.8 times: missed |
| | Steady p50 | 94, 87, 71 | 127, 120, 119 | |
| | Largest node, MiB | 113, 116, 105 | 134, 124, 121 | 150: met |
| | Steal, s | 27, 2, 1 | 4, 1, 1 | |
| `rivermark`, seeds 821 to 823, with about 1 s of steal | Handoff p99 | 218, 165, 193 | 315, 346, 327 | 1.0 times: missed |
| | Steady p50 | 87, 71, 70 | 122, 121, 117 | 1.1 times: missed |
| | Gate | 1,748, 1,424, 2,042 | 2,858, 2,639, 2,687 | |
| | Largest node, MiB | 95, 95, 95 | 109, 109, 107 | 150: met |

The p99s of 1,543 and 844 are those of the handoff in which the ten largest are killed. Both runs had a takeover, the first also a
timeout, and their gaps were 1,025 and 697 ms. That is not diagnosed, and the wider takeover margin may contribute. The other ten
handoffs had 253 to 362. With seed 812, both releases' gate lasted until the killed validators returned.

On 20 of the cores, the short scenario ran alternately with and without the key, with seeds 71 to 73. These runs had no AVX-512,
and precede the key's takeover margin and pacing. The network no longer collapses without the key, but terms still time out.

| | With `shared_cores` | Without |
| --- | --- | --- |
| Steady p50 | 236, 222, 197 | 576, 494, 406 |
| Handoff p99 | 826, 567, 533 | 1,619, 1,490, 1,095 |
| Worst window's p99, for which the target is twice | 826, 567, 534 | 1,619, 2,521, 1,100 |
| Timeouts | 0, 0, 0 | 4, 3, 1 |

In two runs, the smallest validators with 30% of the stake were killed, and returned after 5 and 15 s. The longest gaps were 585 and
569 ms, against a target of 500. Both began at about the time of the kill, so they only bound the gap at the return. An earlier run
of 15 s, in group 2, had 179 ms. An absence of 60 s was not run.

## The limit

Every validator now checks both certificates of every block. Only fewer voters would return that CPU time, and a rule that
production never runs would be a second protocol again. No idle machine with AVX-512 was available.
