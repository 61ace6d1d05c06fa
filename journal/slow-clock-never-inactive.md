# A validator whose slow clock prevents its votes does not count as inactive

**Found by** a model tester that read the code. The simulator then reproduced it with a clock that is 60 s behind.

**Cause.** A pong's [`can_sign`](connected-validator-never-inactive.md) covers the recovery, the disk and the signer, but not the clock. So the stake limits treat that stake as working.

**State.** The bug is open, and no fix has been tried. The pong could apply [the condition that withholds `Ready`](slow-clock-signed-ready.md).

**Test.** `a_validator_whose_clock_prevents_its_votes_becomes_inactive` in `crates/simulator/tests/scenarios/inactivity.rs` is marked `should_panic`.
