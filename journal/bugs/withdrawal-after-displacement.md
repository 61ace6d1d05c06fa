# A displacer withdrew, and the set lost both members

## How it showed

A model tester found it at `6d5550b`. A member of a late frozen set left, joined again by a displacement and withdrew.

## Cause

A withdrawal had its own copy of the checks of a leave, without `displacement_pending`.

## Fix

Both call `check_leave`. An absent displacer therefore needs a vote to be dropped.

## Test

`displacing_joiner_cannot_free_its_slot_by_a_withdrawal` in `crates/ledger/tests/ledger/revision_4.rs` shows the bug under
revision 3 of the rules, and the fix under revision 4.
