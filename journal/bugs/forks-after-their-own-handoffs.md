# Two forks that had each passed a handoff did not detect their conflict

**Symptom.** The model that worked on [a related bug](snapshot-of-another-fork.md) found this remaining case. Nodes of two forks that had
each passed their own handoff refused each other's snapshots, but recorded no conflict and did not stop.

**Cause.** The only proof is signed by a key that both have retired. Accepting it from anybody would let a leaked key stop every node.

**Fix.** After a refused offer of a validator, the node requests that validator's earlier handoffs, and verifies the first that differs with the
last common key. If that succeeds, it asks every validator. It records a conflict once more than 1/3 of its current stake serves such a handoff.

**Cost.** A validator that sends invalid offers can cause one signature verification for each 256 epochs every 30 s.

**Limit.** The node that is ahead needs [another trigger](discarded-epoch-served.md). A fork with at most 1/3 of that node's current stake looks the same as Byzantine
validators with a leaked key, and stops nothing.

**Tests.** `forks_that_have_each_passed_a_handoff_detect_their_conflict` and
`a_handoff_of_a_retired_key_stops_a_node_only_with_more_than_a_third_of_the_stake`.
