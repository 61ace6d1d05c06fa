# A fast clock at a trusted hash failed later handoffs

**Symptom.** A model tester ran `light-client --trusted-hash` with a clock 8 hours ahead. After the clock was corrected, `light-client` and `verify --state`
exited with 7 for valid proofs.

**Cause.** `restore_trust` stores the local time as `trusted_at_ms`, and the verification of handoffs refuses a value more than 10 minutes ahead.

**Fix.** Both light clients lower such a value to the present before they verify, and keep it only if the call succeeds. That can only shorten the trust. They never lower it
below the stored checkpoint's timestamp, which protects the state from a slow clock. Checking only the new handoffs' timestamps was rejected on paper, since the clock's
error would then extend the trusting period.

**Limits.** The verifiers and the contract are unchanged. So `verify --state` fails until the next update, and a contract that was deployed from the uncorrected state accepts
no handoff until 10 minutes before that time.

**Test.** `an_update_corrects_a_trusting_period_that_a_fast_clock_started` in `crates/client/tests/light_client.rs`, and the test of that name in
`clients/typescript/test/failover.test.ts`, failed before the fix.
