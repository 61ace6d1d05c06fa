# The participation record

## Problem

In release 0.4.0, owners could vote to remove a validator, but a node showed only who was missing at that moment. There was no history to
vote on, and conflicting signatures were discarded. The options below were judged by reasoning. Only the chosen ones were built.

## Votes

| Option | Verdict |
| --- | --- |
| The fraction of certificates that a validator signed | It accuses healthy validators. A certificate takes the largest contributions until it has a quorum, so nearly a third of the stake can be in none. It is kept as `certified_fraction` |
| Late votes, collected and committed in blocks | All nodes would agree, but it adds messages and verification to the commit path, and a leader could omit its rivals |
| The signers, plus the validators that report that they vote | Chosen. It needs no message. A liar keeps a high `vote_fraction`, which is the safer error for a record that leads to removal |

The diagnosis calls a relayed validator `not_voting` if it is in no recent certificate. That would accuse a far validator without a direct
link, so the record leaves those commits out of its denominator.

## Terms

Counting in the replicated state would make every node complete, but would change the snapshot format and the execution rules for a
diagnostic. Each node counts from the committed headers instead, and reports `has_all_blocks`.

Blaming the last proposer for every timeout is wrong. A leader can hand over to a dead successor in a block that never commits, and the chain
then continues two terms later from the middle of the honest leader's term. That case fails nobody's term.

## Conflicting signatures

| Pair | Can an honest validator sign it? |
| --- | --- |
| Two prepare votes, or two proposals, in a round | Yes. After a lost disk it may sign again in the term after the one that it abandons |
| A commit vote, and a timeout with a lower lock | Yes, after an undetected restore of an old record |
| Two commit votes in a round | No. Each needs a prepare certificate, whatever its own record says |

Verifying on arrival would let 850 tiny validators put 1,700 verifications on the replica's thread at once. So consensus only compares
hashes and reports each validator once in an epoch, and a thread of low priority verifies. The price is that a validator can spend its
one report on an invalid pair. It could already evade detection by sending the two votes to different nodes.

## A trial

Seven equal validators ran on one busy machine, with two-hour epochs and 1,000 transfers/s. The leader was paused after about 6 s, and the
record was read 20 s later. This is one run of a development build.

| | `vote_fraction` | `certified_fraction` | Failed terms |
| --- | --- | --- | --- |
| The paused validator | 0.41 | 0.31 | 1 of 1 |
| The six others | 0.98 to 1 | 0.59 to 0.88 | 1 of 5 |

So certificates alone would have accused a healthy validator even without any distance, and one failed term means little. The new set ran
0.7 s after the deciding `freeze-now` vote was sent, and three nodes reported the same terms and dealers.
