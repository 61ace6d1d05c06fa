# Some commands abandoned the only current node after a short pause

## Symptom

A model tester found this at `6d5550b`. `verify-balance` exited with 4 if the current node paused for 2 s and the other was partitioned.
`transaction` and `light-client` had the same defect.

## Cause

Only `Nodes::query` asked a silent node again.

## Fix

The light client and the transaction look-up do so too, with the full timeout, if no other node has an answer.

## Cost and limits

If that node stays silent, the failure takes 15 s longer.

## Test

`a_paused_node_is_asked_again_if_no_other_has_the_answer` in `crates/cli/tests/api/node_selection.rs` shows it.
