# A leave and a join removed the lock on an owner change

## How it showed

A model tester found it at `6d5550b`. One validator stayed in every set and had three owners in three epochs.

## Cause

A leave deleted the lock, although the following join continued the same validator.

## Fix

The lock stays while the previous, current or frozen set contains the validator. Keeping each lock for its 7 days would let repeated
joins and leaves grow the state without a bound.

## Test

`owner_lock_outlasts_a_leave_while_a_set_contains_the_validator` in `crates/ledger/tests/ledger/revision_4.rs` shows the bug under
revision 3 of the rules, and the fix under revision 4.
