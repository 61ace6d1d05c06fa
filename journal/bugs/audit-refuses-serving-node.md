# `audit` required `/health/ready`

## Symptom

A model tester found this at `f6db812`. Through a proxy that passes only `/v1/`, it exited with 4.

## Cause

The readiness check had no fallback.

## Fix

`audit` selects its node like `receipt`: a ready node, or else the highest audited epoch. Among nodes that are not ready, a failed
verification takes precedence.

## Cost and limits

A node that is not ready is audited before the next is asked, so without a ready node the audit runs once for each node.

## Test

`an_audit_does_not_require_the_readiness_route` in `crates/cli/tests/api/node_selection.rs` shows it.
