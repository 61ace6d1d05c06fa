# What limits four validators with three cores each

## Problem

Four local validators committed 207,000 to 235,000 transfers/s in batches, at 9 to 11 µs of a node for each, and 76,000 to 80,000 in single requests. Under overload a node took up to 303 MiB.
The targets are 400,000/s, 7 µs, 110,000/s and 250 MiB.

## Method

`scripts/benchmark-http.sh` ran on 32 virtual AMD EPYC cores (Zen 3, no AVX-512) with no other process. Other guests share the host's cores: the same signature batch took 2.7 to 4.9 µs from one
second to the next, and threads that no change touched varied by up to 25% between runs. Figures marked *Xeon* are from a busy machine with AVX-512 IFMA. They show shares, and no rate.

| Build | `batches`: transfers/s | µs of a node | Bytes written |
| --- | --- | --- | --- |
| `87b86471`, before these changes | 166,416, 169,358, 190,271 | 12.5, 11.9, 10.5 | 386, 387, 388 |
| With the first change below, alternating with it | 236,455, 192,068, 235,713 | 9.1, 11.1, 9.3 | 390, 386, 387 |
| `c0e9615a`, on another such machine. The second run had a profiler, and the third trace logs | 268,042, 281,920, 265,055 | 8.9, 8.0, 8.9 | Not read |

The host took 45 to 56 s of CPU time from each run of the first row and from the slow run of the second, and at most 10 s from the others. So **the first row overstates the gain**: an earlier build had
207,000 to 235,000/s on an undisturbed machine.

## Where the time goes

The times are in ns for each transfer and node, in one run of `batches` at 281,920/s. The floors are calculated for this CPU: 32 ns for a SHA-256 block, 25 ns for an overlapped cache miss, and four vector
instructions in each cycle at 3 GHz.

| Stage | Necessary work | Floor | Measured | What remains |
| --- | --- | --- | --- | --- |
| Signatures, on the verifier's and the HTTP threads | 18,000 vector instructions | 1,500 | 3,700 | They take 2,400 on an undisturbed core. Half is bucket additions, and a third square roots |
| The rest of the HTTP threads | A quarter of the transfers: two copies, a digest | 60 | 550 | Flat |
| Payload | A digest, two look-ups. The leader also encodes, hashes and compresses | 250 | 1,200 | 680 on a follower, nearly all for its own clients' quarter: five hash tables. 1,050 on the standby, and 1,800 on the leader |
| Replica | The hashes of the shards and the payload, decompression | 230 | 790 | Erasure decoding, copies, pairings |
| Executor | Six blocks, three look-ups | 290 | 770 | Cache misses |
| Archive, indexer, journal, keys, snapshots | See [the storage's stages](execution-pipeline.md) | 350 | 720 | |
| Network | 320 bytes encrypted and copied | 100 | 200 | |
| **The node** | | **2,800** | **8,000** | |

The four nodes' cores were idle for 13 to 29% of the time. The leader and the standby had the least idle time, and no single thread used more than 70% of a core. A transfer waited 110 to 140 ms
from its send to its block, mostly for the leader's verifier, and 60 to 80 ms from there to its response. The long tail is the harness's backlog, since it offers more than the capacity.

**So CPU time now limits the rate, and no serial stage does.** Three cores allow 375,000/s at 8 µs. Of those, signatures take 46%, so 400,000/s needs either faster signatures or half of everything else.

## Each change

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| A batch is checked against the state under one lock. Lanes keep a batch's allocation, the items in flight are a ring, and a transfer's fields are encoded together | The payload thread over the executor, three runs each | 2.04, 2.06, 2.07 | 1.76, 1.69, 1.73 |
| The stream reuses its slots in the order of their addresses, and the compressor below | The same | 1.76, 1.69, 1.73 | 1.52, 1.55, 1.55 |
| Matches that follow a transfer's fields, in a standard zstd frame | ns and bytes for each of 10,000 synthetic transfers, the best of 300 on the Xeon | 354; 114.7 | 121; 104.2 |
| | Of 2,500 | 397; 115.2 | 101; 110.5 |
| The verifier merges half of 24 jobs instead of all of 12, its threads split a batch by sender, and the cache of roots has 2^17 slots in sets of four | Transfers/s. These runs also have the previous three rows, so **no run isolates these changes** | 236,455, 235,713 | 268,042, 281,920, 265,055 |
| [One heap for large buffers](../decisions/memory-allocator.md#one-heap-for-large-buffers) | MiB under overload | 325, 340 | 271, 266 |

- **Locks.** Each look-up took two or three read locks. Their atomic operations wait for all earlier stores, so each copy of a transfer into cold memory became a synchronous cache miss.
- **Slots.** The stream reused slots in the order in which they were vacated. Its two subqueues take turns, which shuffled the slots a little in each pass, until every visit missed the cache.
- **The verifier** took all waiting jobs at once, and then had none until the payload thread had prepared the next twelve.

## Single requests

The nodes are the limit, and the harness is not: with 20 cores for it, the nodes' cores were idle for 5% of the time and its own for about half. Three runs committed 87,267, 74,898 and 88,200/s, and a request took
81 to 92 µs of the HTTP threads in the last two. In a run in which only the main thread served them, a request took 49 µs.

About half of those threads' profile was a busy loop. While 1,024 streams waited for their first poll, each connection yielded and tried again. The comment said that those streams were ahead of it in the run queue, but tokio
keeps only 256 tasks there, and rarely reads the queue to which it moves the others. A connection now sleeps until streams have started. With that change and all the others, a request took 53 µs in [the runs below](#all-changes-together). No run isolates it.

## All changes together

Commits `b3072264` (before) and `ae6458a0` (after) alternated on an otherwise idle 32-core virtual machine (AMD EPYC, Zen 3, no AVX-512). Each run had `batches`, `single` with `HARNESS_CORES=20`, and `overload`, with
its own commit's harness and fresh seeds. None had a violation, an unacknowledged transfer or a term timeout.

| Scenario | Measure | Before | After |
| --- | --- | --- | --- |
| All three | The vCPUs' wait for the host, s | 6.4, 53.1, 37.7 | 6.4, 5.5, 0.2 |
| `batches` | Seeds | 24608, 9119, 15785 | 18202, 15227, 21801 |
| | Transfers/s | 221,545, 191,891, 213,808 | 258,558, 286,732, 281,297 |
| | µs of a node for each | 10.2, 11.1, 9.8 | 9.3, 7.8, 8.3 |
| | Bytes written for each | 386, 389, 388 | 377, 378, 378 |
| | Largest node, MiB | 288, 282, 303 | 266, 269, 286 |
| `single` | Seeds | 26699, 15099, 2668 | 15650, 9429, 2276 |
| | Transfers/s | 76,388, 62,674, 70,691 | 108,837, 105,774, 109,174 |
| | µs of a node for each | 31.7, 31.2, 34.7 | 22.4, 22.5, 21.6 |
| | µs of the HTTP threads for each | 85.9, 78.6, 94.4 | 53.5, 53.1, 52.5 |
| | Steady p50, ms | 2,193, 3,959, 3,044 | 516, 830, 148 |
| | Bytes written for each | 390, 390, 384 | 368, 376, 375 |
| | Largest node, MiB | 364, 353, 351 | 308, 359, 287 |
| `overload` | Seeds | 5436, 10144, 19572 | 30935, 19889, 17943 |
| | Transfers/s | 236,903, 235,210, 201,219 | 250,173, 272,488, 315,431 |
| | µs of a node for each | 9.6, 9.6, 11.2 | 10.1, 9.1, 7.7 |
| | Bytes written for each | 381, 386, 383 | 372, 374, 374 |
| | p99 of the time to a refusal, ms | 36, 37, 44 | 55, 46, 30 |
| | Largest node, MiB | 265, 280, 255 | 282, 280, 276 |

- The host delayed the earlier commit's second and third runs, so **the medians overstate the gain**. The first pair waited equally long, and gained 17% in `batches`, 42% in `single` and 6% in `overload`.
- `single` offers 110,000/s, so it cannot show a higher rate. Its latency shows that a backlog still formed.
- **Memory under overload did not fall**, and neither did the time to a refusal.

## What did not help

The signature rows are the best of 150 batches of 1,000, 4,500 and 9,000, in µs for each signature with AVX2. Commit `e8dd07f4` has those three changes with their tests.

| Attempt | Without | With |
| --- | --- | --- |
| Square roots that stay in signed doubles, with 98 arithmetic instructions for a squaring instead of 129 | 2.82, 2.53, 2.38 | 2.75, 2.50, 2.38 |
| Windows of 11 bits instead of 8 in large batches | 2.74, 2.45, 2.40 | The same |
| Prefetching the next addition's buckets | 2.75, 2.52, 2.40 | The same |
| One verifier thread instead of two: transfers/s; µs | 268,042; 8.9 | 274,919; 7.9, and 265,121; 8.1. It is within the noise |
| Huge pages for the heap: transfers/s under overload | 294,839 | 256,406, while the executor was also 9% slower |
| A wait of 4 ms for a larger batch of single signatures | 67,526, 92,765/s | 76,330, 70,128, 79,758 |
| One runtime for each core instead of one that steals work, both with the busy loop: single requests/s | 74,898, 88,200 | 67,526, 92,765 |
| zstd's levels -1 to -7 | 114.7 bytes | 117 to 123 |

I had expected the doubles to gain a quarter of the square roots. They need 53 FMA instructions instead of 30, and the compiler adds 55 moves, so the loop has 156 instructions instead of 170.

## Not built

- **Sending each nonce's `x` coordinate with a block.** A follower would check it with three multiplications, and save a third of a signature for 32 more bytes. It passes one process's result to another.
- **Coefficients of 64 bits.** They would save an eighth of a signature by calculation, and let an invalid batch pass with a probability of 2^-64 instead of 2^-126.
- **Affine bucket additions with shared inversions.** They would save about 15%, but their formulas have exceptions that a sender can reach.
- **A stream of whole batches at the origin.** It could save 0.4 µs among four validators, and nothing among 150.
