# A restored chain gave exit code 4

## Symptom

A model tester found this after [the fix for lagging providers](lagging-provider-exit-code.md). A client that had started from a trusted hash
reported a chain that was restored to an earlier epoch as unavailable.

## Cause

Every retired checkpoint without evidence counted as `stale`.

## Fix

A retired checkpoint whose timestamp exceeds that of a trusted checkpoint of a later epoch cannot come from a lagging node. It remains
`RetiredKey`, with exit code 7.

## Cost and limits

The client lacks that key, so it records no evidence, and `verify --state` still accepts the lost receipts.

## Test

`a_newer_checkpoint_of_an_earlier_epoch_is_a_failed_verification` in `crates/cli/tests/api/static_provider/tests.rs` shows it.
