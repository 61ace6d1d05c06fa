# After a recovery with a loss, an absent validator's signer never voted again

A model tester found this. A validator that had not taken part followed the runbook, and six epochs later its signer still refused every epoch.

**Cause.** The signer's record held the handoff that the recovery had dropped. The runbook replaced only the participants' records, and its
advice for the refusal did not touch the record.

**Fix.** Both places in the runbook now replace the record. The signer is unchanged: it cannot tell a recovery from a fork, so following
other handoffs on its node's word would remove the protection that it exists for.

**Test.** The tester's script passes with the new step, and still fails without it.
[The remaining case](signer-with-lost-handoff.md) has a test.
