# The relayer compared no checkpoint if epochs were shorter than its steps

**Symptom.** A model tester found this with 5 s epochs and the default poll interval. After a recovery with a loss, the relayer relayed 25 handoffs and never
reported the contract's lost checkpoint.

**Cause.** A step discarded a checkpoint whose epoch the contract did not know. The next step fetched a newer one, whose epoch was unknown again.

**Fix.** The relayer keeps one such checkpoint for each node, and compares it once the contract knows its epoch. One of a lower epoch replaces it, so a false
epoch blocks nothing. Its signature check includes its statement, because a competing relayer may have retired its key. It is never sent as a renewal.

**Cost.** A step that is behind the chain now makes the requests of a comparison too.

**Test.** "a lost checkpoint is reported although the contract's epoch always lags by …" in `contracts/test/relayer-scan.test.ts` failed before the fix.
