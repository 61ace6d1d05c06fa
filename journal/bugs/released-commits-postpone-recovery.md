# Withheld commits postpone a restarted validator's recovery

**Symptom.** A model found this in [a review](../measurements/minority-review.md). A Byzantine leader that the quorum needs can postpone a restarted
validator's recovery for as long as it releases withheld commits.

**Cause.** Each commit ended the stall that a resumption from the safety record requires, also one without the nonce.

**Fix.** A node notes its highest certified block when a stall begins. Only a commit above that block, a snapshot or a change of the live epochs ends the stall.

**Test.** `a_leader_that_the_quorum_needs_cannot_postpone_the_recovery_of_a_restarted_validator` in
`crates/simulator/tests/scenarios/stalling_leaders.rs`. Without the fix, ten commits extend the wait from 30 s to over 44 s.
