# `not_found` counted without a checkpoint

**Symptom.** A model suspected it from the code. If a provider's checkpoint request failed, both light clients accepted its `not_found`. In Rust, that answer
also hid `TrustExpired`.

**Cause.** The check of the provider ignored a failed request.

**Fix.** That failure replaces the `not_found`. A model tester found two remaining paths: the checkpoint request could itself get `not_found`, which now becomes `stale` in Rust, and
`verify-balance` returned the `not_found` of the unverified read between its retries. It now returns the proof's error.

**Cost and limits.** A provider must serve `/v1/checkpoint` for its `not_found` to count.

**Test.** `not_found_without_a_checkpoint_is_no_answer_and_hides_no_expiry` in `crates/client/tests/light_client.rs`, and "not_found does not count if the
node's checkpoint request fails" in `clients/typescript/test/failover.test.ts`.
`a_provider_without_a_checkpoint_cannot_report_an_account_as_absent` in `crates/cli/tests/api/static_provider/tests.rs` covers the two paths.

**Open case.** TypeScript still has the first path. The same change made "the light client asks every node once before it reports not_found" retry forever, since that test
requires this answer from a mock without a checkpoint. "not_found does not count if the checkpoint request gets it too" is the expected failure.
