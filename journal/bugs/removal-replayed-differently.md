# A `remove` vote of revision 3 replayed with another outcome

## How it showed

A model tester found it before revision 4 was released. On `6d5550b`, a vote removed a validator by the account of a dropped member. After the
upgrade, the vote replayed as `no_effect`, and every node exited with a conflict.

## Cause

The fix for the removal of two validators added a filter under every rules version. A review of all changes since `6d5550b` found one more
difference: revision 3 counted an owner of two dropped members twice toward the least size of the pending set. An owner could have two because
the record of its dropped member hid its next validator, which also cost it that validator's vote.

## Fix

The filter applies from revision 4, and the count is that of revision 3. From revision 4, an acceptance deletes the records of dropped members.

## Test

In `crates/ledger/tests/ledger/revision_4.rs`: `account_of_a_dropped_member_names_no_validator_in_a_removal`,
`drop_of_revision_3_counts_an_owner_of_two_frozen_members_twice` and `owner_of_a_dropped_member_controls_the_next_validator_that_it_accepts`.
