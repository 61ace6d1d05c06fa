# A joiner signed `Ready` before its record covered its key

**Found by** a model that read the code. The simulator then reproduced it.

**Symptom.** A joiner with a new data directory and a slow journal lost power at the switch. The next quorum needed it, and the chain stopped until `handoff recover`.

**Cause.** The commit of its nonce made the replica ready at once. The record that covers its key was not durable yet, so the restart needed another nonce, which
could not commit without the joiner.

**Fix.** A replica is ready only once the journal has synced that record.

**Cost.** After a nonce that covers a new key, `Ready` waits for one sync and the next commit or tick.

**Test.** `a_joiner_with_a_slow_journal_resumes_after_a_power_loss_at_the_switch` in `crates/simulator/tests/scenarios/restart.rs`.
