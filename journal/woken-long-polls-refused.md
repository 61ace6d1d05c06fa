# A busy node refused long polls that a commit has woken

**Symptom.** A model saw `long_polls_past_the_limit_are_refused_and_the_others_are_answered` in `crates/cli/tests/api/requests.rs` fail once on a loaded host.
Beside 12 busy processes on one core, it failed in three of three runs.

**Cause.** One commit wakes up to 1,024 polls of the log. They queue for three blocking threads, and the last ones exceed the documented limit of 1 s for a turn.

**Failed attempt.** A poll could wait for its turn until its `wait_ms` had elapsed. The test then passed under that load. But a model tester showed that 1,000 readers
of the log kept the shared queue above 1 s, so 88 to 100% of the receipts and 42 to 82% of the batches got 429. That is worse, so the change was undone.

**Fix.** Woken polls of the log, of an account and of the handoffs take one of six permits, and hold it until their page is encoded. So they add at most six jobs to the shared
queue. The others wait as long polls, within that limit of 1,024 and their `wait_ms`. A request whose first item already exists takes no permit.

**Test.** Beside 24 busy processes on one core, that test failed in two of two runs before the fix, and passed in three of three after it.
