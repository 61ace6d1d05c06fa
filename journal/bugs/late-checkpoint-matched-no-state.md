# A late checkpoint matched no retained state

**Found by** a model that read the code. The simulator then reproduced it.

**Symptom.** If a signature took more than four checkpoint intervals, no node wrote or offered a new snapshot, so the journals grew without limit. That takes round trips of
about 400 ms with a `checkpoint_interval_ms` of 100. A node whose execution lagged by more than four intervals published no checkpoint.

**Cause.** The archive and the catch-up server each kept the newest four states and the newest four signed checkpoints. At a steady distance above four, no pair was ever held together.

**Fix.** A full queue keeps its oldest element until the other side has reached that height, and drops the second oldest instead. The number of retained states is unchanged.

**Tests.** `snapshots_are_written_although_a_signature_takes_six_checkpoint_intervals` and `a_node_that_is_six_checkpoint_intervals_behind_publishes_checkpoints` in
`crates/simulator/tests/scenarios/catch_up.rs`, and the test in `crates/sync/src/retention.rs`.
