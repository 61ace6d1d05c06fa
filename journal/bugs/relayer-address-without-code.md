# The relayer ran forever with a wrong `--contract`

## Symptom

A model found this by reading the code. It logged a failed provider in each step.

## Cause

An empty answer counted as a failure of the provider.

## Fix

Until the contract has answered once, missing code ends the relayer with exit code 2, unless another provider works or the block
[may precede the deployment](relayer-exits-on-lagging-provider.md).

## Test

"an address without code ends the relayer with code 2" in `contracts/test/relayer-faults.e2e.ts` failed with the previous relayer.
