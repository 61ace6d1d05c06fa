# The memory allocator

A node has 150 MiB and about ten threads, and blocks are allocated on one thread and freed on another. The
question was whether glibc's allocator wastes too much. Each run had 4 validators with churn, 4,000
transfers/s and 100,000 accounts. The variants of a seed ran at the same time, on a machine with a load
average of 140 to 380.

## Preloaded, for nodes and harness alike

Six handoffs, seeds 1 to 4. The cells are the largest node's peak resident size in MiB.

| Allocator | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| glibc | 83 | 84 | 94 | 98 |
| glibc, `MALLOC_ARENA_MAX=2` | 66 | 78 | 75 | 70 |
| glibc, fixed thresholds of 1 MiB for `mmap` and 2 MiB for trimming | | 80 | 85 | 82 |
| jemalloc 5.3.0 | 100 | 84 | 103 | 113 |
| mimalloc 2.0.9 | 88 | 84 | 103 | 101 |

I had expected the other allocators to use less memory. They used as much or more. Node CPU time was within
10% on seeds 1 to 3.

They did have a lower median latency than default glibc on all four seeds, as in 290 and 331 ms against
2,824 ms. I suspected a priority inversion: a background thread that is descheduled while it holds the lock of
the replica's arena.

## Linked into the nodes only

To separate nodes from harness, both variants then ran under one harness binary. Four handoffs, seeds 5 to 7.

| Nodes | Peak MiB | Node CPU seconds | Median latency, ms |
| --- | --- | --- | --- |
| glibc | 95, 78, 75 | 38, 36, 38 | 1063, 485, 350 |
| the `mimalloc` 3.7 crate with `no_thp` | 98, 97, 90 | 39, 36, 37 | 464, 3727, 1910 |

The latency advantage did not repeat, so it came from the harness or from the overloaded machine. These
latencies say nothing about an idle one.

## Decision

The node uses the system allocator, which is the smaller one and no dependency. `MALLOC_ARENA_MAX=2` saves 6
to 28 MiB more. It is not the default, because the commit path would then share its allocator locks with
low-priority threads. Set it in the environment where memory is scarcer than CPU.

These runs had a small state. With a large one, glibc has a cost that they do not show: the state is loaded
in one thread's arena and copied on write into the replica's, so the pages that it frees are not reused.

## One heap for large buffers

Under overload, a node with a peak heap of 164 MB had 276 MiB resident. About twelve arenas each kept their own peak, which was mostly buffers of a block's size. These runs of
`scenarios/http/overload.toml` are from [an otherwise idle machine](../measurements/four-validators.md#method), at 250,000 to 295,000 transfers/s.

| Allocator | Largest node, MiB | The node's CPU time over the harness's |
| --- | --- | --- |
| glibc | 325, 340 | 1.10, 1.05 |
| glibc with three arenas | 264 | 1.00 |
| **One heap for buffers of 128 KiB to 4 MiB, in front of glibc** | 271, 266, 272, 278 | 1.05, 1.03, 1.05, 1.09 |
| The same from 48 KiB | 265, 273 | 1.06, 1.09 |

The shared heap saves about as much as three arenas, and has no lock that a thread of low priority could hold: a buffer is a run of bits in one atomic word. It never returns memory, and holds at most
128 MiB. [It now begins at 16 KiB](cost-of-a-follower.md#one-heap-from-16-kib), and holds 192. When it is full, glibc serves the request. Only the `handoff` program installs it, since a library must not choose its user's allocator.

**The target of 250 MiB is still missed.** The largest parts of the heap's peak were decoded and compressed blocks with 24 MB, the replay window's unspilled ids and its index with 28, the stream and its waiters with 21,
a standby's copies of proposed items with 10, and the erasure library's table with 8. The program takes 19.
