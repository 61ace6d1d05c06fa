# `audit` did not ask the next node

## Symptom

A model tester found this at `6d5550b`. It exited with 4 if the first node failed after its readiness check.

## Cause

Only the readiness check used the failover.

## Fix

A failed request moves the whole audit to the next node.

## Cost and limits

The audit then starts again at genesis.

## Test

`an_audit_leaves_a_node_that_fails_after_its_readiness_check` in `crates/cli/tests/api/node_selection.rs` shows it.
