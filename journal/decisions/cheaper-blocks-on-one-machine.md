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

## Not built

| Idea | Why not |
| --- | --- |
| One write for the tail's 16 proposals | The switch's window was about 100 ms above the steady p99, and no longer decides the worst one |
| A node without a waiting client defers its commit check | By calculation 8% of a node, but it delays every read and stream |
| One transaction id for the payload, verifier and executor threads | Under 1%. Batches through the leader will replace that code |
