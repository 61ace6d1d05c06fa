# A lost handoff outside the saved history yields no evidence

**Symptom.** The model that worked on [a related bug](light-client-misses-lossy-recovery.md) found this remaining case. If a recovery loses
a handoff that is outside a light client's saved history, the client gets errors but no evidence, and keeps trusting the lost history.

**Cause.** The trusted state has neither that handoff nor the key that signed it.

**State.** The bug is open.

**Test.** `a_lost_handoff_outside_the_saved_history_yields_evidence` in `crates/client/tests/light_client.rs` asserts the right behavior,
and is marked `should_panic`. It first checks that the same provider yields evidence with the history.
