# The counter disabled working stores, and missed old copies

**Found** by a model tester, on processes with MinIO, before any release had the counter.

| How it showed | Cause | Fix | Test in `crates/store/tests/store/copies.rs` |
| --- | --- | --- | --- |
| After a power loss of MinIO, or with a truncated counter, the store was "an old copy" until an operator acted | One missing write counted as proof | It takes two, and the node repeats the last one | `a_lost_or_damaged_last_write_of_the_counter_is_repeated` |
| The same, if the newest subtree was missing at the upgrade | The same | It takes two objects, or one without a source for its repair | `a_subtree_that_is_missing_at_the_first_start_after_release_0_6_is_repaired` |
| A copy at a second `url` disabled the original | Both shared one counter | Each `url` has its own | `a_copy_at_another_url_does_not_disable_the_original` |
| At the upgrade, a node pruned into a copy that was 29 epochs old | Only the newest subtree was checked | The newest epoch is checked too | `an_old_copy_is_recognized_at_the_first_start_after_release_0_6` |
| A node pruned into a bare bucket that 0.6.0 had once seen | Every identity with a record of 0.6.0 was established | Only the first at a `url` is | `a_directory_counts_again_after_its_return` |
| A node pruned into an old copy without `identity`, or into the former disk of a moved store | `confirmed` was copied, and a replaced identity stayed valid | A copy loses `confirmed` when it gets its identity, and a replaced identity is an old copy | `an_old_copy_of_a_store_receives_no_subtree_until_its_identity_is_deleted`, `a_store_is_an_old_copy_once_it_is_moved_or_its_replacement_is_confirmed` |

The seventh, a node that is restored from a backup, is open. [The decision](../decisions/what-counts-as-a-copy.md#damage-or-an-old-copy) has the options.

The tester also found two weakened tests. `has_unknown_disk` asked the code under test whether to skip assertions, and now asks the kernel. The check that a directory counts again after its return is back.
