# The chain stops after the only relay between two groups has left

**Found by** a model that read the code, and reproduced by a model tester. Two pairs of validators reached each other only through a fifth, which left. The chain stopped when that node was stopped
after `wait --retired`, or else at the following handoff.

**Cause.** `Ready` counts a relayed peer as connected, whether or not its relay is in the incoming set. A node relays only while it is in the previous, the current or the next set.

**Fix.** A router keeps a former member while the last verified route to some current member uses it, and its connection keeps a validator's quota. A leaver records the routes whose probes it
forwards. It does not report `has_retired` while validators with more than 1/3 of the stake would lack a quorum without it, which Byzantine validators cannot bring about by closing their links.

**Limits.** A node that restarts forgets its former relays, and two former members cannot relay for each other. Two leavers that share the routes may both retire. A leaver that carries most
routes waits although another relay could take them. The retirement rule has only a unit test.

**Rejected.** In one attempt, `Ready` counted only direct links. Blocks then kept committing, but handoffs stopped whenever the quorum needed a relay that stays:
both tests that begin with `requests_and_handoffs_get_around` in `crates/simulator/tests/scenarios/links.rs` failed.

Counting only the routes within the incoming set has not been built. The router keeps one route for each peer and does not know the sets, so it would also have to replace working routes at each freeze.
Otherwise any route that happens to use a leaver could stop a handoff.

**Test.** `blocks_commit_after_the_only_relay_between_two_groups_has_left` in `crates/simulator/tests/scenarios/boundary.rs`, and `a_former_validator_keeps_relaying_although_no_observer_is_admitted` in `crates/network/tests/mesh.rs`.
