# The relayer relayed nothing if its batch exceeded the gas limit

## Symptom

A model tester found this at `6d5550b`. With a limit of 5,000,000 gas and a backlog of 50 handoffs, each step logged `InvalidSignature`.

## Cause

The batch had a fixed size.

## Fix

It is halved until its simulation succeeds, and a transaction's gas stays within the block's limit.

## Cost and limits

An invalid batch costs up to six simulations.

## Test

"a backlog above the block gas limit is relayed in parts" in `contracts/test/relayer-faults.e2e.ts` failed with the previous relayer.
