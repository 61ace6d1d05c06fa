# A long gap is restored in parallel

## Problem

Backfill fetched one page every 50 ms: 54,000 entries a second, or 27 days for a year. A shorter interval would not do. By estimate, an entry costs 0.7 µs to decode, hash and write, all on the thread that also serves catch-ups,
and a segment was sealed under the lock that each executed block needs.

## Design

Backfill still finds the first peer, so pruned peers, handoff roots and permanent gaps keep their logic. Once a peer delivers the start of a long gap, a restore takes it over, and it ends as soon as it stalls.

| Step | Where | Lock |
| --- | --- | --- |
| Request ranges, and decode them | The sync thread | None |
| Encode each entry once, for its leaf hash and its frame; verify the page | Three threads | None |
| Write and sync 65,536 entries, the index and its backup under temporary names | Two threads | None |
| Three renames | The same | The writer's |

The simulator and nodes with few cores run the jobs inline, which is deterministic. A pruning node restores nothing below its retention, since archives confirm only 131,072 entries a second and the disk would fill.

## The window

A fixed window is either too small for a long round trip or fills a slow link's queue, in which votes then wait. So it follows the delay, like FAST TCP: each page changes it by `target / latency - 1` of its own length.

| Version | Result |
| --- | --- |
| Pages of 512 KiB, and a window in pages | At 100 Mbit/s and 100 ms, the window stayed at three pages. On a link that the peers share equally, they arrived together and left it idle: the test's bound of 80% failed |
| A window in entries, and at least eight pages in it | 85% or more of every link below |

The first version also synced two directories under the writer's lock. Deferring that to the next sync of the history came with the smaller pages, and both together took the rate from 1.4 to 1.8 or 1.9 million entries
a second. I did not measure them apart, and the load fell from 100 to 70 meanwhile. I expected a thread to verify 2 million entries a second, and it does about half of that: a third thread took the rate on a tmpfs from 2.08 to 2.51 million.
That is the limit of four servers at 125 MB/s each.

## Results

`examples/restore_speed`: four servers and the client are threads, and messages pass through a simulated link, without TLS. The client writes to ext4 on a virtual disk. The load average was 40 to 70 on 32 cores.

| Link | Round trip | Entries | Entries/s | Of the link |
| --- | --- | --- | --- | --- |
| 10 Gbit/s | 1 ms | 14 million | 2.17, 2.18, 2.37 million | |
| 1 Gbit/s | 10 ms | 6 million | 653,000 | 99% |
| 1 Gbit/s | 100 ms | 6 million | 560,000 | 85% |
| 100 Mbit/s | 100 ms | 1 million | 63,600 | 97% |
| 20 Mbit/s | 20 ms | 200,000 | 12,500 | 95% |

The last four rows are single runs with two verifying threads. In the three runs of the first row, the client also synced its journal and appended a block every 30 ms:

| ms | Before: p50; p99 | During the restore |
| --- | --- | --- |
| Journal sync | 1.7 to 1.8; 5.9 to 8.0 | 1.6 to 2.0; 7.6 to 13.8 |
| Append to the history | 0.13 to 0.14; 0.3 | 0.14 to 0.15; 3.1 to 8.1 |

So the medians are unchanged, and the tails grow by a few milliseconds. The append probably waits for the sync that precedes each write of subtree roots, which I did not confirm. The servers' commits were not measured.

Five real validators over loopback, in the test profile and on a tmpfs, restored a deleted history of 830,000 entries in 0.74, 0.75 and 1.5 s at a load average of 130, and in 1.3 to 3.1 s at 235. That is 1.1 million entries a second at best.
The runs are short and their low-priority threads lacked cores, so 2 million a second is not shown over sockets.
