# A validator helped its peers to resume below its own floor

A model tester restored four validators from machine snapshots, and let an archive reach only one. That node verified three later
handoffs. The others still resumed, and it then recovered by its nonce on their fork and acknowledged a position again.

Only the node's own resumption read the floor. It answered challenges as usual, passed on nothing before it had installed the snapshot, and
compared the evidence with its state once, on arrival.

Below its floor, a node's answer no longer counts. A stalled node sends a `FloorProof` of at most two threshold signatures with each answer,
because withholding the answer alone only delays the other 75% by 30 s. The receiver verifies it only if it would prevent a resumption. A node
also compares each execution result with the evidence that is still ahead, and stops if its nonce commits below the floor that it had when it
sampled the nonce.

The costs are one new peer message, and that a node which verified a history that `handoff recover` later discarded stops with a conflict
unless it applies the plan.

At first the proof was not journaled, so after a restart without its source a node protected only itself, and the others resumed after 30 s. The floor's
journal record now holds the proof.

The tests are in the simulator's `rollback_evidence.rs`, and each failed before the fix: `no_validator_resumes_if_the_observer_reaches_only_one`,
`a_node_stops_at_a_block_that_contradicts_earlier_evidence` and `a_node_stops_if_its_nonce_commits_below_its_journaled_floor`.
`no_validator_resumes_beside_a_restarted_peer_with_a_higher_floor` forks without the journaled proof.
