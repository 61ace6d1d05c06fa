# A restarted relayer never replaced its stuck transaction

## Symptom

A model tester found this at `6d5550b`. At a base fee of 140 gwei, every replacement was refused.

## Cause

The market's fees stood in for the unknown ones, so the pending transaction seemed to be at the limit, and the tip never rose.

## Fix

Until a replacement is accepted, the tip rises at the limit too.

## Cost and limits

That tip first stopped at a tenth of the limit. Another model tester showed that a market tip of that size then kept the transaction stuck. The tenth now
applies only while the base fee is above the limit, when the pending transaction may be at the limit too. Otherwise a provider that keeps refusing can
raise one call's price to `--max-fee-gwei`.

## Test

"the tip rises at a base fee of 140 gwei" in `contracts/test/relayer-faults.e2e.ts` failed with the first relayer, and the case of 7 gwei with the second.
