# A false `not_found` overrides a slow honest node

A model tester listed an honest node behind a delay of 2.5 s and a provider that denies every receipt. The first `fetchReceipt` of a
TypeScript `LightClient` threw `not_found`, because `waitForOpenNodes` abandons a silent node after an unproven denial.

The client now throws `not_found` only after every node has answered or timed out. While one node is paused, that delays a true
`not_found`, and the calls behind it, by `attemptTimeoutMs`.

The test is "an unproven not_found waits for a silent node" in `clients/typescript/test/failover.test.ts`. "A light client with an answer
leaves a silent node" ended by asserting the opposite, so that assertion was removed.
