# Forged handoffs made the contract impossible to halt

## Symptom

A model tester found this at `6d5550b`. After 1,400 handoffs under a stolen key, no report fitted in a transaction.

## Cause

The contract stored two commitments, so a report by a retired key listed every later statement.

## Fix

It stores each epoch's commitment, and a report needs only its key's statement. The relayer sends the full list only if the contract refuses
the short one.

## Cost and limits

A handoff takes 238,735 gas, about 17,000 more. The tests' limit rose by as much, to 242,000.
A deployed contract must be replaced to gain this.

## Test

"a report by a retired key needs no later statement" in `contracts/test/conflicts.test.ts` failed with the previous contract. "a report
lists only the statement of its retired key" in `contracts/test/relayer-faults.e2e.ts` failed with the previous relayer.
