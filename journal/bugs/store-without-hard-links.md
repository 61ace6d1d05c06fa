# A directory without hard links received no object

**Found** by a model tester, with a preloaded library that made `link` fail as on an SMB share.

**Cause.** The library creates an object exclusively by linking a temporary file, so the node never created `identity`.

**Fix.** If the link is refused, the node creates the file with `O_EXCL`. `RENAME_NOREPLACE` would be atomic, but FUSE 2 lacks it. Another node may read `identity` while it is empty, and then takes the store for a replaced one, which is safe.

**Test.** `a_directory_works_without_hard_links` in `crates/store/tests/store/faults.rs`. The tester's script passes too.
