# The relayer's offer depended on a provider's error text

## Symptom

A model tester found this at `6d5550b`. After "could not replace existing tx", it repeated the same offer.

## Cause

Only known texts counted as a refused replacement.

## Fix

After any error except a lack of funds, the offer rises once for each replacement timeout. The first attempt did so only if the
provider counted a pending transaction, which not every provider does below the base fee.

## Cost and limits

A provider that failed to accept transactions for other reasons raised the offer too, until
[a later fix](relayer-stuck-after-send-outage.md).

## Test

"the tip rises at a base fee of 20 gwei" in `contracts/test/relayer-faults.e2e.ts` failed with the previous relayer.
