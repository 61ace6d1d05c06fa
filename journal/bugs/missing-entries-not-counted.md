# A ready node reported no missing entries although it lacked the log

**Symptom.** A model tester replaced one disk after another, and continued whenever the node was ready with a `missing_entry_count` of 0. For 0.8 s after a
snapshot that was false, and up to 1,864 acknowledged entries ended on no node. A model that read the code also saw that the old entries which a pruning
node [defers](pruning-joiner-fetched-whole-log.md) did not count.

**Cause.** Backfill listed the gaps once a second while it was idle, and counted only those that it would request.

**Fix.** A finished download makes a pass due, which counts the entries up to the snapshot's log size and scans its epochs' blobs. That status is published before the replica
gets the snapshot. Deferred entries count too, and a start publishes its gaps before the API serves.

**Tests.** `the_history_before_a_snapshot_counts_as_missing_before_its_installation` and
`a_new_node_fetches_only_its_retained_entries_until_a_quorum_reports_its_horizons` in `handoff-sync`.
