# Storage: own files, and the vote's sync

## Problem

A vote waits for one `fdatasync`. In the main benchmark 150 processes share one disk, and all of them sync about 20 KB at
the same moment, 33 times a second. Each also appends 0.8 MB/s of history. The history must reach 29 million entries with
flat memory, accept gaps, and prove any entry.

## Why no storage library

This was reasoned, not measured. Both workloads are append-only with dense keys. A B-tree writes several pages for each
commit, and an LSM tree rewrites its data, on a device whose bandwidth turned out to be the limit (below). The simulator
also needs to lose unsynced sectors at any write, deterministically, with no background threads in the storage logic.

## Sync latency at 150 processes

`examples/sync_latency`: every 30 ms each process writes 20.5 KB and syncs. The figure is the time until 2/3 of them have
finished, since that is what a certificate waits for. The machine had 32 virtual cores and one virtio disk with ext4
**without a journal**. Each line is one run of 100 rounds, while builds were running (load 30 to 80), so differences under
about 2 ms are noise. The runs were not repeated on an idle machine.

Without history writes:

| Journal write | p50 ms | p90 | p99 | CPU µs |
| --- | --- | --- | --- | --- |
| Append | 14.5 | 18.1 | 25.9 | 418 |
| Append, then a 9-byte marker | 14.6 | 18.8 | 26.6 | 501 |
| Into `fallocate`d space | 15.4 | 19.0 | 25.3 | 409 |
| Over zeroed blocks (as with a recycled segment) | 12.5 | 17.2 | 31.4 | 473 |
| `O_DIRECT` append | 15.7 | 19.4 | 26.3 | 391 |
| `O_DIRECT` and `O_DSYNC` append | 27.6 | 79.3 | 103.2 | 534 |
| `O_DIRECT` into `fallocate`d space | 13.4 | 16.1 | 20.1 | 407 |
| `O_DIRECT` over zeroed blocks | 11.2 | 12.7 | 17.4 | 479 |
| The same with `O_DSYNC` | 10.6 | 12.0 | 19.2 | 449 |

With 24 KB of history for each process and round. The last four lines are from a later batch.

| Journal | History writeback | p50 ms | p90 | p99 |
| --- | --- | --- | --- | --- |
| Append | One sync after 1.5 s | 15.1 | 101.8 | 191.3 |
| Append | Each 256 KiB, at the same offsets everywhere | 15.9 | 50.5 | 61.1 |
| Append | Each 256 KiB, staggered between processes | 21.5 | 24.5 | 29.2 |
| Append | Each 1 MiB, staggered | 21.4 | 26.8 | 34.8 |
| `O_DIRECT`, zeroed | Each 256 KiB, staggered | 14.1 | 16.8 | 19.0 |
| Append | Each 256 KiB, staggered | 20.7 | 49.3 | 69.6 |
| **Append** | **Staggered, and 15 ms late** | **12.4** | **17.3** | **30.4** |
| `O_DIRECT`, `fallocate`d | Staggered and late | 10.6 | 12.2 | 17.9 |
| `O_DIRECT`, zeroed | Staggered and late | 7.6 | 9.3 | 16.1 |

The device behaves like one queue: 3.6 MB of history in a round added about 7 ms. So *when* the history is written matters
more than how the journal is.

- Wrong guess: pacing is enough. The first version started writeback at each 256 KiB (commit "Store the journal, the log
  history, snapshots and blobs", 0549179). All validators write the same bytes, so all of them reached that offset in the same
  round. Staggering alone took p90 from 50 to 25 ms, and raised the median by 6 ms.
- A commit appends to the history exactly when the next vote syncs. Starting the writeback 15 ms later took the median from
  21 to 12 ms. This relies on rounds of about 30 ms. With other rounds it is no worse than staggering alone.
- Wrong guess: `fallocate` avoids the metadata write. It gained nothing, presumably because each sync still converts an extent.
- Leaving the history in the page cache until a snapshot would look best in a 100 s benchmark, and then stall the disk (first
  line of the table). It was rejected for that reason.
- Segment sizes are random between 16 and 32 MiB, so that validators do not all start a segment in one round.

Once leaders announced commits between rounds, the 15 ms delay became harmful and was removed
([one-machine-latency.md](../measurements/one-machine-latency.md)).

**Chosen:** buffered appends, with staggered writeback. **Headroom left:** `O_DIRECT` over zeroed blocks is 3 to 5 ms
faster per round. The experiment zeroes its file beforehand. A node would have to write those zeros while it runs, which adds
a third stream of 3 MB per round to the device, or recycle segments, of which it has none until its first snapshot. That
variant was not built into the node. On ext4 with a journal, overwriting should gain more than it does here. It does:
see [vote-sync.md](vote-sync.md).

## Torn write or corruption

An invalid last frame is usually taken for a torn write. If it was a synced safety record, truncating it lets the validator
vote twice. Options:

1. Demand a nonce after any torn tail. A power loss of the whole cluster would then stop the chain for good.
2. Record the synced length in the next write. That leaves the last write, the one that matters, without evidence.
3. Append a marker after the sync has returned (chosen). It costs one small write and no second sync (second line of the first
   table). An invalid frame before a marker is corruption. Checksums are salted, or a transfer could contain a marker and turn a
   torn write into a refusal to start.

A test flips a bit in every byte of a journal. Each flip is either reported or leaves the safety record unchanged.

## History

Each segment starts with the Merkle frontier at its first position. A node of the tree is then either in the segment that
completed it or a peak of a later frontier, and one rule serves plain logs, any number of gaps, and pruning. Nodes below level 6
are recomputed from a group of 64 entries, which costs 1 byte per entry instead of 64.

Ids begin with their expiry, so each segment's expiry range prunes a look-up, and a sealed segment needs only a counting sort
of 32-bit keys into 256 buckets. The entry's full id is recomputed to confirm a match.

A corrupt group is overwritten in place by backfill, since the encoding is canonical. Dropping the whole segment would be
simpler, but would discard good entries that this node may be the last to hold.

`examples/history_scale.rs`, 29 million entries, with a warm page cache, on a machine at load 250 (so the tails are mostly
scheduling), built with debug assertions:

| | p50 | p99 |
| --- | --- | --- |
| Append, wall time per entry in blocks of 120 | 0.53 µs (mean 1.0) | 3.9 µs |
| Entry by position | 24 µs | 0.2 ms |
| Entry by id, with expiries spread over 5 minutes | 0.40 ms | 5.8 ms |
| Inclusion proof | 0.28 ms | 8.4 ms |

Opening took 62 ms. The process held 4.7 to 7.0 MB and 9 file descriptors from 7 to 29 million entries. At 2 million entries
the figures were 79 ms, 27 µs, 0.14 ms and 0.20 ms: a look-up by id grows with the number of segments in one expiry window, not
with the log.

The simulator found one bug here. If the last segment was sealed and its last group was corrupt, the next append had no frontier
and stopped the node. The last segment is now always reopened at start.
