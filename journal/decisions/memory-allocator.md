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
