# A lost handoff outside the saved history yields no evidence

**Symptom.** The model that worked on [a related bug](light-client-misses-lossy-recovery.md) found this remaining case. If a recovery loses
a handoff that is outside a light client's saved history, the client gets errors but no evidence, and keeps trusting the lost history.

**Cause.** The trusted state has neither that handoff nor the key that signed it.

**Fix.** The history is now an optional field of the state, in one format for Rust and TypeScript. A program that saves only the state, as
earlier releases told it to, keeps the history too. The command still uses a separate file, so its state's format is unchanged.

**Cost and limits.** An SDK's state grows to about 1 MB at 1,000 handoffs, and earlier Rust releases refuse it. A struct literal needs the
new field.

**Second fix.** A state from before 0.5.0, or from a trusted hash, had no history. Each statement contains the hash of the previous one, so both SDKs
now fetch the ancestors of the state's statement from a provider whose proof was valid, and the genesis for the first key. Rust also compares the
other providers with them in the same call.

Treating them like any other record was rejected on paper: after a recovery, a node that still serves the lost history would stop every client that
starts from the new trusted hash. A replacement is always signed after the handoff that it replaces. So a message conflicts with fetched records only if
it is no older than the newest of them.

The first update costs up to three more requests, and the first of each later process one. A key that was retired before a trusted hash can now stop a
client within its trusting period, as it can any client that followed the chain.

**What remains.** If no provider serves the lost history at that first update, or the loss exceeds 1,000 handoffs, there is still no evidence. Evidence
needs the first lost handoff, which nobody then has. The client could only verify the recovered chain from genesis and stop, but then the holders of
any expired key could stop it too. Without the limit, a chain with 1 s epochs would need a state of about 1 GB.

**Why no evidence is possible.** Evidence is two conflicting messages that verify from genesis. The state has only the hash of a lost statement, and a checkpoint
under the key that it introduced. To verify that checkpoint, anyone needs the lost handoff's signature, and a client that produced it would have forged a threshold signature.
Nor can the client stop without evidence. Past epoch 0, its state has no genesis hash, and the id of a chain from before 0.5.0 depends only on its name. A provider without any
key can therefore create a genesis with that name and serve a history that the client cannot tell from the recovered one.

**Test.** `a_lost_handoff_outside_the_saved_history_yields_evidence` in `crates/client/tests/light_client/`, and "a saved state proves
the replacement of a verified handoff" in `clients/typescript/test/failover.test.ts`. For the second fix, `a_lost_handoff_before_an_upgrade_or_a_trusted_hash_yields_evidence` and "the replacement of the
handoff of a trusted hash is a conflict" failed before it. `a_handoff_that_is_lost_before_the_first_update_of_this_release_yields_evidence` is an expected failure.

**Third fix.** A trusted hash keeps its handoffs, and a state without a history [verifies nothing](../decisions/light-client-requires-history.md). The expected failure is replaced.
