# Stake changes ignored the parameters of their effective epoch

## How it showed

A model tester found it at `6d5550b`. After a vote for `max_validators = 4` in epoch 1, a join gave that epoch five members.

## Cause

Joins, leaves, stake changes, withdrawals and removals each read the parameters of the current epoch.

## Fix

They all read the parameters of the set that they change, from `get_set_parameters`, and one function checks `min_validators` in the
pending set. A relaxed limit therefore also applies as soon as its vote has passed.

## Test

`stake_change_meets_the_parameters_of_its_effective_epoch` in `crates/ledger/tests/ledger/revision_4.rs` shows the bug under
revision 3 of the rules, and the fix under revision 4.
