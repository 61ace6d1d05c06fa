# A new pruning node skipped entries that no archive had

A model tester stopped the only archive, and replaced four pruning validators' disks one at a time. Each reported a complete backfill, and afterwards no
node had the entries since the archive's stop.

The pruning floor moved over a gap at the start of the log without a confirmation, since no entry was deleted. That also ended the gap's backfill.
A gap now needs the same confirmation, unless it is permanent. Verified checksums are required only for the entries that the node holds, so a
joiner still skips a long log in one round. While an archive is down, a new node backfills what its peers still keep.

`a_new_node_backfills_exactly_the_old_entries_that_its_archive_lacks` in `handoff-sync` failed before the fix.
