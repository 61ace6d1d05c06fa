# A failover test depends on two timeouts of the product

**Symptom.** A model saw `pending_transfers_leave_a_paused_node_and_commit_once` in `crates/cli/tests/api/heartbeats.rs` fail once with a keep-alive timeout. Beside 16 to 40 busy
processes on one or two cores, it failed in seven of eight runs.

**Cause.** The test forbids any failed attempt at the paused node, but the client closes that connection after 6 s, and a starved chain
resumes later than that. It also waits until all transfers are pending on the other node, which admits none once the stop has made it stale.

**Failed attempt.** A replacement required only that every transfer was sent to the other node before any attempt at the paused one failed, and accepted `stale` in place of a pending
transfer. It passed twelve of twelve runs beside 16 or 24 busy processes. A model's review found it less strict, since a client that waits for the paused attempt would pass, so it was undone.

**State.** The test can still fail on a starved host. Beside 5 or 12 busy processes on one core, it passed three of three runs.
