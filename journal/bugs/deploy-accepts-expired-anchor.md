# `deploy` accepted an expired anchor on an idle EVM network

**Symptom.** A model tester suspected it from the code, and a test on Anvil confirmed it. `deploy` paid for a contract whose trust had already expired.

**Cause.** It compared the expiry only with the newest block's timestamp, which is old on a network that produces blocks only for transactions.

**Fix.** It also compares the pending block's timestamp, if the provider serves that block.

**Test.** "deploy refuses an anchor that expired after the newest EVM block" in `contracts/test/relayer-faults.e2e.ts` failed before the fix.
