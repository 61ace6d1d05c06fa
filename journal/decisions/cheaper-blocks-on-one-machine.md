# Cheaper blocks on one machine

## Problem

With 150 processes on 32 cores, each release had been slower than the last. The targets are 0.7 times the CPU time of 0.5.0 in `faulty_dealers`, and half of its worst p99.
[An unmerged branch](one-protocol.md#the-second-attempt) had found several gains, but its code was lost.

## Where the time went

A `perf` profile of 12 s of `bae53684`, without faults, on cores with AVX-512. The nodes used 23 cores. Nearly every access misses the caches, since 150 processes share them.

| Thread | Share | Largest parts |
| --- | --- | --- |
| Replica | 33% | Half is BLS: two pairing checks and two signatures for each block |
| Executor | 13% | Copying pages and branches, whose eight reference counts are eight cache misses |
| HTTP | 11% | Heartbeats every 20 ms |
| Network | 9% | Half is the kernel |
| Journal, verifier, payload | 8% each | The payload thread freed what the executor had copied |
| Keys | 5% | State roots and the DKG |

The loop is closed: with a window of one block, a cheaper block only makes the next one start sooner. So **no saving shows in the CPU time until the interval limits the rate of blocks.**
I had expected the first two changes below to save a fifth of it, and they saved nothing by themselves. They shortened the median instead.

## Each change

150 processes ran on 32 cores without AVX-512 that ran nothing else: two epochs of 8 s, with the ten largest killed for 5 s at the first freeze. Each row adds to the one above, unless it says otherwise,
and has three runs, interleaved with the others. The variants were switches in one temporary build. CPU time is that under load, in s, and the other figures are in ms.

| Change | Steady p50 | Worst window's p99 | Longest gap | Gate | CPU time |
| --- | --- | --- | --- | --- | --- |
| `bae53684`. The first run had 72 s of steal | 382, 149, 151 | 970, 401, 428 | 390, 302, 241 | 5,641, 3,057, 3,192 | 675, 566, 575 |
| Changed balances go to a shared log | 152, 138, 140 | 1,097\*, 472, 471 | 733\*, 350, 230 | 4,073, 3,291, 3,163 | 624, 575, 575 |
| Spare voters sign no commit vote | 137, 125, 147 | 415, 917\*, 429 | 282, 630\*, 229 | 3,806, 2,504, 4,468 | 580, 547, 641 |
| Blocks 75 ms apart | 112, 121, 142 | 383, 371, 1,017\* | 204, 199, 773\* | 3,726, 3,150, 2,891 | 591, 574, 558 |
| `SCHED_BATCH` with a slice of 40 ms | 115, 113, 132 | 406, 1,051\*, 440 | 186, 636\*, 189 | 3,149, 2,583, 3,072 | 554, 532, 577 |
| A command shares the next block | 120, 116, 124 | 351, 354, 365 | 132, 139, 104 | 2,502, 2,901, 2,653 | 535, 543, 550 |
| Not kept: `mimalloc` 2.0 | 122, 122, 120 | 324, 332, 444 | 109, 155, 108 | 2,729, 2,560, 2,603 | 547, 554, 549 |
| Blocks 100 ms apart, and fewer pings | 129, 127, 126 | 337, 1,019\*, 1,344\* | 136, 744\*, 1,011\* | 2,207, 2,490, 2,581 | 464, 476, 493 |

\* The run had a takeover or a timeout, as when the leader is among the killed. A standby waited for the announced gap and a margin of 300 ms although the connection had closed.
That alone decided the worst p99, and a standby now takes over from a disconnected leader at once.

- **The log** (`BufferedVector`) took the executors from 55 to 34 s and the payload threads from 34 to 22, and added 8 to the keys threads, in one run each on a busy machine with AVX-512. The writer needs no hook: it notices that another thread has applied a
  prefix of its log, and continues on that result. Layers for each block were rejected on paper, since a look-up would search up to 40 of them. Applying the log on the executor at each checkpoint is simpler, but
  would stall it for about 100 ms a second at 100,000 transfers/s, by calculation. The keys thread now copies the pages, so it inherits the loader's arena ([why](../measurements/large-data.md)).
- **Spare voters** gain nothing while the ten largest are down, since the rest then hold only 73% of the stake. Voters with over 8% of the stake that sign the prepare vote and withhold the commit vote add one interval to each block.
- **The slice** was on all threads in those runs. It is now only on the replica's, since a nice thread with a long slice would hold a core against the commit path.
- **The interval** is 2/3 ms for each validator. It costs the median almost nothing on these cores, where a commit took most of 100 ms anyway. With AVX-512 and an idle machine it costs about 25 ms, by calculation.
- **`mimalloc`** was a wrong guess for the third time. I suspected that an idle-priority thread is preempted while it holds the arena lock of a commit-path thread. If that happens, these runs do not show it.

## A backlog on 20 cores

**Cause.** Late commits stretch the interval by up to `max_slowdown`, but a block was limited to 24 MiB divided by the number of validators at any interval. With 150 validators that is about 1,000 transfers.
`2d1cc5c7` raised `max_slowdown` on shared cores from 2 to 4, so at 400 ms the chain carried at most 2,500 of the offered 4,000 transfers/s. Raising it without measuring it was my mistake.
With `eb2d2541` on 20 cores, commit gaps stayed under 470 ms, no term timed out, and the nodes used about 17.5 cores while the backlog grew.

**Fix.** The limit holds for each block interval since the previous block, up to `max_slowdown` intervals. It allows about 10,000 transfers/s at every slowdown, and at most about 4,000 in a block.
A payload that is built early for a backlog counts the time until its block is overdue, so it can have that size before any slowdown.
`max_inline_bytes` rose from 32 to 128 MiB, since blocks above 218 KiB would otherwise have gone as shards. The two changes were not measured separately.

`handoff-bench run scenarios/faulty_dealers.toml` ran with seeds 3311, 3312 and 3313, and under `taskset -c 0-19` for 20 cores. The fix ran later than the others, on another machine with 32 AMD EPYC cores that ran nothing else.

| Cores | Version | Worst window's p99, ms | CPU time, s |
| --- | --- | --- | --- |
| 20 | 0.5.0 | 6,129, 3,869, 8,644 | |
| 20 | `eb2d2541` | 3,109, 25,117, 16,928 | |
| 20 | The fix | 1,321, 1,375, 1,076 | 1,400, 1,339, 1,337 |
| 32 | 0.5.0 | 869, 1,275, 1,431 | 2,159, 2,131, 2,058 |
| 32 | `eb2d2541` | 585, 440, 446 | 1,693, 1,755, 1,748 |
| 32 | The fix, seed 3311 only | 742 | 1,698 |

The target on 20 cores is 3,776 ms. With the fix, the steady p50 there was 523, 381 and 348 ms, the longest gap 516, 934 and 592 ms, and the longest gate 6.4, 5.4 and 5.1 s. No term timed out, and every transfer was acknowledged.
The two runs with seed 3311 together waited 38 s for the host's cores, and the others under 1 s, so the one figure on 32 cores neither shows nor excludes a higher p99. The CPU time there is still about 0.8 times that of 0.5.0, against a target of 0.7.

One run on 20 cores had 8,000 transfers/s, one handoff and no fault. Its worst p99 was 1,788 ms and its gate 5.6 s, so the DKG still finishes at twice the load. A load above the machine's capacity was not measured.

**Left unchanged.** `BlockSizer` credits at most 150 ms between blocks, but by calculation allows 1.3 MB until a commit takes 630 ms, and beyond that it protects against overload. The pacer's slowdown now costs no throughput, and saves CPU time.
The fixed limit may also explain [the backlogs of 0.5.0](../measurements/main-job-with-generations.md), which was not tested.

## Not built

| Idea | Why not |
| --- | --- |
| One write for the tail's 16 proposals | The switch's window was about 100 ms above the steady p99, and no longer decides the worst one |
| A node without a waiting client defers its commit check | By calculation 8% of a node, but it delays every read and stream |
| One transaction id for the payload, verifier and executor threads | Under 1%. Batches through the leader will replace that code |

## The result

`faulty_dealers` ran alternately on release 0.5.0 and `79cf726`, with seeds 3321 to 3323, on 32 cores without AVX-512. No run had a timeout, a violation or an unacknowledged transfer.

| | 0.5.0 | `79cf726` | Ratio of the medians | Target |
| --- | --- | --- | --- | --- |
| Worst window's p99, ms | 1,603, 566, 1,743 | 317, 258, 1,155 | 0.20 | 0.5 |
| The nodes' CPU time, s | 2,262, 2,163, 2,149 | 1,800, 1,741, 1,760 | **0.81** | 0.7 |
| Steady p50, ms | 167, 138, 211 | 116, 113, 400 | | |
| Longest gap, ms | 714, 387, 335 | 152, 119, 529 | | |
| Largest node, MiB | 121, 131, 131 | 138, 142, 156 | | |
| Waiting for the host, s. The new program's includes other benchmarks | 5, 3, 309 | 2, 1, 639 | | |

The largest node grew by 11 to 25 MiB, which is not traced. On these cores the replica and verifier threads were half of the CPU time, mostly for signatures, so 0.7 needs a longer interval or a faster pairing without AVX-512.
