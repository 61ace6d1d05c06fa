# One wrong URL stopped a TypeScript client with `genesisHash` for good

**Symptom.** A model tester found this. After a backup URL had briefly served another chain, every request failed with `chain_mismatch`.

**Cause.** The client compared the correct node with the recorded identity of the wrong one, and never asked that URL again.

**Fix.** With `genesisHash`, the client records no other identity, and a mismatch skips only that node.

**Cost.** A wrong URL now shows only when no correct node answers.

**Test.** "with genesisHash, a node of another chain is skipped until it is corrected" in `clients/typescript/test/failover.test.ts` failed before the fix.
