# The relayer exited if its provider was behind the deployment

## Symptom

A model tester found this after [the check for missing code](relayer-address-without-code.md). One answer from the block before the deployment
gave exit code 2.

## Cause

Missing code at any block counted as a wrong address.

## Fix

Missing code is fatal only at a block that is newer than the relayer's start by the permitted clock drift.

## Cost and limits

A wrong address is logged in each step for 10 minutes before the relayer exits. The test of that exit now mines such a block first.

## Test

"the relayer waits for a provider that is behind the deployment" in `contracts/test/relayer-faults.e2e.ts` shows it.
