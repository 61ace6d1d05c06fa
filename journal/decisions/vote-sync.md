# A vote's sync overwrites zeros

## Problem

A validator syncs its journal twice for each block, 80 times a second, and a vote waits for each sync. The journal appended, so each
`fdatasync` also committed ext4's own journal. While the ten largest validators are paused, the votes of the hosts with slow disks decide
the p99. [storage.md](storage.md) had found little gain in overwrites, but on ext4 without a journal and with 150 processes on one disk.

Five reference hosts (two-core VMs, ext4) each made 200 alternating writes of 700 and 17,000 bytes, each with `fdatasync`:

| Write | Median of each host, ms | p99, ms |
| --- | --- | --- |
| Append | 1.6, 2.6, 2.8, 9.5, 14.7 | 6 to 61 |
| Over zeros that had been written and synced | 0.6, 1.0, 0.9, 4.2, 5.2 | 1 to 34 |

## Options

Only the last one was built.

| Option | Against it |
| --- | --- |
| `fallocate` | It gains nothing, since each sync converts an extent |
| Recycle pruned segments | It writes no zeros, but the first one exists only after two snapshots. Readers and `upgrade check` keep pruned files open |
| Zero the next segment on another thread | 16 to 32 MiB compete with the votes at once, and the load may have changed when the segment is used |
| Write zeros with a vote's own sync | That vote pays for the append and the zeros |
| **Write and sync zeros after a vote has left** | A vote that arrives meanwhile waits for the remainder of that sync |

`Journal::prepare_sync` runs after the replica has been told of a sync. If less than 64 KiB of zeros remain, it adds 256 to 512 KiB, which
is after one sync in 45 at 4,000 transfers/s. The size is random, so validators do not pad in the same round. It also starts the next
segment, whose three syncs a vote used to wait for.

Padding stops above a mean of 32 KiB for each sync, which is about 15,000 transfers/s, so a peak writes each byte once. It also stops with less than
32 MiB of free space, and with `shared_cores`: on a shared disk, the bytes of all processes decide each sync ([storage.md](storage.md)).

## What had relied on the file's length

The format is unchanged. Zeros are no frame, so 0.5.0 removes them as a torn tail, with a warning. This release removes them silently.
Four nodes with padded journals were killed, started with the upgrade base's program, killed and started with this one. The chain continued each time.

- A copy of a backup onto the open segment was detected by its length. That may now be equal, so each write also reads back the length and the
  checksum of the previous frame.
- `upgrade check` froze a running node's journal by its length. It would have found zeros and then a newer marker, which means corruption. It
  now freezes the offset at which the zeros begin.
- A power loss may keep a later frame of an overwrite and lose an earlier one. A start truncates at the first invalid frame, as before. If it
  kept the rest as padding, a record of the same length would make the stale frame valid again.
- A slow file copy of a *running* node may now hold zeros before a marker, which a start refuses as corruption. The manual already requires a
  stopped node or an atomic snapshot for a backup.

## Result

`examples/vote_sync` uses the real journal, with 40 blocks of 17,000 bytes a second. A latency begins when its sync is due, so it includes
queueing. Each cell has three alternating runs of 400 syncs. The counts are from ext4 with a journal, on a loop device:

| For each sync | Append | Padding |
| --- | --- | --- |
| Commits of ext4's journal | 1.02 | 0.03 to 0.05 |
| Flushes of the device | 2.05 | 1.1 |
| Write requests | 3.1 | 2.2 |
| KB that reach the device | 31 | 24 |
| KB that the process dirties | 13.4 | 23.3 |

So the zeros cost 195 bytes for each transfer at 4,000 transfers/s, which is less than ext4's journal had written. With blocks of 200,000 bytes, the
process dirtied 1.4% more in runs of 3 s, which is the first step.

On five idle four-core EPYC VMs, with runs of 80 syncs, padding halved the median. The p99 was 1.7 to 11.5 ms without it, and 0.9 to 6.0 with it.

| Host | Append, p50 ms | Padding, p50 ms |
| --- | --- | --- |
| 1 | 1.70, 1.66, 1.37 | 0.89, 0.78, 0.74 |
| 2 | 2.21, 2.28, 2.07 | 1.54, 1.11, 1.04 |
| 3 | 1.36, 1.27, 1.52 | 0.69, 0.85, 0.96 |
| 4 | 1.50, 1.38, 1.36 | 0.54, 0.70, 0.78 |
| 5 | 1.53, 1.54, 1.10 | 0.79, 0.55, 0.80 |

The development machine was at load 80 to 120, and its shared disk gave no usable figure:

| ext4 | Append, p50 ms | Padding, p50 | Append, p99 | Padding, p99 |
| --- | --- | --- | --- | --- |
| With a journal, on a loop device in memory | 0.43, 0.43, 0.42 | 0.31, 0.29, 0.32 | 6.8, 8.0, 2.9 | 4.9, 5.6, 6.9 |
| The same on the shared disk, first batch | 577, 55, 114 | 2.8, 7.1, 5.8 | 904, 182, 422 | 22, 39, 22 |
| Second batch, which is not explained | 3.4, 4.1, 3.7 | 15.4, 8.6, 10.7 | 21, 30, 31 | 100, 26, 150 |
| Third batch | 5.1, 6.0, 6.3 | 6.1, 4.7, 4.7 | 27, 53, 28 | 24, 16, 26 |
| Without a journal, on the shared disk | 11.7, 11.4, 18.1 | 9.4, 10.7, 9.4 | 62, 36, 86 | 35, 35, 59 |

The zeros are written one page at a time. Linux caches a longer write as one large folio, and counts all of it as dirty after each later write:
pieces of 4, 64 and 384 KiB gave 44, 167 and 440 to 470 KB for each block. The CPU time was the same within the noise, 130 to 230 µs for each block.
