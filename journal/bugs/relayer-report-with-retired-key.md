# The relayer could not report a checkpoint whose key it had retired

## Symptom

A model tester found this at `6d5550b`. Two nodes' checkpoints conflicted, and each report was refused with `RetiredKey`.

## Cause

That report never had `statements`.

## Fix

All reports of checkpoints get their statements from one function.

## Test

"conflicting checkpoints are reported after one key has retired" in `contracts/test/relayer-faults.e2e.ts` failed with the previous relayer.
