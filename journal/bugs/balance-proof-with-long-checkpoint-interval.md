# `verify-balance` failed with a checkpoint interval above 3 s

## Symptom

A model tester found this at `6d5550b`. With an interval of 10 s, most calls after a payment exited with 4.

## Cause

A node waits 3 s for a checkpoint, and each new request required a later one.

## Fix

The command retries for up to 65 s with a fixed `min_position`, while the chain commits barriers. A longer wait in the node was rejected,
since it would exceed the clients' timeouts.

## Cost and limits

A caller of an SDK must itself pass `min_position` and retry.

## Test

`a_balance_is_verified_with_a_long_checkpoint_interval` in `crates/cli/tests/api/node_selection.rs` shows it.
