# The TypeScript light client saved unverified signatures

**Symptom.** A model suspected it from the code. After a trusted hash, a node could put handoffs with invalid signatures into the saved history. A Rust
client that loads such a state would build evidence that does not verify.

**Cause.** The client authenticated the [fetched handoffs](lost-handoff-without-evidence.md) only by their hash chain, which covers no signature.

**Fix.** It verifies each signature, as Rust does, and yields to the event loop between them. A node that sent an invalid one is not asked for the history again.

**Cost.** The first update from such a state verifies one signature for each handoff of the trusting period: 168 with default numbers, and at most 1,000.

**Test.** "an ancestor with an invalid signature does not enter the history" in `clients/typescript/test/failover.test.ts` failed before the fix.
