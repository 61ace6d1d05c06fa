# A store on an aborted file system counted as a copy

**Found by** a model tester, who copied a store to an ext4 and made it abort before the writeback.

**Symptom.** The node pruned 65,536 entries, and after a remount their object was missing.

**Cause.** The node took `EROFS` from `fsync` for a read-only mount, on which `fsync` succeeds. It also read the object from the page cache. So even a reported `EIO` would not have helped: the kernel reports it once and marks the pages clean, and the next attempt would have passed.

**Fix.** Every error of `fsync` counts. The node syncs the object and discards its cached pages before it reads it, also for `recover report`. The sync now has a timeout, since a hung one suppressed the warning about suspended pruning.

**Test.** `a_directory_is_verified_only_after_a_sync_and_from_its_disk`, which fails each of the two system calls with a seccomp filter.

**Cost.** A verification reads its 12 MB from the disk.
