# A corrected clock jump stops the handoffs

**Symptom.** A model tester found this at `6d5550b`. After a forward jump of a quorum's clocks is corrected, handoffs stop and new transfers
expire until real time reaches the time of the jump.

**Cause.** Chain time never decreases.

**State.** The bug is open.

**Test.** `handoffs_continue_after_a_jump_of_all_clocks_is_corrected` in `crates/simulator/tests/scenarios/clocks.rs` asserts the right
behavior, and is marked `should_panic`.
