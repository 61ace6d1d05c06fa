# Snapshots filled the queue of a stalled journal

A node whose journal is backlogged executes no block, so it falls behind and fetches snapshots. It still installed those, and each installation
appended about four records. The backlog therefore grew past its limit for as long as the stall lasted, by 1.6 KB a second with epochs of 2 s.

`a_stalled_disk_bounds_the_backlog_and_the_replica_reports_that_it_is_stale` allows twice the limit after 19 s, and had passed until an unrelated change
altered its trace. A snapshot now waits for the storage like a block, and the test is unchanged.
