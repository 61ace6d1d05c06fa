# A history kept the frontier of a discarded snapshot

**Symptom.** A model tester suspected this from reading, and a test confirmed it. A node that is killed between the installation of a snapshot and its write keeps an empty segment with that frontier.
If a recovery discards the snapshot, the node later appends the chain's entries to that segment, and computes wrong log roots and proofs until the scrubber stops it.

**Cause.** An append is compared with stored entries, and the segment has none.

**Fix.** A start removes a last segment that is empty, follows a gap and is above the executed log, together with the subtree roots that were verified against it.

**Cost.** Such a node backfills only after it has fetched a snapshot again, which it needs anyway.

**Test.** `a_start_forgets_the_frontier_of_a_state_that_was_installed_and_never_written`.
