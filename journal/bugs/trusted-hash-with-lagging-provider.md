# A true trusted hash failed verification beside a lagging provider

**Symptom.** A model tester listed a stopped node before a lagging one, and `light-client --trusted-hash` exited with 7 instead of 4.

**Cause.** `restore_trust` returned the last provider's error.

**Fix.** A retryable error takes precedence, because the unavailable provider may have the statement. So a false hash also exits with 4 while a provider is down.

**Test.** `an_unavailable_provider_may_have_the_trusted_hash_that_a_lagging_one_lacks` in `crates/client/tests/light_client/` failed before the fix.

**Second fix.** Another model tester listed only a partitioned node, and got 7 again. The search ended at the epoch of the provider's checkpoint, which needs no read barrier.
It now ends only at an empty page of handoffs, which does. That also finds a statement whose epoch has no checkpoint yet. A false hash therefore exits with 4 on a stopped chain,
and a partitioned provider delays the next one by its barrier's timeout. `a_trusted_hash_after_the_checkpoint_of_a_provider_is_no_failed_verification` failed before this fix.
