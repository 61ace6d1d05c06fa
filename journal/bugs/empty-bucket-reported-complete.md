# An empty bucket had no unpublished entries

**Found by** a model tester, who reviewed the [rules for copies](../decisions/what-counts-as-a-copy.md).

**Symptom.** After a restart while the other store was down, a recreated bucket had `unpublished_entry_count` 0, which permits deleting the last copy. From reading, an upgraded archive also counted what 0.6.0 had published without reading it.

**Cause.** A store that had failed before its identity was read counted as empty. The publisher's record did not say whether a subtree had been read back.

**Fix.** Such a store may hold every subtree, so the node looks for each in the other stores. An archive counts only the subtrees in its record of verified ones.

**Test.** `the_count_of_a_replaced_bucket_covers_a_store_that_fails_since_the_start` and `a_publication_that_was_never_read_back_is_verified_before_it_counts`.

**Cost.** While a store has been down since the start, the others' counts include subtrees that were given up. An upgraded archive downloads its log once from each store.
