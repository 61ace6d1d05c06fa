# `deploy --state` ignored a recorded conflict

## Symptom

A model tester found this at `6d5550b`. The new contract was anchored in a lost history and accepted a lost deposit.

## Cause

The command read only the state file.

## Fix

It exits with 7 if an evidence file exists beside the state or the target of its link.

## Test

"deploy refuses a state with a recorded conflict" in `contracts/test/relayer-faults.e2e.ts` shows it.
