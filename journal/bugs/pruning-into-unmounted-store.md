# A node pruned into the mount point of an unmounted store

**Found by** a model reviewer, after which the manual only advised a directory below the mount point. A model tester then reproduced it.

**Symptom.** The node wrote a new `identity` into the empty mount point, published, verified and pruned. The next mount hid 65,536 entries.

**Cause.** An empty directory was a new store, whatever had been there. For up to 2 s after an unmount, writes and verifications also counted under the old identity.

**Fix.** The data directory records each directory's identity and mount, and the store is down if both differ ([decision](../decisions/what-counts-as-a-copy.md#an-unmounted-directory)). A write requires `identity`, and a verification or publication counts only if the identity is unchanged after it. A [later fix](pruning-into-directory-with-new-identity.md) covers upgrades and file servers.

**Test.** `an_empty_mount_point_receives_nothing_until_the_operator_declares_it_new`.

**Cost.** An empty replacement disk with another device name needs one file deleted, which the error names.
