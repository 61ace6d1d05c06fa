# The `Ready` of a stopped joiner completed a late handoff

**Found by** a tester (a model), with real processes. A late handoff needed two joiners. One signed `Ready` and stopped, and the other started
20 s later. The next epoch began with 64.6% of its stake voting, and the chain stopped.

**Cause.** A collector kept each `Ready` for the whole session.

**Fix.** A collector discards a `Ready` that is older than a step timeout if its sender is unreachable, and any sum that may include it.

**Tests.** `the_ready_of_a_stopped_joiner_does_not_complete_a_late_handoff` and the next two in `crates/dkg/tests/protocol/any_profile/handoffs.rs`.

**Cost.** A member that returns counts only after the next offer, which is repeated about every 2 s.

**Limits.** A signature still counts if its signer stops after a collector has built the command, or before the network detects the
failure. [Another fix](old-ready-of-connected-member.md) covers a signer that stays connected but can no longer vote.
