# The TypeScript client rounded an integer in a log page

## Symptom

A model tester found this at `6d5550b`. An epoch of 2^53 + 1 in a rejected withdrawal was returned as 2^53.

## Cause

`JSON.parse` rounds.

## Fix

Such an integer is returned as a decimal string. Refusing the page would let any account block every log stream.

## Cost and limits

The fields that a sender chooses have the type `Uint64`, which is a number or a string. A page with such an integer is parsed twice.

## Test

"an integer of 2^53 or more is returned exactly, as a decimal string" in `clients/typescript/test/failover.test.ts` failed with the previous
client.
