# A fast clock at a trusted hash failed later handoffs

**Symptom.** A model tester ran `light-client --trusted-hash` with a clock 8 hours ahead. After the clock was corrected, `light-client` and `verify --state`
exited with 7 for valid proofs.

**Cause.** `restore_trust` stores the local time as `trusted_at_ms`, and the verification of handoffs refuses a value more than 10 minutes ahead.

**Fix.** Both light clients lower such a value to the stored checkpoint's timestamp before they verify, and keep it only if the call succeeds. The trusted epoch had not
ended at that time, and the value does not depend on the time of the call. A state without a checkpoint has an unknown age, so it stays unchanged and fails handoffs.
`light-client` never saves such a state.

**Failed attempts.** The first fix lowered the value to the time of the next call. A second model tester showed that this renewed expired trust: after 50 s offline, with a
trusting period of 20 s, the client followed nine handoffs. Checking only the new handoffs' timestamps was rejected on paper, since it also extends the period.

**Limits.** The verifiers and the contract are unchanged. So `verify --state` fails until the next update, and a contract that was deployed from the uncorrected state accepts
no handoff until 10 minutes before that time. No fix was attempted, because it would change the specified verifier in three languages, and the contract's anchor has no checkpoint.
A client that makes no call until 10 minutes before the stored time cannot detect the error, and its trust lasts longer by that error.

**Test.** `an_update_corrects_a_trusting_period_that_a_fast_clock_started` and `the_correction_of_a_fast_clock_renews_no_expired_trust` in `crates/client/tests/light_client/`,
and the tests of those names in `clients/typescript/test/failover.test.ts`, cover it. The second failed with the first fix, in both languages.
`the_verifier_follows_a_handoff_from_a_state_that_a_fast_clock_started` is an expected failure. The contract has no such test.

**Third fix.** The limits above are gone. The first checkpoint now replaces `trusted_at_ms` unless that would expire the trust, so a state that `light-client` saves has no trace of the clock, and neither has a
contract from it. The rule needs no flag for "first": without `next`, the highest checkpoint's timestamp is the newest one, except after `restore_trust`. That rule alone left the expected failure failing, because its clock is 8 hours
ahead and its trusting period is 100 s. So the correction moved from the light clients into both verifiers, where it also covers states that 0.5.0 saved. The test passes unchanged. A contract still refuses
handoffs if its state was saved with a clock that was ahead by about the trusting period or more. On a stopped chain, a trusted hash now gives a full period only once the last checkpoint has expired.
