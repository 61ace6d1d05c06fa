# The TypeScript client missed a fork that had handed off

**Symptom.** A model tester found this. A fork's provider responded first, one epoch ahead of three honest ones. `fetchEntries` returned its deposit, and listed
the others as lagging. Reading the code showed a second way: the fork's provider could refuse the consistency proof.

**Cause.** The other nodes were verified from the first node's new state, in which their key was retired. A missing proof counted against them, and not against
the node that owed it.

**Fix.** A checkpoint under a retired key is verified with the saved `signer_key`, and compared by its fields and its log. A node that does not prove a log from
the trusted size on is skipped, as in Rust.

**Test.** The cases "a fork has retired the key" and "withholds its consistency proof" in `vectors/provider_cases.json`.

**Cost.** One signature check for each node that lags by an epoch.
