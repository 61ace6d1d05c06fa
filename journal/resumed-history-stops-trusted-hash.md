# A lost history that resumes stops the clients of the new trusted hash

**Symptom.** A model tester found this after [the fix for lost handoffs](lost-handoff-without-evidence.md), which causes it. After a recovery, the old hosts returned and
handed off. A light client from the new trusted hash that listed one of them exited with 7 and kept the evidence.

**Cause.** Any fork that was signed after the trusted statement counts as a later recovery.

**Failed attempts.** Requiring the trusted history to advance, or to have a later checkpoint, still stopped the client while the recovered chain was stopped.

Commit `5430333` skipped such a fork while any provider served the trusted history. Another model tester then listed one cut-off observer: the client ignored a real
loss that two providers proved, and TypeScript verified a lost receipt. A wrong answer is worse than a stop, so that commit was undone.

**State.** The bug is open. The client's operator must unlist the old hosts and start from the trusted hash again. Exempting only states from a trusted hash was not tried, and would
still hide a loss from those.

**Test.** `a_fork_before_the_trusted_hash_is_no_conflict_while_the_trusted_history_is_served` in `crates/client/tests/light_client.rs` is marked `should_panic`.
