# A leader that executed late reordered a new sender's stake changes

**Found by** a model tester. An account sent four stake changes to one node as soon as its first credit had committed there. The first committed last, 278 ms after the second, in one leader's term. Without delayed executors,
that took about 300 senders.

**Cause.** The origin sent the changes in order, but without waiting. A leader that had not executed the credit dropped the first as that of an unknown sender, accepted the later ones, and got the first again by a resend.

**Fix.** An origin sends a sender's next stake change only after the previous one has left its stream: it has committed, expired or become invalid. The list that held the unsent ones in order already existed, so an entry now only
leaves it later. Transfers save one look-up when they are sent.

| Option | Why not |
| --- | --- |
| The leader keeps a refused change until it has executed the origin's height | A segment has no height, so that needs a new message and a timeout. A gateway drops by the same rule, and so does a full lane |
| The origin waits only until a block has one change of the sender | That block may be orphaned, and a gateway may be further behind than the leader |
| The origin waits for the commit | Chosen. No copy of a later change exists, so the order also holds across leaders and gateways |

**Cost.** One sender commits at most one stake change or vote for each commit latency through one node, where a block could have 16. A node still admits 16 of a sender, so with commits slower than 3.75 s the last of those expires at the
default lifetime. Different senders do not wait for each other.

**Tests.** `stake_changes_keep_their_order_at_a_leader_that_executes_the_first_credit_late` and `a_stake_change_does_not_overtake_one_of_its_sender_in_an_orphaned_block`. The other tests of that file acknowledged changes by a
proposal or by a block without entries, and now execute those blocks. Their assertions are unchanged, and one needs a fifth block for its second change.
