# An old copy of a store counted as the store

**Found** by reading the code. On processes, a MinIO server restarted without its disk, on a copy of its bucket below the mount point. The node pruned a subtree into that copy, and the disk's return hid it.

**Cause.** The copy has the store's `identity`, and the node's mount or endpoint is unchanged.

**Fix.** Each node increments [a counter in the store](../decisions/what-counts-as-a-copy.md#old-copies), and treats a store without its last two values as down.

**Tests.** `an_old_copy_of_a_store_receives_no_subtree_until_its_identity_is_deleted` and `an_old_copy_is_recognized_at_the_first_start_after_release_0_6` in `crates/store/tests/store/copies.rs`.
