# A start reads one catalog for each 1,024 segments

## Problem

A year at 4,000 transfers/s is a million segments in three million files of one directory. A start listed that directory five times, and opened each index three times: 55 s. Each list of gaps,
each look-up by id, each sync and each new segment walked the map of all segments, so a look-up took 21 ms, and backfill lists the gaps 20 times a second.

## Where the summaries come from

Only the chosen option was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| One listing, and a cached summary for each name | Still linear: three million names are about 150 MB of directory blocks, which ext4 reads in hash order. Its index also ends near 10 million names |
| A write-ahead manifest, and no listing | The manifest becomes the truth. A lost tail, or a file restored from a backup, hides a segment, which backfill then overwrites or reports as lost |
| Moving sealed segments to a cold directory | Three renames across directories for every segment, for ever |
| A directory for each fixed range of positions | The simplest, since a path is a pure function. But its size then depends on the entries in a segment, and no test with few entries would exercise it |
| **A new directory after 1,024 segments, each with a catalog** | Chosen. No file moves, except once after an upgrade. The directory stays the truth: a catalog is invalidated by deleting it, which needs no free space, and a shard without one is loaded as before |

A short history has one shard, so it keeps every check of a start, and its tests did not change.

A catalog exists only for a shard without a gap. A file that an operator copies into a gap is therefore found at the next start. Each shard with a permanent gap costs a start about 50 ms.

**What a start no longer knows.** It cannot see a missing file behind a catalog. The same checks now run after the start, 128 segments in each pass of backfill. The one answer that relied on them without reading
the entries is a validator's report to a leaver, so that report is incomplete until they end. Archives verify entries before they confirm them.

## Memory and queries

The `BTreeMap` of segments became blocks of up to 1,024 in vectors, with sets of the open segments and of those after a gap. A segment takes 48 bytes instead of about 100. Loading blocks on demand would make
memory constant, but every look-up of a segment could then fail. At 48 MB beside 30 TB of entries, that was not worth it.

Each block has the range of its expiries. A binary search by timestamp would be shorter, but it would assume that `max_expiry_ms` bounds every stored entry, and a wrong "absent" is the worst answer.

An account's query visits every run. A run of 4 million entries took 16 reads by bisection, and interpolation on the hashed keys takes about four. Runs now merge once more, to 2.1 billion entries, so a year has at most 94
instead of about 500. The cost is a sixth write of each record, and a longer rebuild after damage to a run. Finding a missing run also stepped through a gap 65,536 positions at a time, four times a second.

## Results

`examples/history_age` on a tmpfs, with one entry in each segment, at a load average of 50 to 150 on 32 cores. A million complete segments need 12 GB there, so that run kept only the catalog of three shards in
four. A start reads nothing else of them. The runs with 300,000 had all files.

| | Before | After |
| --- | --- | --- |
| A real node until `/v1/status` answers, 300,000 segments | 21.0, 13.2, 13.5 s; 168 MB | 0.09, 0.10 s; 59 MB |
| Its first start, which moves 900,000 files | | 26.8 s |
| `Storage::open`, a million segments, nine runs | | 0.12 to 0.17 s; 60 MB; 8 descriptors |
| A look-up by id, a million segments: p50, p99 | | 0.02 to 0.03 ms, 0.05 to 0.10 ms |
| The same in 16.8 million real entries, where five minutes of expiries span ten segments | | 0.08 ms, 0.18 ms |
| Gaps, stored and present ranges | | 0.2 µs |
| An account's entries in four runs of 4.2 million | | 0.05 ms |

The catalogs account for all of the gain at a start, and the map for all of that of the queries. An account's query over a year is extrapolated: 94 runs at 12.5 µs are 1.2 ms. Nothing was measured with a cold page cache.

Beside 200 threads that looked up absent ids every millisecond, a read by position went from 0.01 ms to 0.013 ms at the median, and to 1 to 8 ms at the 99th percentile. Those threads compete for cores, so the HTTP server limits them.

## What else grows with age

| What | A year | Cost |
| --- | --- | --- |
| Epoch summaries | 4,380 | In the state. Requests page through them, and a recovery report holds each handoff |
| Blobs | 8,760 files | One listing at a start. They are checked in the background, 16 in each pass |
| Participation records | 4,380 files | One listing at a start |
| Subtree roots | 1.9 million | Scanned in the background, 1,024 in each pass |
| `chown` of the data directory by `recover` as root | 3 million files | It now skips a shard that has the right owner |

## Tests

`tests/storage/shards.rs` cuts the power at each operation of filling shards, of the division, of pruning and of a recovery. With the default shard length set to 1, all other tests of storage and sync passed but two: one parses
paths, and one expects a start to find a truncated file before the background check.
