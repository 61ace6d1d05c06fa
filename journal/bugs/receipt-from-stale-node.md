# The deposit procedure rejected a valid deposit

## Symptom

A model tester found this at `6d5550b`. While the first node was partitioned across a handoff, `receipt` saved that node's old checkpoint,
and `verify` exited with 7 on every repetition.

## Cause

`receipt` took the first answer, and a node serves receipts also while it is behind.

## Fix

`receipt` moves on from a node that is not ready. If none is ready, as on a stopped chain, it saves the highest checkpoint. Always taking
the highest was rejected on paper: the command has no key, so one lying node would always win.

## Cost and limits

Each receipt takes one more request. A handoff between `receipt` and `verify`, or before a node notices its partition, still gives exit code
7, so the exchange guide says to repeat both commands.

## Test

`a_receipt_comes_from_a_node_that_is_not_ready_only_as_a_fallback` in `crates/cli/tests/api/node_selection.rs` fails with the previous
program.
