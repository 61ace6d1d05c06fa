# `receipt` saved the receipt of another position

## Symptom

A model tester noticed this in the code of `f6db812`. The command printed the requested position, whichever receipt the node returned.

## Cause

It never compared the two positions.

## Fix

Another position is an invalid response, and the next node is asked.

## Cost and limits

`receipt` still verifies no proof. `verify` does.

## Test

`a_receipt_of_another_position_is_refused` in `crates/cli/tests/api/node_selection.rs` shows it.
