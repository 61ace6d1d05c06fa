# TypeScript repeated a long catch-up on every node

**Symptom.** A model measured 103 s for 760 handoffs with four nodes, and 30 s for 539 with one.

**Cause.** The checkpoint's age included the verification of the handoffs, so after 5 s of that every node seemed partitioned.

**Fix.** The age is measured when the checkpoint arrives.

**Cost and limits.** On a stopped chain, the handoffs of each node are still verified separately. The two times were not measured again.

**Test.** "a long catch-up is not repeated on every node" in `clients/typescript/test/failover.test.ts`.
