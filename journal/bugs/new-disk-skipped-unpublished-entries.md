# With `archives = []`, a new disk skipped entries that no store had

**Found by** a model tester, who replaced the disks of four validators one at a time while both stores were down.

**Symptom.** Each node reported no missing entry, and in the end 65,536 acknowledged entries were on no disk and in no store.

**Cause.** Beside a list of archives, stores need to confirm only from the node's first file, because the archives confirm the gap before it. With an empty list nobody did, and the start of the stores' range counted as confirmed.

**Fix.** With an empty list, the stores confirm from the first obtainable position. Only an incomplete subtree there is exempt.

**Test.** `without_archives_a_new_node_skips_only_the_entries_that_its_stores_confirm`.

**Cost.** Such a node verifies the old log in its stores, or backfills and publishes it, unless the validators have pruned it.
