# `submit` never resolved many expired files behind a proxy

**Found by** a model tester. 1,000 transfers had committed and expired. Each repetition of `handoff submit` through the shipped proxy exited with 6, and 292 files got no outcome in any of three.

**Cause.** A submission waits in the Rust client for half of its remaining lifetime, which was 0. So the first closed window failed all remaining files.

**Fix.** A transaction that had expired before the call can only ask for its outcome, so it waits for half of the call's timeout. One that expires during the call, such as a batch behind others, still fails unsent. TypeScript does not use the expiry for this.

**Test.** `only_a_transaction_that_had_expired_before_the_call_waits_past_its_expiry`.
