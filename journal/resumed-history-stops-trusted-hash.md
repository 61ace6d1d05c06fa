# A lost history that resumed stopped the clients of the new trusted hash

**Symptom.** A model tester found this after [the fix for lost handoffs](lost-handoff-without-evidence.md). After a recovery, the old hosts returned and
handed off. A light client from the new trusted hash that listed one of them exited with 7 and kept the evidence.

**Cause.** Any fork that was signed after the trusted statement counted as a later recovery.

**Fix.** A recovery ends the history that it replaces. So such a fork is a conflict only if no provider serves the trusted history, and the fork is newer than
every trusted checkpoint. The TypeScript client asks its other nodes before it decides.

**Failed attempt.** Requiring the trusted history to advance, or to have a later checkpoint, still stopped the client while the recovered chain was stopped.

**Limits.** A node that still serves a lost history delays the evidence until it is recovered or unlisted. If every provider of the trusted history is down, and
the fork is newer than the client's checkpoint, the client sees exactly what a second recovery shows, and stops. Ignoring that case would let it verify lost
receipts again.

**Test.** `a_fork_before_the_trusted_hash_is_no_conflict_while_the_trusted_history_is_served` in `crates/client/tests/light_client.rs`, and the test of that
name in `clients/typescript/test/failover.test.ts`, failed before the fix.
`a_lost_handoff_before_an_upgrade_yields_evidence_beside_a_node_of_the_lost_history` is an expected failure.
