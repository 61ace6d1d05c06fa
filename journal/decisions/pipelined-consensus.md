# Pipelined consensus: the design, and what went wrong on the way

[The architecture](../../docs/protocol/consensus.md) describes the result. [Model check](../measurements/model-check.md) has the flaws in the
rules, and [WAN tuning](../measurements/wan-pipelined.md) has the measurements. Jolteon is at `c634743`, and `46eea27` replaced it.

## Decisions

**Two vote phases, not a chained rule.** A chained rule commits a block on its child's certificate, which goes through the leader
twice: four delays and half a round of waiting. Separate commit votes cost a second signature for each block, but aggregators
can exchange them directly, which gives three delays. Two-delay protocols tolerate only 1/5 of stake, so they were out.

**Rounds carry their term.** A round is `term << 32 | index`, and 0.3.0's rounds are term 0. Headers, certificates and commit proofs
keep their bytes, so the migration rewrites one safety record and no block. The first design marked a term's last block with a
flag in the header. A certificate does not show that flag, so the last block now has the highest index instead.

**A vote covers its ancestors.** A validator that falls behind votes once for the newest block, and catches up at no cost. The same
rule lets two aggregators take alternate rounds: a failure of one costs a block interval, and nobody sends anything twice.

**Complaints before timeouts.** A timeout ends a validator's voting for the term. With a 100 ms silence limit and 1% packet loss,
lone timeouts would remove the quorum within one term. So a validator first complains, unsigned and retractably. It costs one
message delay when a leader really fails.

**No timeout adapts to the leader.** 0.3.0 scaled its timeout by the recent round time, which a slow leader could stretch without
bound. Limits now come from the parameters, the transport's round trips and the bytes proposed.

**A rotation instead of sampling.** Independent samples by stake give a 30% coalition long runs of terms. Stepping around a circle of
stakes by the golden ratio keeps every run short. The group key seeds it, since accounts are frozen before anyone knows that key.

**A fixed tail of 16 blocks.** The boundary must follow from the switch block alone, or the two sets could disagree on it. Sixteen
blocks are 400 ms, more than a commit takes. On one machine a commit takes two blocks, so the leader sends the rest at once.

**Consensus holds payloads.** The plan was for it to see only digests. It holds an `Arc` to each payload, and reads only its size
and whether it is a switch. A second store keyed by hash would have had to repeat the tree's pruning rules.

**The leader proposes its own wall time.** Chain time is the maximum so far. With the rule "above the parent", one leader with a fast
clock made every honest successor's blocks invalid until real time caught up.

## Faults that the checks found

Each was fixed in the product, and has a unit test or a simulator scenario.

| Found by | Fault |
| --- | --- |
| Review | A timestamp of `u64::MAX` overflowed in the pacemaker, and aborted every validator |
| Review | A leader that filled the block tree made its successor rebroadcast one proposal for ever |
| Review | Pruning dropped the ancestors of a kept block, which then could never be served |
| Review | A node that had accepted a term's last block ignored that term's timeout certificate |
| Review | Votes for unknown blocks cost an aggregator four pairings each: 7,800 a second from 49 senders |
| Review | Inserting stake changes into the middle of a queue was quadratic |
| Review | An aggregator kept its role by replaying old sums |
| Review | A leader could name one recipient 256 times in a relay duty |
| Simulator | A new chain's first leader could hold chain time still for 10 s |
| Simulator | An honest leader proposed one round twice, after a handover and then after a timeout certificate |
| Simulator | Strangers' invalid transactions cost a leader 22,571 signature checks in 4 s |
| Simulator | Blocks were still appended while the journal was past its limit |
| Simulator | Nodes fetched payloads that were on their way through a relay in another locality |

The model check covers the rules, and none of these is in a rule. All are in what one participant can make another do. The review
took about ten minutes and found the worst ones, so review new messages before measuring them.

## Left

- A leader that fills its blocks with its own valid transactions looks congested, and can censor until its 10 s end.
- A new chain with more than 10% of stake absent takes 30 s to its first block, since a first start is a recovery.
- Votes sign the chain's name, not its genesis hash. A rehearsal must use another name or other keys.
- The DKG holds decrypted shares outside the signer, which a remote signer will have to change.
