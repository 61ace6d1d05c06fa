# What every node pays at the peak

## Problem

At 100,000 transfers/s on 170 two-core hosts, the median node took 6 µs for a transfer, and the test network's tunnel 3.3 more, against a floor of 6.4 for both. A leader pays all of that too.
The median node had 191 to 217 MiB, and the target is 250 for the largest.

## Where the time goes

The times are ns for each transfer, from `perf` on the followers of two clusters. The second has the first four changes below, and other changes to the leader and the block interval.
Its hosts were others, on which the two threads that nothing had changed took 4 to 7% longer.

| Thread | Floor | `50230baa` | `45da64af` | What remains |
| --- | --- | --- | --- | --- |
| Verifier | 1,100 | 1,561 | 1,623 | The floor is this code on an undisturbed core |
| Replica | 230 | 1,128 | 1,089 | SHA-256 of the shards and the payload 170, pairings, copies, the relays' encryption |
| Executor | 255 | 882 | 948 | SHA-256 180. The rest is cache misses, at most 50 each |
| Archive | 130 | 758 | **508** | The accounts' keys and the tree's nodes |
| Journal | 50 | 286 | **97** | |
| Snapshots | 20 | 194 | **77** | |
| Network | 100 | 337 | 314 | |
| The tunnel's process | | 1,252 | 1,161 | |

The other floors are those of [the storage's stages](../measurements/execution-pipeline.md) and of [four validators](../measurements/four-validators.md). The median host of `capacity_faults` went from 0.59 cores
for the node and 0.31 for the tunnel to 0.58 and 0.29, and from 1,439 sent packets a second to 1,205. **So the host gained only about 3%**, or 8% against those two threads. No function outside the
signatures has over 2% of it.

## Method

Thirteen validators with a block interval of 70 ms ran on an otherwise idle machine with 32 cores and AVX2, for 30 s at 100,000/s with the accounts of `capacity.toml`. `50230baa` alternated eight times with the same commit
plus the five changes below. No run had a violation or an unacknowledged transfer. That machine keeps the memory that it has once touched, so only its first run pays for new pages.

| | Before | After |
| --- | --- | --- |
| A node's ns for a transfer, on used memory | 8,057 to 9,256, median 8,158 | 7,561 to 8,468, median 8,340 |
| Archive, journal and snapshots in a machine's first run | 1,439, 1,397 | Not run first |
| The same on used memory | 565 to 674 | 543 to 607 |
| Network thread | 321 to 394 | 245 to 278 |
| Bytes on the loopback device for each transfer and node, with HTTP | 187 | 149 |
| The same with uniform accounts at 80,000/s, three runs | 246 | 188 |
| Largest node, MiB | 179 to 193, and 222 | 152 to 166, and 223 |
| Steady p99, ms | 334 to 425, and 764 | 333 to 440, and 926 |
| At 4,000/s, three runs: p50; p99; µs; MiB | 26 to 28; 39 to 41; 93 to 105; 75 to 79 | 27 to 28; 40 to 41; 99 to 103; 73 to 74 |

**On used memory and without a tunnel, the node's total shows no gain.** Each commit had one run with a stall, which gave the last figures. In the old one the host held the cores for 66 s, and the new one is not explained.

## Large appends leave the page cache

The kernel's clearing of new pages took 700 ns. It is really the host's fault on a page that the guest has not used lately, and a peak fills 38 MB of cache a second. Appends of 256 KiB or more are now evicted after
another 128 MiB of them, so the next write reuses their pages.

| Writes of 1 MiB every 15 ms | ns for each byte |
| --- | --- |
| No eviction | 1.21, 1.46 |
| Evicted after 256 MiB | 0.63, 0.59 |
| After 32 MiB | 0.62 |

On the separate hosts, the three writing threads went from 1,238 ns to 682. On used memory the eviction costs the archive about 20 ns. After a peak, a read of its older entries or blocks reaches the disk.
At 4,000/s no append is large enough. The archive evicts for all writers, since that call may wait for other processors.

Not built: `O_DIRECT` needs aligned frames and a cache of its own for recent entries. Evicting the replay window's file would put disk reads into the executor. A base snapshot stays cached, for a quick restart.

## Parity on request

Every node received 12 shards and used 8. From protocol version 7 and 256 KiB on, a parity shard goes only to its relay in each group. A member asks those relays once it has enough shards for the parity to suffice and none has
arrived for a third of the payload's transfer time, which is 29 ms for 720 KB. It asks as many as it lacks, and all of them after as long again. A relay serves each copy of the leader's plan once, so a request amplifies nothing.
The relays of the data shards now rotate over up to three sets of eight, since the same 16 members would otherwise have sent as much as before.

| Option | Against it |
| --- | --- |
| Two parity shards instead of four | It saves half as much, and three failed relays then cost a fetch of the whole block |
| A parity relay sends only if it lacks a data shard itself | It needs no message, but one Byzantine relay could make its whole group fetch every block |
| The wait begins at the fourth shard and is not renewed | Built first. A node on a slow link or without CPU time then asks for more bytes |

It saves a fifth to a quarter of the bytes in the table above, and the erasure decoding. **It costs latency**, most of all beside paused relays. These are ms from a header to its payload, on every third of the 170 hosts.
The second cluster's blocks were larger.

| `capacity_faults` at 100,000/s | p50 | p90 | p99 | Requests for a block |
| --- | --- | --- | --- | --- |
| Steady, before | 33 | 46 | 66 | |
| Steady, after | 37 | 58 | 80 | 0.06 |
| The 2 s in which the ten largest pause, before | 27 | 51 | 75 | |
| The same, after | 33 | 90 | 172 | 0.38 |

A relay could push its shard for a few seconds after a request, which would remove most of that. It is not built.

## One system call for a shard

A write had at most 48 KiB, so most shards took two or three, each with a last packet that was not full. It now has 112 KiB. **No run isolates this change.** With the previous one, the packets on the loopback device fell by 9%,
and by 16% with uniform accounts.

## One heap from 16 KiB

Counters in the allocator showed glibc's arenas at 75 MiB with 20 in use, and the [shared heap](memory-allocator.md#one-heap-for-large-buffers) at 92 with at most 70 in use. The heap had units of 64 KiB in separate segments
of 4 MiB. Its units now have 8 KiB, and a buffer may span the words of its bitmap. The variants ran side by side, three nodes each, at 60,000/s on a busy machine.

| Smallest shared buffer | Largest resident size, MiB, in two runs | At 4,000/s |
| --- | --- | --- |
| 128 KiB, in segments | 185, 193, 193; 187, 189, 196 | 73 |
| 128 KiB | 171, 184, 189 | |
| 32 KiB | 153, 158, 159 | 68 to 69 |
| **16 KiB** | 152, 156, 170; 158, 165, 185 | 67 to 68 |
| The same, with fixed thresholds for `mmap` and trimming | 157, 157, 159 | |
| 8 KiB | 150, 151, 175 | 65 to 67 |

The search takes under 0.1% of the profile. From 8 KiB on, rounding could double a connection's buffers. Buffers below 128 KiB get only half of the heap, because a large state's tables would fill all of it.
On the separate hosts, the median node went from 217 MiB to 180, and under overload from 264 to 200, together with the changes to catch-up. **Returning nodes, leaders and origins still reach 260 to 369 MiB.**

## Prefetching

The executor and the archive each read a block that another thread has written, and each first access waited for memory. With prefetches, nodes of both builds side by side, in a build without link-time optimization,
took 4 to 7% less in the executor and 6 to 16% less in the archive, in four runs. In the release build, the executor's time over the hasher's fell by about 4%, or 30 ns. The archive's gain only offsets the eviction.

## What did not help

Each pair ran at the same time on one core, which made equal builds agree within about 1% on a quiet core. The times are ns for a signature in batches of 7,000, with IFMA.

| Attempt | Without | With |
| --- | --- | --- |
| Aligned stack frames, as with AVX2 | 2,035 | 2,037 |
| Products in assembly, to keep independent ones adjacent | 2,035 | 2,069 |
| Prefetching the next buckets | 1,154; 1,901 on a busy core | 1,131; 2,051 |
| That, and inlined scalar products | 1,947 | 2,013 |

I had taken 1,480 ns for the time on a quiet core, and expected a third of it to be stalls. A core whose sibling is idle takes 1,110, which is what the instruction counts give.

## Not built

- **Buckets by sorting, with windows of 10 or 11 bits.** By calculation it saves 130 ns with hot senders and 400 with uniform ones, and needs a second implementation for small batches.
- **Hashing only the relayed shards** unless the payload's hash fails: 55 ns. **Handing the executor's tree nodes to the archive:** 50 ns.
- **An erasure codec without the library's table** of 8 MiB.
- **`malloc_trim` on a timer.** A page that returns costs up to 6 µs on these hosts.
