# A lost history that resumes stops the clients of the new trusted hash

**Symptom.** A model tester found this after [the fix for lost handoffs](lost-handoff-without-evidence.md), which causes it. After a recovery, the old hosts returned and
handed off. A light client from the new trusted hash that listed one of them exited with 7 and kept the evidence.

**Cause.** Any fork that was signed after the trusted statement counts as a later recovery.

**Failed attempts.** Requiring the trusted history to advance, or to have a later checkpoint, still stopped the client while the recovered chain was stopped.

Commit `5430333` skipped such a fork while any provider served the trusted history. Another model tester then listed one cut-off observer: the client ignored a real
loss that two providers proved, and TypeScript verified a lost receipt. A wrong answer is worse than a stop, so that commit was undone.

**State in 0.5.0.** The client's operator had to unlist the old hosts and start from the trusted hash again.

**Why no client rule can fix it.** Two histories share a prefix. History X hands off first, a client takes its hash from X, and history Y hands off later.
Either X is the recovered history and Y the resumed one, or X was lost and Y is its recovery. The client must continue in the first case and stop in the second.
No handoff or checkpoint records a recovery, and in both cases the hosts of either history may run, stop or be cut off at any time. So every sequence of responses that
one case can produce, the other can too. The test below and the first assertion of `a_lost_handoff_before_an_upgrade_or_a_trusted_hash_yields_evidence` build the same state
and the same two providers, and require opposite results. That also holds for TypeScript, which meets Y through an invalid proof or a `stale` answer.

Only new input could separate them, such as a count of recoveries in the signed statement. Deployed contracts accept only the present 300 bytes, and have no upgrade path.

**Test.** `a_fork_before_the_trusted_hash_is_no_conflict_while_the_trusted_history_is_served` in `crates/client/tests/light_client/` is marked `should_panic`.

**Fix.** [Generations](../decisions/light-client-generations.md) are that new input, in a field that contracts do not read. The test now gives the trusted history a generation, and passes.
