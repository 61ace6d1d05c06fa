# Stores on one disk, in memory, or in one bucket counted as two copies

**Found by** model testers, with three btrfs subvolumes, with an overlay and a ramfs, and with two prefixes of one bucket at `127.0.0.1` and `localhost`. The manual had two partitions and two buckets of one server as a caveat.

**Symptom.** No store had an `uncounted_reason`, and nodes pruned entries whose every copy one failure would lose.

**Cause.** A directory was identified by `st_dev`, memory by the magic number of tmpfs, and a bucket by the text of its endpoint and its name.

**Fix.** A directory is traced to its disks, pool or server. Buckets at one endpoint are one copy, and so are two prefixes under one bucket name until a request shows that the buckets differ ([decision](../decisions/what-counts-as-a-copy.md#disks-and-servers)). The caveat is fixed for what the kernel or the endpoint shows, and unavoidable for hardware that an interface hides.

Two further instances came from reading. An archive omitted its own directory store from a confirmation until it had read that `identity`, so it now confirms nothing before that request has ended. With `archives = []`, `wait --disk-removable` relied on a store on the very disk, and on one that had been emptied since its verification.

**Tests.** `only_mounts_without_a_common_disk_pool_or_server_are_independent`, `two_buckets_of_one_server_are_one_copy`, `buckets_of_one_name_are_two_copies_only_once_one_lacks_the_identity_of_the_other`, `an_archive_confirms_nothing_before_it_has_identified_its_directory_store`, `a_leavers_disk_is_removable_only_while_a_store_on_another_disk_has_its_entries`.

**Cost.** Pruning is suspended for configurations that relied on such stores.
