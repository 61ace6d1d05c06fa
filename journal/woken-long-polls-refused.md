# A busy node refuses long polls that a commit has woken

**Symptom.** A model saw `long_polls_past_the_limit_are_refused_and_the_others_are_answered` in `crates/cli/tests/api/requests.rs` fail once on a loaded host.
Beside 12 busy processes on one core, it failed in three of three runs.

**Cause.** One commit wakes up to 1,024 polls of the log. They queue for three blocking threads, and the last ones exceed the documented limit of 1 s for a turn.

**Failed attempt.** A poll could wait for its turn until its `wait_ms` had elapsed. The test then passed under that load. But a model tester showed that 1,000 readers
of the log kept the shared queue above 1 s, so 88 to 100% of the receipts and 42 to 82% of the batches got 429. That is worse, so the change was undone.

**State.** The retryable 429 is documented behavior, and the test can still fail on a starved host. A separate queue for polls was not tried. It needs a limit on the
pages that wait for their encoding.
