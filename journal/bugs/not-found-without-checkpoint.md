# `not_found` counted without a checkpoint

**Symptom.** A model suspected it from the code. If a provider's checkpoint request failed, both light clients accepted its `not_found`. In Rust, that answer
also hid `TrustExpired`.

**Cause.** The check of the provider ignored a failed request.

**Fix.** That failure replaces the `not_found`. A model tester found two remaining paths: the checkpoint request could itself get `not_found`, which now becomes `stale` in Rust, and
`verify-balance` returned the `not_found` of the unverified read between its retries. It now returns the proof's error.

**Cost and limits.** A provider must serve `/v1/checkpoint` for its `not_found` to count.

**Test.** `not_found_without_a_checkpoint_is_no_answer_and_hides_no_expiry` in `crates/client/tests/light_client/`, and "not_found does not count if the
node's checkpoint request fails" in `clients/typescript/test/failover.test.ts`.
`a_provider_without_a_checkpoint_cannot_report_an_account_as_absent` in `crates/cli/tests/api/static_provider/tests.rs` covers the two paths.

**Second fix.** TypeScript kept the first path, because a first attempt made "the light client asks every node once before it reports not_found" retry forever. That test was
wrong: it required `not_found` from a mock without a checkpoint. Its mock now serves one, and the old mock remains in the two assertions that require a failover.

The model that fixed this found the same mistake in the other requests. A `not_found` for the handoffs, or in Rust for the consistency proof or the checkpoint of
`restore_trust`, reached the caller as the absence of an entry, even after the provider had sent that entry's proof. Each SDK now turns it into `stale` in one
function. TypeScript therefore retries such a gateway until `retryTimeoutMs`, like any unavailable node.

"not_found does not count if the checkpoint request gets it too", "not_found for the handoffs does not report an entry as absent" and
`not_found_for_a_checkpoint_handoffs_or_a_consistency_proof_becomes_stale` failed before it.
