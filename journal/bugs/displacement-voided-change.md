# A displacement voided an accepted stake change

## How it showed

A model tester found it at `6d5550b`. In a full set, a member lowered its stake and a join followed before the
same freeze. The member was missing from the set of its change's effective epoch, which breaks P4.

## Cause

The join removed the smallest member from the pending set at once, with its accepted changes.

## Fix

| Option | Verdict |
| --- | --- |
| Reject the join | The smallest member blocks every join with one change in each epoch, as in 0.4.0 |
| Displace the smallest member without a change | A member of stake 10 keeps its seat at the expense of one of 100 |
| Postpone the join | A join before the freeze would take effect in `e + 2`, which also breaks P4 |
| **Postpone the departure** | Chosen. The join and the change take effect, and the member leaves one epoch later |

The options were compared by reasoning. The cost is that a set can exceed `max_validators` for one epoch, by one member for each such
displacement. At the limit of 1,024 members the second option applies; no test covers that size. The join's entry keeps its encoding, so
it does not show which of the two epochs the member leaves in. The pending set does.

## Test

`crates/ledger/tests/ledger/displacement.rs`. `pending_changes_of_a_small_member_do_not_block_joins` passes unchanged.
`join_displaces_the_smallest_member_that_a_freeze_has_included` asserted the bug, and no longer changes the address of the displaced member.
