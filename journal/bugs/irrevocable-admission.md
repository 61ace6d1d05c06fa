# An admitted account made its admission irrevocable

## How it showed

A model tester found it at `6d5550b`. An admitted account accepted a small validator, so each revocation got
`no_effect`. It then left, and joined with 93% of the stake.

## Cause

Every `admit` for a member of the pending set was rejected, on the assumption that its join had used its admission.

## Fix

A revocation is accepted for any account that has an admission.

## Test

`admission_of_an_account_that_has_accepted_a_validator_is_revocable` in `crates/ledger/tests/ledger/revision_4.rs` shows the bug under
revision 3 of the rules, and the fix under revision 4.
