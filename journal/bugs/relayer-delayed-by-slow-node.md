# One slow node stopped the relayer

## Symptom

A model tester found this at `6d5550b`. With a node that took 9 s for each request, a step outlasted its EVM block's state, or its provider
counted as stalled.

## Cause

A step sent any number of consecutive requests to each node.

## Fix

With several nodes, a step sends no further request to one that has taken 10 s.

## Cost and limits

A slow node still delays a step by up to 20 s, and a conflict that only it can prove [takes several steps](slow-node-hid-fork.md) to report.

## Test

"a step stops asking a slow node, and relays from another" in `contracts/test/relayer-faults.e2e.ts` failed with the previous relayer.
