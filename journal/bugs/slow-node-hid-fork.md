# The relayer never reported a slow node's fork

## Symptom

A model tester found this after [the limit on a step's delay](relayer-delayed-by-slow-node.md). With a second `--api`, a restored node whose
responses took 2.5 s never halted the contract.

## Cause

The search for the fork needed more than 10 s of consecutive requests, and started again in each step.

## Fix

A step reuses the node's responses if the previous step reached the limit, so the search resumes.

## Cost and limits

A slow node's responses can be 32 steps old. The contract still verifies all of them.

## Test

"a fork is reported from a node that needs several steps" in `contracts/test/relayer-faults.e2e.ts` shows it.
