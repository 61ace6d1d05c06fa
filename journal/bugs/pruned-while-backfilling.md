# A node with stores responded `pruned` while it backfilled

**Found by** a model tester. For 3 to 4 s after a start on a new disk, an account's first page got the final error `pruned`, and then succeeded.

**Cause.** The query passed the stored subtrees, and stopped at a temporary gap in the incomplete subtree, which no store can have. The store reported only that it had no root for it. The HTTP layer then returned the error of its
first, local read, which described another position.

**Fix.** A stored read of the incomplete subtree fails with the history's error for the entry that it needs. Entries, proofs, look-ups by id and account pages all do so. A temporary gap is thus `history_unavailable`, and a permanent
gap or a pruned entry is `pruned`. Guessing the position in the HTTP layer was rejected: the first absent entry of that subtree need not be the one that the query needs.

**Test.** `a_query_that_passes_the_stored_subtrees_fails_with_the_gap_that_follows_them`. The fix has no cost.
