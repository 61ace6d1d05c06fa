# The reference run after the rebuilt speed work

## Questions for separate machines

One machine cannot answer these, since 150 processes share its cores and it has no wide-area TCP. The simulator already meets the targets, and has been wrong about two-core hosts before.

1. With the ten largest paused, do the rebuilt changes bring the handoff p99 to 530 ms on 150 two-core hosts, and where does the rest of the time go?
2. Do localities stay whole under 10 ms of jitter and 0.1% loss?
3. What does a node cost in cores?

The smallest cluster that answers them is that of the reference run: 170 hosts and five drivers.
A run with 200 validators at 12,000 transfers/s needs 50 more.

## The first runs

Commit `a691cc7` had the three gateways, the wider localities and the second selection of leaders, but not the new leader policy. The second and third runs logged at the trace level. Times are in ms.

| Seed | Condition | Steady p50 | The four handoffs' p99 | Longest gap | Timeouts | Gate |
| --- | --- | --- | --- | --- | --- | --- |
| 20101 | | 387 | 451, 448, 539, 572 | 40 | 0 | 1,828 |
| 20102 | | 387 | 452, 458, 561, 1,048 | 544 | 1 | 1,922 |
| 20103 | 10 ms of jitter, 0.1% loss | 513 | 1,202, 648, 720, 862 | 372 | 0 | 2,443 |

In seed 20102, a block of a leader in US east reached these steps in Asia at these median times:

| | Header | Prepare vote | Its sum | Certificate | Commit vote | Its sum | Commit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| No fault | 77 | 80 | 92 | 190 | 193 | 204 | 319 |
| The ten largest paused | 79 | 84 | 99 | 223 | 227 | 245 | 373 |

| Finding | Remedy |
| --- | --- |
| A sum left 11 to 18 ms after its median vote, and 20 to 35 under jitter | [The first sum leaves with 3/4 of the group's stake](../decisions/routes-of-a-block.md), and the later waits do not double |
| About one host in twelve was several times slower for tens of seconds. Each of three bad windows had one as the leader or its standby | Such a host gets no role, and [no term](../decisions/leader-policy.md) |
| The p50 was 370 under a leader in US east and 400 in US west, which led more than half of the time | A leader outside the best location takes a term of 2 s |

Two wrong guesses of mine: TCP's retransmission timeout had no part in the jitter run's tail, and forwarding was only 6 ms above its floor. The stage metric had moved 25 ms of the prepare phase into it.

## The result

Commit `7e3a3df` alternated with release 0.5.0 (`ceff588`) on other hosts, each with its own harness and SDK. No run had a violation or an unacknowledged transfer, or lost a host. The three remedies were not measured apart on real hosts.

| Seed | Program | Steady p50 | The four handoffs' p99 | Worst window | Gap | Timeouts | Gate | Cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 20211 | New | 377 | 435, 469, 489, 498 | 512 | 34 | 0 | 1,679 | 0.312 |
| | 0.5.0 | 397 | 937, 503, 573, 594 | 938 | 210 | 0 | 1,856 | 0.303 |
| 20212 | New | 379 | 450, 437, 522, 505 | 537 | 63 | 0 | 1,691 | 0.315 |
| | 0.5.0 | 396 | 535, 469, 716, 577 | 718 | 93 | 0 | 1,786 | 0.307 |
| 20213 | New | 386 | 467, 470, 622, 582 | 624 | 40 | 0 | 2,054 | 0.320 |
| | 0.5.0 | 405 | 556, 581, 793, 749 | 795 | 149 | 0 | 2,186 | 0.304 |
| 20221, jitter and loss | New | 433 | 551, 546, 637, 665 | 668 | 33 | 0 | 2,123 | 0.317 |
| | 0.5.0 | 496 | 702, 856, 1,999, 927 | 2,000 | 992 | 1 | 2,519 | 0.304 |
| 20222, jitter and loss | New | 466 | 600, 612, 631, 695 | 892 | 1,055 | 1 | 2,152 | 0.318 |
| 20223, jitter and loss | New | 460 | 615, 609, 621, 649 | 650 | 72 | 0 | 1,911 | 0.319 |
| 20231, stopped leaders | New | 366 | 454, 532, 458 | 532 | 35 | 0 | 1,556 | 0.316 |
| 20232, slow nodes | New | 383 | 761, 492 | 778 | 79 | 0 | 1,688 | 0.316 |
| 20241, 200 validators at 12,000/s | New | 457 | 613, 710, 777, 2,682 | 4,538 | 252 | 1 | 2,114 | 0.413 |

## What remains

These come from the reports alone, since those runs had no traces.

| Miss | What is known |
| --- | --- |
| 622 and 582 in seed 20213 | No stall: the p99 stayed near 590 for both pauses, under leaders in US east and US west. 0.5.0 was also slowest with that seed. With 27% paused, the quorum needs nearly every slow host |
| 200 validators | After the last pause, the leaders stayed in US west, and a backlog grew for 4 s while blocks committed. Trace that first, since it resembles the overload at higher rates |
| The ten largest send 300 ms late | 761, as before the rebuild. Not traced. Their own clients' responses are a candidate |
| The timeout of seed 20222 | It came in the load's first two seconds, and not in a handoff |
| Cores | The replica thread takes 0.14 of 0.31, mostly for two pairing checks in each of 40 blocks a second. By calculation, 0.22 needs 25 blocks a second and adds 15 ms to the p99, so it was not done |
| 1,000 validators | Not run. The simulator needs about 35 GB for it |
