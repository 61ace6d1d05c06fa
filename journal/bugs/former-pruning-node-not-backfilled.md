# A node that stopped pruning did not backfill

Two model testers removed `retained_log_entries` from a node. It kept answering `pruned`, and reported no missing entry.

The stored pruning floor applied whatever the configuration was. A start without `retained_log_entries` now clears it, so the pruned positions become a
gap. The node backfills that gap, or warns that it is permanent. Removing the key therefore needs the disk space for the whole log.

`a_node_that_stops_pruning_backfills_its_log` shows it.
