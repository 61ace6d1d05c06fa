# Peaks on separate machines

## Questions

One machine has a fifth of a core for each of 150 validators, and no wide-area TCP. So it cannot answer these:

1. Why did 200 validators at 12,000 transfers/s build [a backlog](reference-runs-of-0-6.md) while blocks committed?
2. At 100,000 transfers/s, which thread of which role runs out of time, and what limits a block's size?
3. Why do ten validators that send 300 ms late raise the p99 to 761 ms?

The first needs 220 hosts, and the others 170 of them.

After the remedies, 170 hosts show whether the leader now has idle time at 100,000/s, what a leader's failure and an overload cost there, and whether clients avoid the slow nodes soon enough.
A third cluster checks the remedies for what that one showed, and the reference run after all of these changes. A fourth checks the next remedies, and repeats the reference run with traces, to find the cause of its timeout.

## Runs

All had trace logs unless stated, and each was made once. None had a violation or an unacknowledged transfer. Times are in ms. The hosts differ twofold, and each cluster had other ones.

| Cluster and program | Scenario, seed | Committed each second | Steady p50, p99 | Worst handoff p99 | Worst window | Largest node, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 1: digests once, ids for each block, compressed relays | `reference_national`, 30101 | 11,994 | 392, 578 | 554 | 689 | 193 |
| | `capacity`, 30102 | 87,259 | 5,280, 10,933 | 10,356 | 12,580 | 380 |
| | `reference_slow_nodes`, 30104 | 3,980 | 364, 493 | 724 | 748 | 91 |
| 2: `22d5439`, with items in lanes, the new limit and a cheaper executor | `capacity`, 30202 | 99,476 | 499, 1,047 | 1,843 | 1,996 | 306 |
| | `capacity_faults`, 30203 | 59,768 | 442, 619 | 1,619 | 1,635 | 601 |
| | `capacity_leader_faults`, 30206 | 58,334 | 453, 1,586 | 2,915 | 2,934 | 259 |
| | `reference_slow_nodes`, 30204, no traces | 3,968 | 363, 455 | 898 | 899 | 88 |
| 3: `35fdbe7`, with receipts and quicker first blocks | `capacity`, 30302 | 99,399 | 542, 4,794 | 7,875 | 7,875 | 327 |
| | `capacity_faults`, 30303 | 58,863 | 453, 1,480 | 1,307 | 1,828 | 310 |
| | `capacity_overload`, 30305 | 131,497 | 1,920, 4,093 | 3,631 | 5,359 | 752 |
| | `reference_slow_nodes`, 30304, no traces | 3,985 | 375, 489 | 515 | 516 | 87 |
| | `reference`, 30306, no traces | 3,997 | 363, 1,230 | 523 | 1,819 | 126 |
| 4: `036e591`, with the last three remedies below | `reference`, 30401 | 3,981 | 388, 519 | 615 | 622 | 122 |
| | `capacity`, 30404 | 96,298 | 655, 3,286 | 3,689 | 3,694 | 726 |
| | `capacity_faults`, 30405 | 59,886 | 503, 953 | 2,198 | 2,198 | 596 |

The fourth cluster's hosts were much slower: the same reference run took 51 cores instead of 42, and a leader had 0.3 idle cores at 4,000/s. So it cannot show what its remedies gain.
Two runs were void through my mistakes: one overload run's drivers reached the previous run's nodes, and I stopped seed 30402 as it started.

## Findings

| Run | Finding | Remedy |
| --- | --- | --- |
| 30101 | The backlog did not recur. But at 12,000/s a leader has only 0.2 to 0.5 idle cores, since it receives three copies in 1,000 messages a second and sends 17 copies of each block. The worst window had two leaders whose hosts lost 70% of a core to other guests. The earlier backlog was probably such a leader, like that of 30302 | A leader resigns if its verifier is behind |
| 30102 | The leader's payload thread, and a size limit that forgot the time of each build | [Batches](../decisions/batches-through-the-leader.md) |
| 30104 | The p50 was 415 and the p99 740 for all six seconds: the 6% of transfers that clients gave to the slow nodes | [Clients avoid those nodes](../decisions/slow-origins.md) |
| 30202 | Each change of leader lost about 350 ms. The successor verified copies of what the old leader had already proposed, and then those blocks again. An empty block before a late payload was followed by a whole interval of 75 ms | A proposer with a backlog skips those copies. The interval follows the smaller of the mean size and the last one |
| 30203 | A paused gateway held its origins' transfers until the inclusion bound, which allows 1.5 s more under load. The leader replaced it after 0.8 s | A sole gateway sends receipts. The p99 of the worst 100 ms under the ten paused fell from 2,154 to 1,298 |
| 30206 | A leader that sends 300 ms late cost up to 1,494 and one with slow syncs 1,602, in 100 ms bins. A leader that proposes as late as it may kept its term for 3 s and cost 3,347, since the allowances grow with the blocks' size. A cut of 3 s cost 3,134, which I did not trace | None. The second is the README's padding leader |
| 30302 | A host that lost 65% of a core led for 10 s at 68,000/s. Its payloads were built in 40 ms, so it saw no reason to resign. The backlog was before its verifier. The next leader drained it at 140,000/s | The wait for the verifier counts as the leader's own delay |
| 30303 | The takeover took 226 ms, and the origins then had to resend | The first standby gets the streams under load too |
| 30303 | A validator answered a pong 0.5 s after its pause, got the next term, and fetched blocks for 1.1 s | A pong says "not available" while a committed block is missing |
| 30305 | Leaders committed 110,000 to 170,000/s, by host. A refusal took 43 ms at the p99. The median node took 253 MiB | None for memory |
| 30306 | The handoffs' p99s were 428, 506, 462 and 523. One timeout outside them cost a gap of 1,168 ms. I gave the cluster back before I fetched its logs | Unknown |
| 30401 | The handoffs' p99s were 457, 549, 528 and 615. The slow windows had leaders without idle time, which made 26 to 35 blocks a second. A leader's packets, not its transfers, are what such a host lacks time for | None |
| 30404 | Two slow leaders resigned, after 2 and 6 s. The tail was 25 followers without idle time, whose clients waited for their execution. The batch client does not hedge | None |

## A transfer's cost on the leader

These are percent of a core at about 100,000/s, and so tenths of a microsecond, from `perf` on one leader in each of the first two clusters. The floors are [calculated](capacity-profile.md#roofline).

| Stage | First | Second | Floor | What remains |
| --- | --- | --- | --- | --- |
| Payload thread | 47 | 28 | 9 | Copies 3.3, zstd 3.8, account look-ups 3.6, ids of proposed blocks 3.4 |
| Verifier | 20 | 22 | 11 | Signatures 13.8, its cache 3.4 |
| Executor, indexer, roots | 34 | 9 | 9 | |
| Journal, archive, snapshots | 18 | 16 | 6 | The kernel's clearing of new pages |
| Replica | 10 | 10 | 4 | Pairings for 14 blocks a second, parity and shard hashes |
| Network thread and the tunnel | 34 | 30 | 27 | |

## Is the reference run slower than before?

The last two reference runs had a timeout and a p99 of 615 ms, each on its own hosts and without the earlier program beside it. So a fifth cluster of 170 hosts alternates `58baac8` with the present program on three seeds.

It is not. The runs had trace logs, and none had a timeout. The cores are those of all 170 nodes.

| Seed | Program | Steady p50 | The four handoffs' p99 | Worst window | Gap | Gate | Cores | Largest node, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 30501 | `8de622c` | 374 | 436, 431, 471, 509 | 509 | 56 | 1,667 | 45.0 | 132 |
| | `58baac8` | 357 | 420, 411, 488, 515 | 517 | 63 | 1,642 | 47.6 | 134 |
| 30502 | `8de622c` | 360 | 420, 421, 467, 522 | 524 | 26 | 1,656 | 45.9 | 124 |
| | `58baac8` | 363 | 416, 463, 602, 523 | 602 | 88 | 1,851 | 46.6 | 127 |
| 30503 | `8de622c` | 360 | 427, 429, 502, 482 | 527 | 50 | 1,771 | 45.5 | 119 |
| | `58baac8` | 351 | 415, 414, 510, 484 | 514 | 56 | 1,671 | 47.2 | 126 |

On one machine, `faulty_dealers` alternated `58baac8` with `470ec86` on seeds 781240872, 1053408371 and 226179944. The worst windows were 725, 447 and 730 against 265, 463 and 387,
and the nodes' CPU times 1,949, 1,738 and 1,732 s against 1,629, 1,621 and 1,609. The first run of `58baac8` waited 19 s for its host.
