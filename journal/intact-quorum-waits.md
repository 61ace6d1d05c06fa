# An intact quorum waits 30 s after a restart

**Symptom.** A model tester found this at `6d5550b`. If the quorum needs a restarted validator and less than 90% of the stake runs, the
chain stays stopped for 30 s.

**Cause.** `QUORUM_RESUME_DELAY` gives absent validators time to show that a safety record is old. A shorter wait needs a model check.

**State.** The bug is open.

**Test.** `an_intact_quorum_resumes_within_seconds_of_its_restart` and
`an_intact_validator_that_the_quorum_needs_resumes_within_seconds_of_its_restart` in `crates/simulator/tests/scenarios/restart.rs` assert
the right behavior, and are marked `should_panic`.
