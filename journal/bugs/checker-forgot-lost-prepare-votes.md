# The simulator's checker forgot prepare votes from a replaced disk

**Found by** a campaign of 2,000 fresh seeds. Seed 81200518 failed with `HonestSigning: at 9.04833s: node 3: a commit vote in round 17179869187 of epoch 0 has no quorum of prepare votes`.

**Cause.** The checker was wrong, and node 3 held a valid certificate. Five validators have equal stake, so a quorum is four. The trace has four prepare votes for block `01a85466` in round 4.3:

| Time | Event |
| --- | --- |
| 8.010 s | Node 4, the leader, sends its prepare vote to all, including node 3 |
| 8.047 s, 8.067 s | Nodes 1 and 0 send theirs to node 3, in partial aggregates |
| 8.258 s | Node 4's disk is rolled back. No certificate has reached term 4 |
| 9.047 s | Node 3 has caught up and votes. It forms the certificate, and has no recipient for it |
| 9.048 s | Node 3 sends its commit vote |

At the rollback, `SigningHistory::replace_disk` deleted node 4's prepare votes of term 4, because a validator that recovers in term 3 may vote in those rounds again.
Its comment said that such blocks are never certified. [Theorem 2](../../docs/protocol/safety.md#recovery) says so only once the nonce has committed in an earlier term, and until then peers can aggregate the votes.
`has_prepare_quorum` read the same map, and counted three votes. The deletion dates from 14bfe18a, so later changes to the product only selected the seed that reaches it.

**Fix.** `replace_disk` moves these votes to `lost_prepare_votes`, which only `has_prepare_quorum` reads. Each is a vote that the checker saw the validator send, and counts only for its exact target.
The threshold, and the checks for double votes, anchors and locks, are unchanged. The product is unchanged.

**Test.** `seeds::a_prepare_vote_from_a_replaced_disk_counts_toward_a_quorum` runs the seed, and fails without the fix. A change to the protocol's timing can move the seed away from this case.
With the planted bug `majority-quorum`, the corrected check still reports "no quorum of prepare votes" in 2 of the 10 even seeds from 81200510, including this one.
