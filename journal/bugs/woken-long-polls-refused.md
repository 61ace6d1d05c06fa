# A busy node refused long polls that a commit has woken

**Symptom.** A model saw `long_polls_past_the_limit_are_refused_and_the_others_are_answered` in `crates/cli/tests/api/requests.rs` fail once on a loaded host.
Beside 12 busy processes on one core, it failed in three of three runs.

**Cause.** One commit wakes up to 1,024 polls of the log. They queue for three blocking threads, and the last ones exceed the documented limit of 1 s for a turn.

**Failed attempt.** A poll could wait for its turn until its `wait_ms` had elapsed. The test then passed under that load. But a model tester showed that 1,000 readers
of the log kept the shared queue above 1 s, so 88 to 100% of the receipts and 42 to 82% of the batches got 429. That is worse, so the change was undone.

**Second failed attempt.** Six woken polls at a time entered the shared queue. Another model tester showed that 900 polls then took up to 26 s beside 256 readers of the log, instead of 0.6 s.

**Fix.** Woken polls of the log, of an account and of the handoffs queue for three blocking threads of their own, and keep one until their page is encoded. They wait as long polls,
within that limit of 1,024 and their `wait_ms`. A request whose first item already exists uses the shared queue. In that tester's script, the slowest poll took 0.4 s.

**Cost.** The API can keep seven blocking threads busy instead of four.

**Tests.** Beside 24 busy processes on one core, that test failed in two of two runs before the fix, and passed in two of two after it.
`woken_long_polls_do_not_queue_behind_readers_of_the_log` fails with the second attempt.
