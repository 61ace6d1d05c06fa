# A false activity report makes a partitioned node serve an ended set

**Symptom.** The model that worked on [a related bug](stale-local-epoch.md) found this remaining case. Byzantine validators that hold a
third of the stake together with a partitioned node can make its `/v1/status/epoch` serve an ended set as current.

**Cause.** During a stop, the route relies on unverified reports that the other validators see no commits.

**State.** The bug is open.

**Test.** `a_false_activity_report_does_not_make_a_partitioned_node_serve_an_ended_set` in `crates/cli/tests/api/failures.rs` asserts the
right behavior, and is marked `should_panic`.
