# Short pages delayed an audit, `receipt` and the TypeScript light client

**Symptom.** A model suspected it from the code, after [the same bug](short-pages-delay-light-client.md) in the Rust light client. A provider that sent
one handoff in each page, just within the timeout, kept the client from the next provider for one timeout for each epoch.

**Cause.** Only each request had a timeout.

**Fix.** The audit and `handoff receipt` use the light client's `PageReader`. In TypeScript, the short pages of one attempt share one timeout.

**Limits.** An audit makes two more requests for each epoch, each with its own timeout, so a provider can still slow those.

**Test.** `short_pages_do_not_extend_the_timeout_of_an_audit_or_a_receipt` in `crates/cli/tests/api/proofs.rs` and "a node cannot extend its timeout with
short pages of handoffs" in `clients/typescript/test/failover.test.ts` failed before the fix.
