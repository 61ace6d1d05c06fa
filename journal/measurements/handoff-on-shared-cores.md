# A handoff on shared cores

## Problem

After [shared-cores.md](shared-cores.md), 150 processes had a handoff p99 of 1.7 times that of 0.3.0, and a validator's DKG took
three times as long. The target for the p99 is 0.6 times.

## Method

`rivermark` with three epochs of 7 s and half of the churn in each, on 32 Zen 3 cores with at most 3 s of steal unless stated. The
variants were switches in temporary builds, and each ran twice. A cell lists both runs, in ms. The p99 is the worst of three
handoffs. Each row adds to the one above it in its group, and rows that begin with "not kept" do not count as above. The groups
ran on different machines and commits, so compare only within a group.

| Group | Change | p50 | Handoff p99 | Gate |
| --- | --- | --- | --- | --- |
| 1 | The faster dealing only (the first run had 15 s of steal) | 147, 98 | 734, 309 | 2,175, 1,532 |
| 1 | Heartbeats every 7 s, a slower diagnosis, index updates at random times: 0.5 core in their threads | 100, 104 | 324, 310 | 1,602, 1,537 |
| 1 | The leader verifies what has arrived before it proposes | 85, 83 | 250, 234 | 1,594, 1,469 |
| 1 | The next epoch waits for the boundary's commit | 86, 84 | 259, 243 | 1,571, 1,382 |
| 1 | No early resend of the candidate, and later verifications 25 ms apart | 88, 81 | 244, 202 | 1,273, 1,376 |
| 1 | Not kept: the DKG thread confined to 8 of the 32 cores | 76, 85 | 206, 208 | 3,937, 2,910 |
| 1 | Not kept: that and `mimalloc`, which took 150 MiB | 86, 79 | 232, 193 | 3,764, 2,793 |
| 1 | `SCHED_IDLE` for the DKG thread | 83, 85 | 195, 181 | 1,997, 2,049 |
| 2 | Group 1 without `SCHED_IDLE`, and the generator's pairing lines are cached | 90, 71 | 209, 186 | 1,428, 1,309 |
| 2 | A node without a waiting client defers a commit: 0.5 core | 74, 69 | 186, 180 | 1,313, 1,284 |
| 2 | 69% of stake votes instead of 74%: 0.3 core. Later dropped, for gaps above 200 ms in most runs | 71, 70 | 204, 185 | 1,169, 1,190 |
| 2 | `SCHED_IDLE` | 73, 70 | 157, 141 | 1,450, 1,594 |
| 2 | Not kept: the same, but the next epoch does not wait | 73, 69 | 194, 165 | 1,622, 1,458 |

With ten slow, paused and killed dealers in the three handoffs:

| Group | Change | Handoff p99 | Gate |
| --- | --- | --- | --- |
| 2 | Without `SCHED_IDLE` | 251, 230 | 1,913, 1,969 |
| 2 | With it | 205, 244 | 2,367, 2,381 |
| 3 | Silent voters are remembered across a switch. The paused handoff alone went from 204, 244 to 173, 141. The first run had 9 s of steal | 200, 264 | 3,869, 4,327 |
| 3 | Backups replace voters after 38 ms instead of 60 | 227, 172 | 3,983, 2,904 |
| 3 | 53% of stake deals instead of 58%, which is within the noise | 173, 177 | 3,576, 3,669 |
| 3 | Blocks are 35 ms further apart from 0.4 s after the freeze | 179, 172 | 2,524, 2,144 |

The cached lines were not measured alone. By counting field multiplications, they save 8% of a certificate check.

## Causes

- **Nearly empty blocks.** In a trace, about one block in ten had a few dozen transfers instead of 200. The leader spends a round
  sending, and proposed before its verifier had answered. Those transfers waited one more round.
- **Niceness does not isolate.** Rounds grew by half in a handoff while their own CPU use fell. `SCHED_IDLE` had been rejected
  twice ([one-machine-latency.md](one-machine-latency.md)). It moves the cost to the gate, most of all when the host withholds
  CPU time. We chose the p99. Under `overload_batches`, the gate was 2,992 ms with it and 2,966 without.
- **Seed 7313's gate of 10 s is correct.** The ten killed validators held 31.5% of the outgoing stake, but 42.3% of the incoming
  stake after that epoch's stake changes. No quorum of the new set existed until they returned. The harness now reports both.

Wrong guesses: `mimalloc` saved no CPU time, although `malloc` is high in the profile. Confining the DKG to some cores gained
no more than `SCHED_IDLE`, for a much longer gate.

## The protocol's steps on one machine

One run each, in group 3, without its last three changes. Shared cores already turn off pipelining and aggregators, so those were
added. Placement has nothing to choose in one locality.

| Variant | p50 | Handoff p99 | Longest gap | Gate |
| --- | --- | --- | --- | --- |
| Unchanged | 69 | 164 | 63 | 1,795 |
| With pipelining: no wait for the commit | 71 | 227 | 109 | 1,711 |
| With aggregators | 144 | 287 | 104 | 2,506 |
| Without the tail | 68 | 175 | 151 | 1,537 |

## Constant-time dealing

`blst` alone cannot meet 25 ms: the 270 products with encryption keys take about that long by themselves. The objection to the vector
code was that its constant time had never been measured. So a test now single-steps the compiled code, and requires the same
instruction and memory addresses for different secrets. Valgrind was no option, since it does not run AVX-512. The table selection
uses full-width masks, so that the compiler cannot make masked loads of it, and the test refuses any. It runs in the test profile,
not on the release binary. Without AVX-512, a table for `h` took a dealing from 57 to 41 ms on Zen 3.

## What stops each target

`docs/performance.md` has the final runs.

| Target | Limit |
| --- | --- |
| Handoff p99 with AVX-512 | A transfer can wait a whole interval of 50 ms and then for a commit, so the steady p99 is 78 to 87 ms. On the quietest run the handoff added 8 ms to that, and 0.6 times 0.3.0 is 69 ms. A shorter interval was not tried, and costs CPU time |
| Handoff p99 on Zen 3 | The steady p99 is 110 to 120 ms without steal, and the short runs reached 141 to 179. The final runs had 8 to 136 s of steal, and steady p99s of 160 to 380 |
| A paused leader | Its voters wait 300 ms, which is three times the usual margin, and the p99 is 560 to 710 ms. It was among the ten paused validators in three of five final runs, and in none of 0.3.0's |
| Gate on Zen 3 | With 28% of stake faulty, about 100 dealings and 140 verifications take 13 CPU seconds by calculation, and the rounds leave about 6 cores. Dealing before the freeze would remove half, and is not built |
| CPU time | Each block takes 240 pairing checks, where 0.3.0's takes 160. Savings became more blocks until the interval of 50 ms was reached. A longer interval would meet this target and raise both latencies |
