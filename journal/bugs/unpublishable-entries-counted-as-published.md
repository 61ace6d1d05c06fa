# `unpublished_entry_count` omitted what the node could not publish

**Found by** a model tester, with the documented migration from an archive to two buckets.

**Symptom.** One flipped bit left the archive without 64 entries. The count was 0, the operator removed the archive, and the other 65,472 entries of that subtree were lost.

**Cause.** The count was the publisher's queue, which has only subtrees that the node holds whole. It also omitted a subtree during its backfill, withheld entries, everything for a `read_only` store, an existing object of the right length with other bytes, and what the node had pruned before a bucket was replaced. The last was a known limit: no field showed when a new bucket was complete.

**Fix.** An entry counts until the node has written its subtree or has found it in the store ([decision](../decisions/what-counts-as-a-copy.md)). The entries in the node's other stores count too, so that limit is fixed on each node that has published them.

**Tests.** `entries_that_the_node_cannot_publish_count_until_another_node_has_published_them`, `an_altered_object_of_the_right_length_is_not_published`, `the_count_of_a_replaced_bucket_covers_what_the_node_has_pruned`.

**Cost.** An archive reads back what it publishes. An archive with a permanent gap inside a subtree never reaches 0, and must be kept: no object holds a part of a subtree.
