# One invalid signature disabled `verify`

**Symptom.** A model tester found this. With a state without saved handoffs, one provider's invalid checkpoint created `STATE.unanchored`, and `handoff verify`
then refused valid receipts.

**Cause.** Such a state cannot verify a recovered chain's checkpoint either, so any invalid signature counted as a possible recovery. The provider was never
asked for its history.

**Fix.** It counts only if that provider also serves another handoff, or none, for the state's epoch.

**Test.** `a_state_whose_history_no_provider_serves_verifies_no_receipt` had asserted the bug. It now checks both providers.

**Cost.** One request in that case.

**Limits.** A provider can still forge that response, if no other provider serves the history. The state has no older key, so a forged and a recovered chain
look the same to it, and refusing is the safe result. The next successful update ends it.
