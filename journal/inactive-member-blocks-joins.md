# An inactive member of a small full set can block joins

## How it showed

A model tester found it. With stakes of 1000, 1000, 1000 and 900 in a full set, the inactive smallest member sent `set_address`, and each join
above 900 got `too_much_unproven_stake`.

## Cause

The accepted change keeps the member beside the joiner for one epoch, and the stake of both is unproven.

## Fix

It is open. Displacing the member at once would void an accepted change, which breaks P4. Skipping the limit would let an absent joiner stall the
handoff. Rejecting the changes of an inactive member would prevent the replacement of a lost node. Each is worse than the rejection, which
loses nothing and which a `remove` or `admit` vote ends. The options were compared by reasoning.

## Test

`change_of_an_inactive_member_does_not_block_its_displacement` in `crates/ledger/tests/ledger/displacement.rs` is an expected failure.
`removal_or_admission_permits_a_join_that_an_inactive_member_blocks` covers both votes.
