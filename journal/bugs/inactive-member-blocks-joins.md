# An inactive member of a small full set could block joins in every epoch

## How it showed

A model tester found it. With stakes of 1000, 1000, 1000 and 900 in a full set, the inactive smallest member sent `set_address`, and each join
above 900 got `too_much_unproven_stake`.

## Cause

The accepted change keeps the member beside the joiner for one epoch, and the stake of both is unproven.

## Fix

Once the change is accepted, no answer to that join is better than its rejection. Displacing the member at once would void the change, which
breaks P4. Accepting both would leave 1/3 or more of the stake unproven, so an absent joiner would stall the handoff. Rejecting every change of
an inactive member would prevent the replacement of a lost node. The options were compared by reasoning.

So the ledger rejects only the repetition. If a freeze includes a change of an inactive member, that member's changes are rejected until the
next freeze, while it is the inactive smallest member of a full set. A join therefore waits for one freeze. The first fix also required that the
smallest join would not fit beside the member. A model tester then chose a stake beside which only that join fit.

The cost is that the second attempt to replace such a member's node can wait for one epoch. A change of owner, at most once in 7 days, and an
owner with a second validator that leaves and joins around the change can still delay a join further.

## Test

`changes_of_an_inactive_member_block_its_displacement_only_until_the_next_freeze` in `crates/ledger/tests/ledger/displacement.rs`. It replaces an
expected failure that required both the change and the join to succeed for the same epoch, which the limit on unproven stake forbids.

A further model tester evaded the rejection by raising the member's stake above the second smallest, since only the stake after the change counted. Another did so by a leave and a join, and under a new owner.
Now its stake at the latest freeze counts too, and the rejection follows a change of owner. The two tests that begin with `inactive_smallest_member_cannot` show it. An inactive member that is not the smallest at the freeze still needs a vote to remove it.

A change of owner still delays a join. That is intended, for the reason below, and
`owner_change_of_an_inactive_member_delays_its_displacement_by_one_epoch_once_in_7_days` asserts its bound in place of an expected failure.
With a further `set_address`, a model tester's join waited for three freezes, because a change of owner was not recorded as a change. Now it is, as
`owner_change_of_an_inactive_smallest_member_counts_as_its_change_for_that_epoch` shows.

An attempt also rejected the change of owner, and passed the expected failure. It was undone: an owner whose key has leaked could then not move its stake for
an epoch, and a thief that had the same key could keep it. That loss is worse than a join that waits for one more epoch. The other two answers break P4 or the limit on unproven stake, as above.
