# One protocol on one machine

## Problem

`shared_cores` now selects only numbers. Backup voters, deferred commit certificates, the one-message tail and the DKG's block delay
are gone. With 150 processes at 4,000 transfers/s on 32 AMD EPYC cores without AVX-512, the first such version had 2.4 times the
median of 0.4.0 and 5 times its handoff p99.

## Where the time goes

The machine saturates when the nodes use about 25 cores. Transfers and the DKG take about 17 of them, of which 4.7 verify signatures.
The replica threads get the other 8, mostly for two certificate checks and two signatures in each of 150 voters. In 0.4.0 about 80
voted. So each vote phase takes 21 ms of the whole machine, and the leader's copies of a proposal take 15 ms on average.

## The first attempts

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

A wrong guess: the receivers' wake-ups preempt the leader while it sends. `SCHED_BATCH` prevents that, and changed nothing by itself.

## The first result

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
timeout, and their gaps were 1,025 and 697 ms. The causes are under "The slow takeover". The other ten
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

## The second attempt

The rest of this entry is from [an unmerged branch](unmerged-speed-work.md). Its changes only gain speed, so they are not in the product.

The first result concluded that only a second protocol could return the CPU time. That was wrong. The threads' CPU times beside those of 0.4.0,
a `perf` profile of 32 processes, and traces of each block showed work that no rule needed.

| Cause | Evidence | Change | Effect |
| --- | --- | --- | --- |
| The executor publishes a clone of the state after each block, so each block copied every page and branch that it changed | Copying and freeing were about a third of the executor's profile, and a tenth of the payload actor's | Changed balances go to a shared log, which a checkpoint applies | The executors went from 2.6 to 1.7 cores |
| 7,500 heartbeats a second | The HTTP threads took 2.4 cores, against 1.5 in 0.4.0 | A node announces its interval, which is 100 ms on a crowded machine | 1.5 cores |
| Each transfer also went to two standbys | Three packets for a transfer | No copies within one locality | With the first row, the payload and network threads went from 3.2 to 2.6 cores |
| About 80 validators checked a prepare certificate, synced and signed for a commit that did not need them | | They get that certificate only if no commit follows | With the change off and on: p50 99 and 88, gate 3,316 and 2,666 |
| The pacing doubled the interval once a commit took about 50 ms, and larger blocks then kept it there | A median of 120 in every quiet run | `slowdown_margin` is 70 ms instead of 40 | Not measured alone |
| One hedge made a healthy node suspect, which moved all of its requests | 4,500 hedges caused 10,700 further requests | A node is suspect only after 200 ms without an acknowledgement | 1.19 requests for a transfer became 1.08 |
| The tail took 2,400 writes. Commands, the tail and the next epoch each overlapped another block | Two blocks in flight took about 78 ms each instead of 50. The new epoch's first block was often empty, and held the window | One write for each peer. With a window of one block, those blocks wait for it, and a command shares a block | See below |

The figures before the first three changes are from runs with much steal. Each row below is `rivermark` with two epochs of 7 s and half of the
churn, with at most 5 s of steal. The groups ran on different virtual machines, on which the first runs are slower.

| Group | Variant | p50 | Handoff p99 | Gate |
| --- | --- | --- | --- | --- |
| 4 | 0.4.0, as the first and the last run | 83, 69 | 180, 154 | 1,733, 1,435 |
| 4 | The first five changes, and fewer pings | 88 | 363 | 2,666 |
| 4 | Those, and each node confined to 8 cores; to 2 | 77; 86 | 310; 300 | 1,995; 1,909 |
| 4 | Those, and huge pages for the heap | 77 | 355 | 2,370 |
| 4 | Those, and blocks every 65 ms | 82 | 320 | 1,861 |
| 4 | Those, and blocks every 85 ms during the handoff (**kept**, as 80 ms until the transcript commits) | 83 | 361 | 1,718 |
| 4 | Those, and `SCHED_BATCH` with a time slice of 20 ms (**kept**). A proposal arrived after 8 ms instead of 13 | 76 | 288 | 2,108 |
| 5 | 0.4.0 | 83 | 171 | 1,699 |
| 5 | Also one write for the tail, and the next epoch waits, with 75 ms during the DKG | 81 | 236 | 1,990 |
| 6 | Also commands that wait and share a block, and the SDK's change, as the first run | 98 | 228 | 1,730 |
| 6 | Also a slice of 40 ms (**kept**) | 81 | 193 | 1,558 |
| 6 | Also nicer verifiers (**kept**, on weak evidence) | 77 | 191 | 1,494 |

Wrong guesses: `SCHED_BATCH` had been rejected twice, but it works with a slice that covers the leader's broadcast. I expected catch-up to
execute many blocks at normal priority, but returning nodes install snapshots.

The balance log moved the copying of pages to the keys thread, which therefore now inherits the loader's arena (`../measurements/large-data.md`).

## The slow takeover

By the code, three delays added up. With a window of one block, every proposal announced a gap of a whole stage timeout, which is at least 300 ms. The key's
takeover margin added 300 ms. A closed connection shortened neither, although 0.4.0 had complained at once. A standby now takes over from a
disconnected leader after two block intervals, and the key has no takeover margin of its own. In one traced kill, the takeover came after 133 ms. A paused
leader still costs the announced gap.

## Not built

| Idea | Gain by calculation | Why not |
| --- | --- | --- |
| An AVX2 pairing, with one `Fp4` value in each vector | 30% of a check on an idle core, and about 1 core with busy sibling threads | A third implementation of the pairing |
| A witness in each certificate that replaces most of the final exponentiation | 2 cores | Computing it delays each certificate by about 2 ms, and loads the aggregators |
| Spare voters also skip their prepare vote | 1.2 cores | A failed voter would then delay each block, and health is judged by those votes |
| Spare voters skip the signatures of certified blocks | 2.5 cores | Every validator is meant to do its own verification |

## The second result

All runs had 150 processes and 4,000 transfers/s, on 32 AMD EPYC cores without AVX-512 that ran nothing else. None had a violation or an
unacknowledged transfer. Times are in ms. 0.4.0 (`ac56dab`) and `9d3040b` ran alternately, with the same new seed in each pair.

| Scenario | Figure | 0.4.0 | Now | Target |
| --- | --- | --- | --- | --- |
| `faulty_dealers`, seeds 921 to 923 | Handoff p99 | 325, 10,000, 210 | 314, 344, 247 | 0.8 times: missed in two pairs |
| | Gate | 3,895, 7,217, 4,081 | 2,955, 3,551, 2,392 | 0.8 times: met |
| | Steady p50 | 86, 102, 82 | 95, 115, 86 | |
| | Longest commit gap | 245, 2,656, 151 | 147, 139, 127 | |
| | Largest node, MiB | 112, 131, 113 | 137, 130, 129 | 150: met |
| | Steal, s | 1, 16, 2 | 1, 61, 1 | |
| `rivermark`, seeds 911 to 913 | Handoff p99 | 282, 279, 181 | 434, 278, 256 | 1.0 times: missed in two pairs |
| | Steady p50 | 103, 82, 73 | 109, 97, 81 | 1.1 times: missed in two pairs |
| | Gate | 3,753, 1,785, 1,590 | 2,463, 1,957, 1,843 | |
| | Largest node, MiB | 103, 97, 95 | 112, 108, 105 | 150: met |
| | Steal, s | 53, 22, 1 | 78, 14, 1 | |

The new program had no timeout in these runs. Two `faulty_dealers` runs had a takeover. The 10 s of 0.4.0 are from the handoff with ten paused validators, and were not diagnosed.

The next two tables are from `50911d4`, with at most 2 s of steal. On 20 of the cores, `scenarios/cpu_shortage.toml` ran alternately with and without the
key, with seeds 931 to 933. The target assumes AVX-512, which no idle machine had.

| | With `shared_cores` | Without | Target |
| --- | --- | --- | --- |
| Steady p50 | 105, 102, 154 | 256, 300, 328 | |
| Worst window's p99 | 382, 278, 404 | 663, 938, 993 | Twice: missed in two pairs |
| Timeouts | 0, 0, 0 | 0, 1, 0 | None: missed |

`scenarios/returning_validators.toml` kills the smallest validators with 30% of the stake. It ran with other durations, and with 2, 3 and 7 handoffs.

| Absence | Seeds | Longest gap, for which the target is 500 | Worst window's p99 |
| --- | --- | --- | --- |
| 5 s | 941 to 943 | 133, 173, 136 | 403, 509, 364 |
| 15 s | 951 to 953 | 135, 162, 229 | 383, 382, 502 |
| 60 s | 961 to 963 | 236, 383, 345 | 788, 2,012, 854 |

That target holds only on a quiet host. Two runs of earlier commits, with 42 and 84 s of steal, had gaps of 756 and 949 ms after the return.

With four validators, 3 million accounts and 20,000 transfers/s to uniform recipients for 30 s, the largest node had 426 MiB against 379 MiB for 0.4.0, in one run each.

## The limit

The machine is still saturated, at 25 cores for the nodes. The leader counts no vote until it has sent all 157 copies of a block. That takes about 20 ms for 300
transfers and 40 ms or more for 450, so one slow block makes the next larger and slower. `rivermark`'s slow handoffs are those after the first, which
suggests that joiners and leavers take the remaining CPU time. That was not traced.

Without the key, aggregators, shards, every validator's commit vote and the faster heartbeats use the same few cores. Both timeouts that earlier traces caught were
`NoCommit` complaints just after a switch.
