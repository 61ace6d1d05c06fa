# Two forks that have each passed a handoff do not detect their conflict

**Symptom.** The model that worked on [a related bug](snapshot-of-another-fork.md) found this remaining case. Nodes of two forks that have
each passed their own handoff refuse each other's snapshots, but record no conflict and do not stop.

**Cause.** The only proof is signed by a key that both have retired.

**State.** The bug is open.

**Test.** `forks_that_have_each_passed_a_handoff_detect_their_conflict` in `crates/sync/tests/sync/catch_up.rs` asserts the right behavior,
and is marked `should_panic`. It first checks that a fork without a handoff is detected.
