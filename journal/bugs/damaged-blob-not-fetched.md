# A damaged blob was not fetched again

A model tester damaged a transcript on a running node. The node answered 503 for that epoch until a restart, and reported no missing blob.

Backfill checked each epoch's blobs once in a process, and a failed read did not tell it. The blob store now remembers which blobs were intact, and
hands backfill each one that a later read misses. That costs the memory for two hashes in each epoch. Damage that nobody reads is still found at the next start.

`a_blob_that_is_damaged_after_its_scan_is_fetched_again` in `handoff-sync` failed before the fix.
