# A false `not_found` overrides a slow honest node (not fixed)

A model tester listed an honest node behind a delay of 2.5 s and a provider that denies every receipt. The first `fetchReceipt` of a
TypeScript `LightClient` threw `not_found`, because `waitForOpenNodes` abandons a silent node after an unproven denial.

No fix was attempted. Waiting instead would delay every true `not_found` by `attemptTimeoutMs` while one node is paused.

The test is "expected failure: an unproven not_found waits for a silent node" in `clients/typescript/test/failover.test.ts`.
