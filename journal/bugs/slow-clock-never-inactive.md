# A validator whose slow clock prevents its votes did not count as inactive

**Found by** a model tester that read the code. The simulator then reproduced it with a clock that is 60 s behind.

**Cause.** A pong's [`can_sign`](connected-validator-never-inactive.md) covered the recovery, the disk and the signer, but not the clock. So the stake limits treated that stake as working.

**Fix.** The pong applies [the condition that withholds `Ready`](slow-clock-signed-ready.md), if it already held when chain time last advanced.
Otherwise every validator would deny that it can sign after the correction of a forward jump. No ledger or voting rule changes.

**Test.** `a_validator_whose_clock_prevents_its_votes_becomes_inactive` in `crates/simulator/tests/scenarios/inactivity.rs` fails without the fix.

**Replaced since** by [network time](../decisions/network-time.md), with which such a validator votes.
