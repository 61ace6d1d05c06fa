# A corrected clock jump stops the handoffs

**Symptom.** A model tester found this at `6d5550b`. After a forward jump of a quorum's clocks is corrected, handoffs stop and new transfers
expire until real time reaches the time of the jump.

**Cause.** Chain time never decreases.

**State.** The bug is open. A model built two attempts, and neither was merged.

Each ran once on four validator processes with epochs of 2 s, whose clocks were 1 h ahead for 14 s. Two transfers with a lifetime of 60 s were signed before the jump.
The first committed at position 4. The second was submitted during the jump, and got `expired`. Both were submitted again 14 s after the correction.

| Attempt | Handoffs in 15 s | A new transfer | The committed transfer | The expired transfer |
| --- | --- | --- | --- | --- |
| Chain time decreases to a block's timestamp that is more than 10 minutes older | 7 | Commits | **Commits again, at position 5** | **Commits** |
| A validator proposes and accepts `Freeze` once chain time has been 10 s ahead of its clock for `epoch_duration_ms`, by its monotonic clock | 8 | **`expired`** | Keeps position 4 | Stays `expired` |

The first attempt executes a transfer twice, because the replay window drops its id during the jump. Without the jump, the same build keeps position 4.
Keeping those ids would not be enough. An `expired` answer is not in the log, so validators cannot distinguish a new transfer from one with the same
expiry that has got that answer. While `expired` is final, no rule can commit a transfer whose expiry chain time has once passed.

The second attempt restores only the handoffs. These problems follow from the code, and were not measured:

- Every statement and checkpoint carries the future time, from which verifiers measure the trusting period. So each key that retires while chain time is ahead
  stays trusted for longer than it has to stay secret, by up to the size of the jump. Today that affects only the handoffs that become due during the jump.
- Chain time does not advance, so a handoff never becomes late, and no absent member can be dropped.
- Light clients still refuse a statement that is more than 10 minutes ahead of their clock.

It also changes a voting rule, and has had no model check or seed campaign.

These options were ruled out by reasoning, and not built:

| Option | Problem |
| --- | --- |
| End an epoch by its blocks' own timestamps, or by their number, while chain time is ahead | Voters accept any old timestamp, so one leader could cause that state and shorten epochs. New transfers would still expire, and a handoff could never become late, which rules out a drop |
| Let chain time advance at half speed, by the voters' monotonic clocks | Voters would accept blocks that are ahead of their clocks, which weakens a voting rule. Handoffs would continue, but new transfers would expire for twice as long |

**Test.** `handoffs_continue_after_a_jump_of_all_clocks_is_corrected` in `crates/simulator/tests/scenarios/clocks.rs` asserts the right
behavior, and is marked `should_panic`.

**Fixed since** by [network time](../decisions/network-time.md).
