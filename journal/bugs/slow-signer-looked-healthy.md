# A signer with a slow disk raised no alert

A model tester found this. With 4 s for each sync the signer signed nothing, but its node was ready in about 40% of the samples, and
`HandoffSignerDown` never fired.

**Cause.** After each reconnection, the answer to a heartbeat, which needs no sync, cleared the fault.

**Fix.** The fault of a vote that timed out lasts until the next signature, or for 30 s.

**Test.** `only_a_signature_ends_the_fault_of_a_vote_that_timed_out` shows it.
