# One `remove` evicted two validators

## How it showed

A model tester found it at `6d5550b`. An owner transferred its validator and joined with another node. A `remove` of
its account removed both.

## Cause

The proposal selected every validator that the account names in any set.

## Fix

An account names its first pending validator in the current, the frozen and the pending set, in that order. The opposite order would
let a thief divert the vote to a second validator.

## Test

`removal_of_one_account_removes_one_validator` in `crates/ledger/tests/ledger/revision_4.rs` shows the bug under
revision 3 of the rules, and the fix under revision 4.
