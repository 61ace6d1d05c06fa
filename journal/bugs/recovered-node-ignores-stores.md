# A recovered node neither read its gap from the stores nor pruned

**Symptom.** A model tester recovered a chain with two stores, and one backup was older than the others' retention. That node reported a permanent gap, and never pruned again, although both stores held the whole log.

**Cause.** `find_trusted_node` refused the root of every subtree with an unproven entry. So the node could not use the only subtree that could prove those entries.

**Fix.** Such a root counts if it [hashes to a later verified frontier](../decisions/unproven-ranges.md). The frontiers from which a restored subtree starts get the same check, since they may hold
another fork's peaks. A range ends when pruning has removed its entries, unless a subtree root covers some of them.

**Cost.** One Merkle path for each such root, only while a range exists.

**Tests.** `a_proven_root_is_trusted_although_its_subtree_has_unproven_entries` and `pruning_forgets_a_range_only_with_its_entries`.
