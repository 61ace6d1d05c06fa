# An honest provider caused exit code 7 or 8

## Symptom

A model tester found this at `6d5550b`. `light-client --once` and `verify-balance` exited with 7 if their node was an epoch behind, and with
8 if one node had pruned the log while the archive was down.

## Cause

A retired key counted as a failed verification, and the last error took precedence over a retryable one.

## Fix

A retired checkpoint that proves no conflict, or a missing handoff, is the retryable error `stale`, which takes precedence over `pruned`.
Both commands then exit with 4.

## Test

`a_retired_key_yields_evidence_only_with_a_valid_conflicting_signature` in `crates/client/tests/light_client/` failed before the fix.

One of the tester's scripts expected an observer to prune after a single seed's confirmation, which is no longer the default. It passes with
that seed named in `archives`, and with no other change.
