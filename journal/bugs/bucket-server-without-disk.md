# Open: a node prunes into a bucket whose server lacks its disk

A model tester restarted MinIO before its disk was mounted, and created the bucket again as the manual says. A node with that one store and `archives = []` pruned 65,536 entries into it, which the disk's return hid.

**Cause.** A changed identity makes a directory [provisional](../decisions/what-counts-as-a-copy.md), but `identify_store` keeps no record of a bucket's identity.

**Next.** Record it by the bucket's name, and apply the same marker. That has not been tried.

**Test.** `known_bugs/stores/bucket_server_without_disk_hides_entries.py` is an expected failure.
