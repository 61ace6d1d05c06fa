# TypeScript asked one node for the history

**Symptom.** A model tester saw the history stay empty while the preferred node corrupted a signature, although another node was honest.

**Cause.** Only nodes that had supplied a valid update were asked, and an update ends at the first of them.

**Fix.** After those fail, each other node is asked once. The hash chain and the signatures authenticate any source.

**Cost and limits.** While no node supplies the history, each call asks every node that has not sent an invalid signature.

**Test.** "another node supplies the history if the preferred one corrupts it" in `clients/typescript/test/failover.test.ts`.
