# One provider's invalid proof raised the alert for all

**Symptom.** A model tester found this. Beside four honest providers that waited for a checkpoint, one of another chain made `verify-entries` exit with 7.

**Cause.** The choice of a call's error ranked an invalid proof above every retryable error. TypeScript also preferred any permanent error.

**Fix.** Both rank an invalid proof below a retryable error and below `pruned`. `link-receipt` likewise exits with 7 only if every node's log contradicts the
receipt.

**Test.** The last two cases in `vectors/provider_cases.json`, and `receipt_commands_leave_a_node_with_false_handoffs_or_another_entry`.
`a_client_does_not_fall_back_to_a_discarded_history` had expected the invalid proof's error beside a stale provider, and now expects `stale` and an unchanged
state.

**Cost.** While one provider is down, invalid proofs from all others give exit code 4 and not 7. A conflict is still reported.
