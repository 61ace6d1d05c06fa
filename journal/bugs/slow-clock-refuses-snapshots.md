# A validator with a slow clock refused every snapshot

**Found** by a tester. With a clock 15 minutes slow, a validator never returned from a pause of two handoffs.

**Cause.** Catch-up uses the light client's verifier, which refuses a proof that is over 10 minutes ahead of the system clock. Pages of blocks have no such check.

**Fix.** The node verifies such a proof at a time that is late enough for it. That can only make more keys expire. Network time would not do, since a restarted node that is an epoch behind gets no pongs. The tester's script then passed.

**Test.** `a_node_whose_clock_is_slow_installs_a_snapshot_unless_its_key_had_expired_by_then` in `crates/sync`.
