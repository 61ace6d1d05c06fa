# `submissions_spread_over_all_nodes` failed on a busy machine

A model found it while repeating the client's tests: 2 of 30 runs failed at a load average of about 100.

**Cause.** The test required an even spread of 40 submissions in its only run. A stall of the test's process delays the mock nodes' heartbeats and responses, and the client may then avoid a node, as it should. With random pauses of
up to 60 ms, it failed in 1 of 240 runs both before and after the client began to prefer the shorter queue.

**Fix.** The test's nodes send no heartbeats, and its only run requires 10 submissions for each node instead of 9. `nodes_with_timely_heartbeats_take_turns` covers the heartbeats on a paused clock. My first fix repeated an
uneven run, which was less strict.
