# A lost handoff outside the saved history yields no evidence

**Symptom.** The model that worked on [a related bug](light-client-misses-lossy-recovery.md) found this remaining case. If a recovery loses
a handoff that is outside a light client's saved history, the client gets errors but no evidence, and keeps trusting the lost history.

**Cause.** The trusted state has neither that handoff nor the key that signed it.

**Fix.** The history is now an optional field of the state, in one format for Rust and TypeScript. A program that saves only the state, as
earlier releases told it to, keeps the history too. The command still uses a separate file, so its state's format is unchanged.

**Cost and limits.** An SDK's state grows to about 1 MB at 1,000 handoffs, and earlier Rust releases refuse it. A struct literal needs the
new field. A handoff that the client verified before 0.5.0, or that precedes its trusted hash or its last 1,000 handoffs, still yields no
evidence. The state then has no key that both histories share, so the recovered chain looks like one that anybody could sign.

**Test.** `a_lost_handoff_outside_the_saved_history_yields_evidence` in `crates/client/tests/light_client.rs`, and "a saved state proves
the replacement of a verified handoff" in `clients/typescript/test/failover.test.ts`.
