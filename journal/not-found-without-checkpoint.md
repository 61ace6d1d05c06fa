# `not_found` counted without a checkpoint

**Symptom.** A model suspected it from the code. If a provider's checkpoint request failed, both light clients accepted its `not_found`. In Rust, that answer
also hid `TrustExpired`.

**Cause.** The check of the provider ignored a failed request.

**Fix.** That failure replaces the `not_found`.

**Cost and limits.** A provider must serve `/v1/checkpoint` for its `not_found` to count.

**Test.** `not_found_without_a_checkpoint_is_no_answer_and_hides_no_expiry` in `crates/client/tests/light_client.rs`, and "not_found does not count if the
node's checkpoint request fails" in `clients/typescript/test/failover.test.ts`.
