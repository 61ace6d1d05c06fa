# A true trusted hash failed verification beside a lagging provider

**Symptom.** A model tester listed a stopped node before a lagging one, and `light-client --trusted-hash` exited with 7 instead of 4.

**Cause.** `restore_trust` returned the last provider's error.

**Fix.** A retryable error takes precedence, because the unavailable provider may have the statement. So a false hash also exits with 4 while a provider is down.

**Test.** `an_unavailable_provider_may_have_the_trusted_hash_that_a_lagging_one_lacks` in `crates/client/tests/light_client.rs` failed before the fix.
