# A report never outbid a transaction that the provider did not count

**Symptom.** A model tester suspected it from the code. If a provider's pending nonce omitted a transaction of an earlier process, the relayer offered its
report at market fees in every step, and the provider refused it as underpriced. The contract did not halt while that transaction was stuck.

**Cause.** After that refusal the sender recorded no attempt, and relied on the next step's pending nonce to reveal the transaction.

**Fix.** The refusal itself records a pending update with unknown fees, so the next step replaces it.

**Test.** "a report replaces a transaction that the pending nonce omits" in `contracts/test/relayer-fees.e2e.ts`.
