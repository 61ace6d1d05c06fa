# An intact quorum waits 30 s after a restart

**Symptom.** A model tester found this at `6d5550b`. If the quorum needs a restarted validator and less than 90% of the stake runs, the
chain stays stopped for 30 s.

**Cause.** `QUORUM_RESUME_DELAY` gives absent validators time to show that a safety record is old.

**State.** No fix is possible without a loss of safety. The restarted quorum has the same files and messages as one that was restored from machine
snapshots while the absent validator holds the later history. Any wait that passes the tests below forks that run if the validator returns between the end of
the wait and 30 s. The same holds for one restored validator beside a Byzantine one, which the model's `resume_below_lock_forks` shows.
`no_validator_resumes_before_a_validator_that_is_absent_for_25_s_reveals_a_rollback` in `rollback_evidence.rs` guards the wait.

**Test.** `an_intact_quorum_resumes_within_seconds_of_its_restart` and
`an_intact_validator_that_the_quorum_needs_resumes_within_seconds_of_its_restart` in `crates/simulator/tests/scenarios/restart.rs` assert
the right behavior, and are marked `should_panic`.

## Closed after 0.5.0

"No fix is possible" assumed that the node has only its files. With a [witness](../decisions/witnesses.md) it skips the wait, and both tests pass.
