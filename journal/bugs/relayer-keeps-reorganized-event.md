# The relayer reported no fork after an EVM reorganization

## Symptom

A model tester found this at `6d5550b`. Each step failed to find the transaction of a removed handoff.

## Cause

The list of accepted handoffs only grew.

## Fix

Each fetched range of blocks replaces its earlier events, and events above the newest block are removed.

## Test

"a fork is reported after a reorganization has removed a later handoff" in `contracts/test/relayer-faults.e2e.ts` failed with the previous
relayer.
