# A signer with a lost handoff refuses every epoch without naming the remedy

**Symptom.** The model that worked on [a related bug](absent-signer-after-recovery.md) found this remaining case. After a recovery that
loses a handoff, an absent validator's remote signer refuses every epoch until its record is replaced, which only the runbook explains.

**Cause.** The record keeps the lost handoff. The signer cannot tell a recovery from a fork, and its refusal names only two hashes.

**Fix.** Each refusal of a handoff, a set or a start block that contradicts the record now says so, and names the remedy. The node shows it in
`not_ready_reason`. The operator must still replace the record: a signer that followed other handoffs on its node's word would sign for a fork.

**Test.** `a_signer_with_a_lost_handoff_follows_the_recovered_chain_or_names_its_record`.
`a_signer_with_a_lost_handoff_follows_the_recovered_chain` asserts that no such step is needed, and is expected to fail. A recovered chain and a fork by leaked keys both
reach the signer as validly signed handoffs from an earlier epoch, and a plan has no signature. So only an input from the signer's operator can separate them.

A second model checked a narrower rule: follow a longer chain of handoffs if it forks within the trusting period, when retired keys count as secret. It is unsafe without any leak.
The lost history is public and may be the longer one, so a compromised node could lead a participant's signer from the recovered chain back onto it, where other sets and certificates decide its lock.
