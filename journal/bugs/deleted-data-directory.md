# Validators acknowledged transfers after their data directories were deleted

**Symptom.** A model tester deleted `data/` under four running validators of 0.5.0. All stayed ready, a transfer was acknowledged in three of four runs, and a restart lost it.

**Cause.** A write and an `fdatasync` succeed on an unlinked file. Only a later operation by path failed, and with long epochs the next one was minutes away.

**The same mistake elsewhere.** A remote signer kept signing into a deleted record. An archive confirmed entries to a pruning node by reading them through its open file. A snapshot
let the journal be pruned after the history had been synced to a deleted file. A node could also write snapshots into, and prune, a directory that had replaced its own.

| Option | Result |
| --- | --- |
| `st_nlink == 0` of the open file | Misses a rename, a lazy unmount, a mount on top, and a deletion beside a hard-linked backup |
| inotify | Asynchronous, so a vote can leave first. It also misses a rename of an ancestor |
| Open the file by path for each vote | Would append to a replacement, and loses the error state of the descriptor |
| A check each second | A second of acknowledgements is still lost |
| **After each sync, compare device and inode of the path with those of the descriptor** | Chosen. It is in `File::sync`, so no caller can forget it |

The inode check misses `cp -r backup/. data`, which truncates the same inode. A length check after the sync misses it too, since the node's own write extends the file
again, so the journal checks its length before each write. A truncation in the microsecond between the two leaves a hole before a marker, which a start reports as corruption.

**Checked only each second.** An earlier journal segment: the newest repeats the safety record and the uncommitted blocks, and a start refuses the gap, so nothing is lost silently. The vote counter: it
lags by a second anyway, and its file system may hang, which must not block a vote. A counter that was never writable still only logs an error.

**Cost.** Four `fstat` and two `stat` calls for each vote. A separate program with the journal's sequence of calls and 20.5 kB blocks, on ext4 at a load average of 25 on 32 cores, three runs of 1,000 votes:

| | Median | p99 |
| --- | --- | --- |
| The checks | 12.8 to 13.1 µs | 48 to 60 µs |
| The whole write and sync | 657 to 690 µs | 997 to 1,104 µs |

**Tests.** `crates/cli/tests/api/deleted_files.rs`, `crates/storage/tests/storage/detached_files.rs` and `a_signer_whose_record_is_deleted_or_replaced_releases_no_vote`. The test of an unwritable counter replaced the file
under a running node, which now stops it, so its counter is unwritable from the start.
