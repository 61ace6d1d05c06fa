# The status had an outdated count of pending transactions

**Symptom.** A model saw `pending_transfers_leave_a_paused_node_and_commit_once` in `crates/cli/tests/api/heartbeats.rs` fail once with a keep-alive timeout. Beside 24 busy
processes on one core, it failed in three of four runs.

**Cause.** A current replica reports its status only after a commit, and that report copied the count of pending transactions. On the test's stopped chain, `/v1/status` therefore showed
the transfers only after 3.5 s, when the node became stale, although they were pending after 0.1 s. The test waits for that count before it resumes the chain. Every transfer then needed
a retry, and the client closes the paused node's connection after 6 s.

**Fix.** The status and the metric read the mempool's counter when they are requested.

**Tests.** `the_status_counts_a_pending_transfer_without_a_further_commit` failed before the fix. The first test is unchanged. Beside those 24 processes it passed eight of eight runs,
in which the sampled transfers committed within 2.6 s. It still needs a host that admits 1,000 transfers in 3.5 s.

**Failed attempt.** A replacement of the test accepted `stale`, and failed attempts that followed the failover. A model's review found it less strict, since a client that waits for the
paused attempt would pass, so it was undone.
