# An upgraded node or a file server's client pruned into a directory without its disk

**Found by** a model tester, who reviewed the [rules for copies](../decisions/what-counts-as-a-copy.md).

**Symptom.** With one directory store and `archives = []`, the node pruned 65,536 entries into the bare directory, and the disk's return hid them. That happened at the first start after 0.6.0, and when a file server restarted without its disk.

**Cause.** The node detected an absent disk only by a change of its own mount. An upgraded node has no record of that mount, and a client's mount does not change.

**Fix.** A new identity is [provisional](../decisions/what-counts-as-a-copy.md#provisional-identities), and confirms only what an established store confirms too. The original store is accepted when it returns. The same identity on the file system below the mount point is refused.

**Test.** `a_directory_with_a_new_identity_confirms_nothing_alone`, `an_emptied_directory_counts_beside_an_unchanged_store` and `a_mount_covers_only_another_source_above_its_mount_point`.

**Cost.** If every store of a node is an emptied or added directory, pruning waits until the operator deletes the file that `uncounted_reason` names.
