# `submissions_spread_over_all_nodes` failed on a busy machine

A model found it while repeating the client's tests: 2 of 30 runs failed at a load average of about 100.

**Cause.** The test required an even spread of 40 submissions in its only run. A stall of the test's process delays the mock nodes' heartbeats and responses, and the client may then avoid a node, as it should. With random pauses of
up to 60 ms, it failed in 1 of 240 runs both before and after the client began to prefer the shorter queue.

**Fix.** The test repeats an uneven run with a new client, up to five times. The limit of a run is unchanged.
