# A corrected clock jump stops the handoffs

**Symptom.** A model tester found this at `6d5550b`. After a forward jump of a quorum's clocks is corrected, handoffs stop and new transfers
expire until real time reaches the time of the jump.

**Cause.** Chain time never decreases.

**State.** The bug is open. These fixes were ruled out by reasoning, and none was built.

| Option | Problem |
| --- | --- |
| Let chain time decrease | The replay window has forgotten the ids that expired in the jump, so those transfers could commit again |
| End an epoch by its blocks' own timestamps, or by their number, while chain time is ahead | Voters accept any old timestamp, so one leader could cause that state and shorten epochs. New transfers would still expire, and a handoff could never become late, which rules out a drop |
| Let chain time advance at half speed, by the voters' monotonic clocks | Voters would accept blocks that are ahead of their clocks, which weakens a voting rule. Handoffs would continue, but new transfers would expire for twice as long |
| Let each voter accept a `Freeze` command once its own monotonic clock has measured an epoch | Voters would accept a freeze that they refuse today. Each statement would still carry the future time, which light clients refuse, and new transfers would still expire |

**Test.** `handoffs_continue_after_a_jump_of_all_clocks_is_corrected` in `crates/simulator/tests/scenarios/clocks.rs` asserts the right
behavior, and is marked `should_panic`.
