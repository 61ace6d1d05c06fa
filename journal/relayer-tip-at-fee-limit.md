# A restarted relayer never replaced its stuck transaction

## Symptom

A model tester found this at `6d5550b`. At a base fee of 140 gwei, every replacement was refused.

## Cause

The market's fees stood in for the unknown ones, so the pending transaction seemed to be at the limit, and the tip never rose.

## Fix

Until a replacement is accepted, the tip rises at the limit too.

## Cost and limits

That tip stops at a tenth of the limit, so a pending transaction with a higher tip stays.

## Test

"the tip rises at a base fee of 140 gwei" in `contracts/test/relayer-faults.e2e.ts` failed with the previous relayer.
