# A busy node refused the long polls that a commit had woken

**Symptom.** A model saw `long_polls_past_the_limit_are_refused_and_the_others_are_answered` in `crates/cli/tests/api/requests.rs` fail once on a loaded host.
Beside 12 busy processes on one core, it failed in three of three runs.

**Cause.** One commit wakes up to 1,024 polls of the log. They queue for three blocking threads, and the last ones exceeded the limit of 1 s for a turn.

**Fix.** A woken long poll may wait for its turn until its `wait_ms` has elapsed. That also applies to the polls of an account's entries and of handoffs, which have no such test.

**Test.** That test is unchanged, and passes under the same load.
