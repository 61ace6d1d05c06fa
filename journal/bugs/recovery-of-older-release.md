# A lossless recovery from an older release's disk did not resume

**Symptom.** A model tester ran three equal validators of 6d5550b past the trusting period, erased two disks, upgraded and applied a lossless plan. With the
correct `--trusted-hash`, the empty nodes stayed at height 0.

**Cause.** Older releases journal no signed checkpoint, so the intact node could only attest its state. That needed more than 1/3 of the stake, while a lossless
plan needs only exactly 1/3.

**Fix.** Attestations of at least 1/3 of the stake suffice. The Byzantine stake is below 1/3, so one attester is still honest. The model of the trusted hash checks
the new threshold, with sets in which members hold exactly 1/3.

**Rejected.** The tester proposed to send the handoffs up to the trusted epoch with an older offer. The hash authenticates those handoffs, but a retired key has signed
that offer, and the hash exists because such keys may have leaked. For the same reason, less than 1/3 of the stake still cannot attest a state after a recovery with a loss.
The runbook gives those nodes the hash of their own epoch.

**Test.** `a_trusted_hash_accepts_the_unsigned_state_of_at_least_a_third_of_the_stake` in `crates/simulator/tests/scenarios/stopped_chain.rs` checks both sides of the threshold.
