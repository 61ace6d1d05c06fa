# One provider could announce a recovery

**Symptom.** A model tester found this. A listed URL led to a staging chain that had rehearsed a recovery. Both light clients returned its `history_replaced`
and `resume_from`, which tell an exchange to reverse valid deposits. In TypeScript, a provider that sent this code on any route also failed every call until the
trust expired.

**Cause.** The code ended the call before any check, because only a node of the discarded history could serve such a cursor. That reasoning assumed that the
error was true.

**Fix.** The code only makes the client update its state. The client then derives the error and its position from the verified handoffs. Everywhere else a
provider's `history_replaced` becomes `stale`, in one conversion for each language.

**Test.** The cases "claims a recovery", "responds to a checkpoint request with history_replaced" and "names another position" in `vectors/provider_cases.json`.
One TypeScript test had asserted that the unproved error is passed on, and now asserts the opposite.

**Cost.** `resume_from` arrives only from the recovered chain's `first_trusted_epoch` on, and needs a state whose trust has not expired.
