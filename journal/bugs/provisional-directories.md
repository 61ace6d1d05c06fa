# Nodes pruned into stores whose disks were absent

Model testers attacked [the first rule for a directory with a new identity](../decisions/what-counts-as-a-copy.md), and showed each fault on real processes.

| Effect | Cause | Test in `crates/store/tests/store/copies.rs` |
| --- | --- | --- |
| A node that had never used a store pruned into an unmounted mount point, and the mount hid the entries | A first identity was established without evidence | `a_single_store_counts_only_after_its_confirmation` |
| A node pruned into a bucket that was created again while its server lacked its disk | A bucket was never provisional | `a_bucket_that_is_created_again_does_not_count_alone` |
| `wait --disk-removable` succeeded although the only other copy was a file server's bare export | A store on the data disk supported the provisional one | `a_store_on_the_data_disk_supports_no_provisional_store` |
| A node with a full disk never pruned into a replacement directory, and could not start. Release 0.6.0 could | The marker, whose deletion established the store, did not fit. The log omitted the reason | `a_confirmed_replacement_counts_although_no_record_fits_on_the_disk` |

**Fix.** Every store is provisional until the operator creates [`confirmed` in it](../decisions/what-counts-as-a-copy.md#the-confirmation-is-in-the-store), and only independent copies support a provisional one. The warning about suspended pruning names the reason.

**Check.** The four scripts pass on processes. The first is unchanged. The others needed the operator's new step, which the last one takes from the node's log.
