# The chain stops after the only relay between two groups has left

**Found by** a model that read the code, and reproduced by a model tester. Two pairs of validators reached each other only through a fifth, which left. The chain stopped when that node was stopped
after `wait --retired`, or else at the following handoff.

**Cause.** `Ready` counts a relayed peer as connected, whether or not its relay is in the incoming set. A node relays only while it is in the previous, the current or the next set.

**Fix.** A router keeps a former member while the last verified route to some current member uses it, and its connection keeps a validator's quota. A leaver records the routes whose probes it
forwards. It does not report `has_retired` while validators with more than 1/3 of the stake would lack a quorum without it, which Byzantine validators cannot bring about by closing their links.

**Limits.** Two former members cannot relay for each other. Two leavers that share the routes may both retire. A leaver that carries most
routes waits although another relay could take them. The retirement rule has only a unit test.

**Rejected.** In one attempt, `Ready` counted only direct links. Blocks then kept committing, but handoffs stopped whenever the quorum needed a relay that stays:
both tests that begin with `requests_and_handoffs_get_around` in `crates/simulator/tests/scenarios/links.rs` failed.

Counting only the routes within the incoming set has not been built. The router keeps one route for each peer and does not know the sets, so it would also have to replace working routes at each freeze.
Otherwise any route that happens to use a leaver could stop a handoff.

## A restart forgot the relay

That fix kept the former relays in the router's memory. Once every node of one group had restarted, none admitted the relay, and the chain stopped again.

| Option | Result |
| --- | --- |
| Any connected peer may relay while a member has no route | Not built. Identities are free, and both groups must select the same peer, so a few observers could hide the only useful one |
| The node stores the relays' identities, and admits them after a start | It passed the simulator's test. But it relied on the relay to dial, and writing the process test showed that validators which cannot dial each other often cannot be dialed by the relay either |
| **The node stores identities and addresses, and lists them as peers** | Both tests pass. The router and the mesh no longer know of former members, so the rule is in one file, `listed_peers.rs` |

`journal/relays` changes only when a needed relay is outside the current set, so route changes among validators cost no sync. A restarted node lists the stored relays until it is current and reaches every validator.
An empty disk still forgets them. If the only relay stops, no path is left, which no protocol can repair.

**Tests.** `blocks_commit_after_the_only_relay_between_two_groups_has_left` and `blocks_commit_after_a_rolling_restart_if_the_only_relay_has_left` in `crates/simulator/tests/scenarios/boundary.rs`.
`restarted_validators_dial_a_former_validator_that_is_their_only_relay` in `crates/cli/tests/api/connections.rs` runs on processes. It replaces a test of the mesh's own list of former relays, which no longer exists.
