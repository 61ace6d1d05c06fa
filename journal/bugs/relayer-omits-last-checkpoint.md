# The relayer let the contract expire although a newer checkpoint existed

## Symptom

A model tester found this at `6d5550b`. The chain had stopped in the first half of the trusting period.

## Cause

The relayer compared the renewal time with the checkpoint's time, and not with the present.

## Fix

After the renewal time, it sends the newest checkpoint that extends the trust.

## Test

"the last checkpoint of a stopped chain renews the trust" in `contracts/test/relayer-faults.e2e.ts` failed with the previous relayer.
