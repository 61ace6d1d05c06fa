# Snapshots are increments by item, merged at the start

## Problem

Release 0.5.0 rewrote the whole state after 250,000 to 500,000 transfers: 4.8 GB each 94 s with 100 million accounts at 4,000 transfers/s, or 4.4 TB a day at the
mean interval. The target is 100 GB, with a restart of 15 s at 200 million. At 100,000 transfers/s the replay window is the larger part, and a special rule delayed snapshots by a quarter of its length.

## Options

The figures of the first four rows are calculated for 100 million uniformly used accounts at 4,000 transfers/s, where an interval changes 750,000 balances.

| Option | A day | Verdict |
| --- | --- | --- |
| Write the changed chunks | 4.4 TB | Each chunk of 4,096 accounts changes in each interval |
| Write the changed pages of 8 accounts | 260 GB before any compaction | Too much |
| Rewrite everything, but only after the log has grown in proportion | 100 GB with 21 snapshots | A restart would replay up to 17 million transfers, or 33 million at 200 million accounts. At the measured 3 µs that is 100 s |
| Overwrite balances in one file | 2.8 TB in pages of 4 KiB | It also needs its own log for atomicity |
| **Increments by item, and a new base in proportion** | See below | Chosen |

## Decisions

**A base is due at half its size.** Increments cost up to 60 bytes for each uniform transfer, of which 40 are the id in the replay window. A base at half its size makes that 180 bytes at any size of the
state. A third would give 240 bytes, and the whole size 120 bytes with twice as many changes to apply at a start and three times the state on disk.

**The window counts four times.** With only the first rule, a chain at 100,000 transfers/s with few accounts would write its window of 240 MB after each 120 MB of new ids. That is 120 bytes for each
transfer, against about 160 in 0.5.0. Expired ids cost disk but no time at a start, so the increments may grow by four windows more. The special rule is gone.

**A start merges all files by chunk.** Applying 200 increments one after another would visit each chunk 200 times with cold caches. Each file is sorted by chunk, so one pass concatenates a chunk's
differences, and a worker decodes, patches and hashes it once. Only the newest manifest is read. Each increment begins with its last chunk id, so the expired buckets of old increments are never read.

**A growing bucket stores its suffix.** With lifetimes spread over 300 s, up to 300 partial chunks change in each interval. Written whole, they would cost up to 245 bytes for each transfer at 100,000/s, by calculation.

**One file for each increment.** An append-only file would need the journal's markers to tell a torn end from damage. Separate files reuse the atomic creation, and have the extension and the first part of a base,
so whatever reads only the newest checkpoint is unchanged. A base used to be replaced every two minutes, which hid deletions. So the writer now compares the directory with what it has written before each increment.

**The writer keeps the previous state in memory**, and compares pages by pointer. A set of changed indices would need the executor's help and a hook in each application.

## Measurements

`snapshot_scale` runs the snapshot actor from one base until the next is due, with uniform transfers and an expiry of 60 s. The host had a load average of 70 to 130, so the times are upper bounds.

| Accounts | Transfers/s | Base | Increments | Bytes for each transfer | Load |
| --- | --- | --- | --- | --- | --- |
| 100,000 | 100,000 | 247 MB | 71 of 15.5 MB | 50 | 0.45 to 0.49 s |
| 5 million | 100,000 | 483 MB | 64 of 19.1 MB | 70 | 1.1 to 1.8 s |
| 100 million | 4,000 | 4,811 MB | 111 of 15.4 MB | 121, for the 159 of a whole cycle | 5.9 to 6.9 s with 110 increments, and 3.6 to 4.3 s for the base alone |

The last run reached its time limit before the next base was due. Its 42 GB a day are below my estimate of 62, since balances below 2^32 take 6 bytes, and a third of the ids expire before their snapshot.

Those loads extrapolate to about 14 s for 200 million accounts and 256 increments, before the replay. One thread read the base and decoded each change into a vector. Now the workers read the base, and the changes are
copied from their batch. I did not measure that change by itself. With it, a base of 200 million accounts and a few increments loaded in 10.0 s while three other nodes on the machine ran. The load with 256 increments at that size is unmeasured.

**A base delayed the votes on its disk.** When four nodes on one disk wrote bases of 9.6 GB at once, the p99 of 100 ms windows reached 6 to 8 s, and 2.1 s for one node's base. The writer started the writeback of each 256 KiB, but never waited for it.
It now syncs each 8 MiB. In a script that wrote 3 GB beside a small synced append, the longest sync went from 88, 102 and 24 ms to 16, 20 and 14 ms, and the write from 2.0 to 3.7 s. The four nodes were not run again, so that cause is likely but not proven.

A flipped bit in a part that a start skips is not reported, since no state depends on it. The base is not scrubbed while the node runs: it is replaced after at most 256 increments.
