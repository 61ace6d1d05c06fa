# A validator with a slow clock signs `Ready` during another's outage

**Found by** a model tester, with real processes. A handoff waited for a validator whose clock was an hour slow. After another validator's outage of 11 or 17 s, it completed in 4 of 7 runs, and the chain stopped.

**Cause.** [The check](slow-clock-signed-ready.md) assumes that a chain time that has not advanced for 10 s is ahead of all clocks. But chain time also stops while the quorum needs the slow validator.

**State.** The bug is open, and no fix has been run. Without the 10 s limit, no handoff could complete while chain time is ahead of all clocks. Telling the two cases apart needs the other validators' clocks,
which a node asks for only during a backward jump.

**Test.** `a_handoff_waits_for_a_slow_clock_after_outages_of_another_validator` in `crates/simulator/tests/scenarios/clocks.rs` is marked `should_panic`.

**Fixed since** by [network time](../decisions/network-time.md).
