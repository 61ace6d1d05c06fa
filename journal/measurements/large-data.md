# Ten million accounts and a real epoch's log

## Problem

Memory and latency must stay flat up to 29 million transfers, a restart must take 5 s, and a catch-up after five epochs
2 s, or 20 s with 10 million accounts. Only the parts had been measured. `docs/performance.md` has the current results,
which come from [the later runs](#a-quiet-machine-with-the-history-checked).

Four validators ran for 28 minutes and 106 epochs, to a log of 35.7 million, on a 32-core machine that other work kept at
a load average of 30 to 400. The first `drive` offered 45,000 transfers/s and was starved: at 12 million it was 60 s
behind, so everything that it sent had expired. Three drivers with more skewed accounts, whose keys are cached, did the
rest. They were stopped before their history check, so this run shows sizes and times, and not the five promises.

## Memory doubled, but not with the log

| Log, in millions | 0 | 1 | 3 | 6 | 9 | 12 | 18 | 24 | 29 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| MiB of one node | 771 | 1,066 | 1,318 | 1,441 | 1,576 | 1,592 | 1,625 | 1,674 | 1,640 |

The replay window at 45,000/s explains under 200 MiB. The size did not fall during two idle minutes, and a restart with
the whole log gave 801 to 822 MiB. So it was the allocator. The main thread loaded the state into glibc's main arena.
The replica copies each page that a checkpoint shares into its own arena, and the original leaves a hole that only the
main thread could reuse. The limit is a second copy of the state.

Each pair ran at the same time in one network, from a restart.

| Variant | Load | MiB at the start and the end | The control |
| --- | --- | --- | --- |
| `MALLOC_ARENA_MAX=1` | About 30,000/s for 200 s | 974, 1,018 | 995, 1,220 |
| mimalloc 3.7 | 28,000/s for 75 s | 874, 1,157 | 809, 1,106 |
| Loading on the replica's thread | 28,000/s for 90 s | 806, 928 | 808, 1,133 |

I expected mimalloc to fix it, and it did not. One arena would make the commit path share a lock with low-priority
threads (see `../decisions/memory-allocator.md`). So the replica's thread now loads the engine. The remaining 122 MiB match the 1.7
million ids of the replay window.

A catch-up still reaches 1,506 MiB: it decodes on the sync thread while the old state exists. The old state's memory is
now in the replica's arena, so later copies should reuse it. Before the change, such a node went on to 1,846 MiB. That
case was not measured again.

## Restart

| Load average | Seconds to serving, with a log of 29 to 35 million |
| --- | --- |
| About 30 | 3.6, 3.9 |
| About 90, just after 28,000/s | 7.0, 5.6, 4.0, 4.8 |
| 150 to 400 | 6.2, 5.0, 2.8, 2.7 (page cache evicted), 5.2 (mimalloc), 4.2 |

Two more, with 22 million entries and the network overloaded, took 8.5 and 5.0 s. Nearly all of the time is one thread
that loads the snapshot and replays up to 500,000 transfers. The target holds when that thread has a core, and was missed
in 4 of the 12 runs.

The profile is flat: SHA-256 14%, the account index 9%, and about 17% in allocating, copying and freeing pages. Part of
that was waste: the archive held each replayed checkpoint, so the next block copied the pages that it touched. Discarding
it was faster in 6 of 9 alternating pairs on three stopped nodes, and equal in one. The median load went from 3.02 to 2.83 s, and the slowest
from 4.38 to 3.58 s. The table predates this. Hashing on more threads could save at most that 14%, and is not built.

Without a snapshot, reading `balances.csv` and building genesis took 17 and 22 s. It happens once for each disk, and was
left alone.

## Catch-up

With 10 million accounts, loading the old state took 3.2 and 3.8 s, and fetching 2,500 chunks 2.6 and 2.9 s, for 250,000
and 2.1 million missed transfers. On a link of 1 Gbit/s, 490 MB need at least 3.9 s.

`scenarios/catch_up.toml`, with 100,000 accounts:

| Load average | At the end of 4,000/s | At the end of 20,000/s |
| --- | --- | --- |
| 220 | 2.7 s | 3.4 s |
| 68 | 0.8 s | 1.7 s |
| 89 | 1.4 s | 2.0 s |
| 104 | 6.2 s | 1.0 s |

In the last run, the load generator was up to 16 s late and the median latency was 14 s, so the network was starved of
CPU. A node needs a commit before it serves. The time is not quite independent of the load: the snapshot has the replay
window, which at 20,000/s is several times the size of 100,000 balances.

## The replay window

At 4,000/s the largest node had 62 MiB with an expiry of 60 s and 123 MiB with 298 s: 67 bytes for each further id, of
which 40 are the id and its position. With 4 validators both fit 150 MiB. A node that needs more than 89 MiB with the
SDK's expiry does not fit if all clients choose the maximum. Storing half of each id would save a quarter, and would let a
sender search for a collision in 2^40 steps, so `max_expiry_ms` stays the control.

## A quiet machine, with the history checked

The runs above could not separate the node from the machine's other work. The rest of this entry is from a 32-core machine
that ran nothing else, unless it says otherwise. `scenarios/large_data.toml` now has the restarts and catch-ups as faults,
so one command measures them and checks P1 to P5. The harness needed no change: it was at most 3 ms late at the 99th
percentile, and checked 29.5 million entries in 64 s and 4.3 GiB. It had only been starved of CPU.

So were the catch-ups with 100,000 accounts that missed 2 s: release 0.2.0 took 0.43 s twice. With 10 million accounts and
50,000/s it restarted in 3.4 and 3.9 s, at 4,000/s in 3.0 and 3.9 s, and caught up in 8.0 s. That met 5 s with little margin.

### Where a restart spends its time

"The profile is flat" was true by symbol and wrong by phase. Hashing (18%) and the account index (20%) are independent for
each chunk and each shard. They now run on up to 8 temporary threads, which allocate no page of the state, because of the
arenas above. Genesis builds its index the same way, and then looks for duplicates.

Seconds until `started`, three alternating runs each on one stopped node, at a load average of 16 to 80:

| Program | From a snapshot and a journal | From `balances.csv` |
| --- | --- | --- |
| 0.2.0 | 3.2, 3.7, 3.8 | 14.2, 11.3, 10.9 |
| Threads (`2248089`) | | 6.7, 7.2, 7.1 |
| And `const-hex` for parsing (`fa1a904`), which only genesis uses | 2.6, 2.6, 2.6 | 4.2, 4.2, 4.2 |
| And `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | 2.8, 2.6, 2.4 | |

An earlier series gave 3.2, 4.1 and 3.3 s without threads and 3.0, 3.0 and 3.1 s with them. `MALLOC_TOP_PAD_` of 16 MiB,
which saves `mprotect` calls, gave 2.6, 2.8 and 2.7 s there. It is not set, since it makes every arena keep more memory.
I expected huge pages to help the page faults and the replay, and that setting did not; I did not check that it got any.

What remains, on one thread: 0.25 s to scan the journal, 0.95 s to decode the snapshot (three quarters of it in the kernel,
for 800 MB of new pages), and up to 1.6 s of replay, mostly cache misses. The threads take 0.35 s. Decoding on them would
bring the second copy of the state back.

### Results

Seconds to serving, in the order of the scenario's faults.

| Fault | Seed 7101 | Seed 7201 |
| --- | --- | --- |
| Restart at 52,000/s, with 3, 15 and 28 million entries | 2.9, 2.9, 4.4 | 4.0, 2.9, 4.2 |
| Five epochs offline at 52,000/s | 4.6, 5.1 | 7.2, 5.9 |
| Restart at 4,000/s, with 29 million | 2.1, 2.1, 2.2, 2.2, 2.4, 1.7 | 3.0, 2.5, 2.6, 1.9, 1.9 |
| Five epochs offline at 4,000/s | 4.2 | Interrupted, then 3.6 |

The scenario's last kill hit that node during its download. The kill was timed from epoch 4 and the catch-up from epoch 9,
and those epochs were overloaded, which probably brought them together. I did not keep the log that would confirm it. Both
are now timed from epoch 9.

In the first run, the p50 at 52,000/s rose from 140 to between 200 and 750 ms over the last quarter, which looked like a
cost of the log. The second run sampled CPU time: a replica used 58 to 64% of a core throughout, and its last quarter was
its fastest, at 130 to 170 ms. Its first 100 s were at 1.0 to 1.4 s instead, with a handoff p99 of 9.5 s. So the rate is
near the limit, where a backlog drains slowly, whatever the log's size.

Memory rose by 40 to 150 MiB between 4 and 29 million entries, in steps, and was constant over the last 7 million of the
second run. A restart with the whole log gives 816 MiB against 779 with none. I take the steps for high-water marks of
pinned snapshots and backlogs, but did not profile the heap. A catch-up still leaves 1,700 to 1,800 MiB.

With 100,000 accounts, in ms: 405, 400, 407, 363, 409, 374 and 378 at 4,000/s; 761, 754, 513, 575, 442, 673 and 874 at
20,000/s; and 572, 599 and 573 with four times as long an outage at 4,000/s.

A shorter run at `d970260`, with the block interval of 40 ms, repeated the faults of the 0.2.0 run above on a host that
withheld 179 CPU-seconds (4 in that run). It restarted in 3.4 and 3.9 s at 50,000/s and in 2.2 and 2.5 s at 4,000/s, and
caught up in 6.3 s. P1 to P5 held over 4.4 million entries. Its p50 was 82 ms at 4,000/s, and 280 to 950 ms at 50,000/s,
against 100 to 210 ms before. The run cannot separate the host from the changes to the commit path.

## The scenario in its final form

`scenarios/large_data.toml` at `0aa14e9`, seed 7301, on an idle 32-core machine without AVX-512: P1 to P5 held over 29.5
million entries and 110 handoffs, with nothing unacknowledged. The nine restarts took 1.8 to 3.6 s, and the three catch-ups 5.6,
6.4 and 3.5 s. The steady p50 was 201 ms, but the steady p99 3.0 s and the worst handoff's 20.9 s. I did not keep the series, so
I cannot say when. The likely cause is that 52,000 transfers/s is at this machine's limit while a node catches up.
