# The chain stops after the only relay between two groups has left

**Found by** a model that read the code, and reproduced by a model tester. Two pairs of validators reached each other only through a fifth, which left. The chain stopped when that node was stopped
after `wait --retired`, or else at the following handoff.

**Cause.** `Ready` counts a relayed peer as connected, whether or not its relay is in the incoming set. A node relays only while it is in the previous, the current or the next set.

**State.** The bug is open. In one attempt, `Ready` counted only direct links. Blocks then kept committing, but handoffs stopped whenever the quorum needed a relay that stays:
both tests that begin with `requests_and_handoffs_get_around` in `crates/simulator/tests/scenarios/links.rs` failed.

Counting only the routes within the incoming set has not been built. The router keeps one route for each peer and does not know the sets, so it would also have to replace working routes at each freeze.
Otherwise any route that happens to use a leaver could stop a handoff.

**Test.** `blocks_commit_after_the_only_relay_between_two_groups_has_left` in `crates/simulator/tests/scenarios/boundary.rs` is marked `should_panic`.
