# Stores on shared hardware counted as further copies

**Found** by a model tester, on processes: a bindfs mount of the data disk, and a second bucket under another name of one server, had no `uncounted_reason`. Loop devices and unknown file systems followed from the code.

**Cause.** A mount that the node could not trace counted as a disk of its own, and servers were compared by name.

**Fix.** [Such a mount overlaps every disk](../decisions/what-counts-as-a-copy.md#disks-and-servers), and servers are compared by their addresses too. The tester's script passes unchanged.

**Tests.** `a_mount_that_cannot_be_traced_to_a_disk_or_another_machine_is_no_copy` and `two_names_of_one_address_are_one_file_server` in `crates/store/src/domain.rs`, and `two_names_are_one_server_once_they_have_had_a_common_address` in `crates/store/src/bucket/s3.rs`.
