# The old `Ready` of a connected member completed a late handoff

**Found by** a model that read the code, as a limit of [an earlier fix](stopped-joiner-ready.md). Real processes then reproduced it. A late handoff needed two joiners. One signed `Ready` and lost
its remote signer, and the other started 20 s later. The next epoch began with 64.6% of its stake voting, and the chain stopped.

**Cause.** A collector kept a `Ready` for as long as its sender was connected, and a member repeated its first signature for the whole session.

**Fix.** If a quorum includes a `Ready` that is older than 10 s, the collector discards all that are older than a step timeout, and repeats its offer at once. A member signs again
once its signature is 10 s old, so it needs its signer and its connections again. In the same run, the old set now keeps committing, and the handoff completes when the signer returns.

**Rejected.** A withdrawal message depends on the failed member. An expiry by timer adds traffic to the whole wait, and signatures that expire in turn may never form a quorum.

**Tests.** The two that begin with `the_old_ready_of` in `crates/dkg/tests/protocol/any_profile/handoffs.rs` fail without the fix.
`a_late_handoff_completes_without_a_resend_if_its_members_become_ready_one_by_one` bounds the cost.

**Cost.** A handoff that has waited more than 10 s takes one more round trip, signature and verification. The messages are unchanged.

**Limits.** A `Ready` counts for 10 s after it arrives, and its signature may be 10 s old by then. A member can also fail at any time after a collector has built the command.
