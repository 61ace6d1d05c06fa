# The procedure for a full disk deleted entries that no archive had verified

**Symptom.** A model found this by reading the runbook. It told the operator to check the archives' `missing_entry_count`, and then to start once with `archives = []`. That count is also 0
on a node with damage that it has not found yet, with another history, or that prunes. With the archives configured, each start on a full disk exited with `No space left on device`.

**Cause.** Only a running node collected confirmations, and its first write stopped it.

**Fix.** With less than 1 GiB of free space and entries due for deletion, a start first connects and prunes by the usual rule, without the replay or catch-up. It also serves its entries meanwhile,
so that an archive can repair itself. A failed write of `history/floor` no longer stops the node, since the first confirmed entries may not free a whole file.

**Cost.** Such a start loads the state twice. If the archives do not confirm, it is delayed by about six query intervals.

**Limit.** A start overwrites `journal/bounds` and the ends of its open files in place. A copy-on-write file system needs some free space for that.

**Tests.** `a_full_disk_is_pruned_only_after_the_archives_confirm` in `crates/cli/tests/api/retention.rs`, and `pruning_continues_although_the_floor_cannot_be_stored`.
