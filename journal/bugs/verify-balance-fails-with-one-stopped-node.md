# `verify-balance` stopped waiting for a checkpoint if one node was down

## Symptom

A model tester found this at `f6db812`. With `checkpoint_interval_ms = 15000` and one of four listed nodes stopped, it exited with 4.

## Cause

The command retries only `history_unavailable`. The light client ranked all retryable errors equally and returned the last.

## Fix

`history_unavailable` outranks the other retryable errors.

## Cost and limits

Each retry asks the stopped node again.

## Test

`verify_balance_waits_for_a_checkpoint_while_one_node_fails` in `crates/cli/tests/api/node_selection.rs` shows it.
