# A joiner was reported as retired until the next checkpoint

A model tester set a checkpoint interval of a minute. `wait --retired --disk-removable` succeeded on a node 15 s after its join had committed.

The health checks read the pending set from the last checkpoint's state. The replica's status now carries the pending members at its head, which
costs a copy of 64 bytes for each member in each status.

`a_joiner_stops_being_retired_when_its_join_commits` shows it.
