# The relayer skipped a page of accepted checkpoints in every pass

A model tester found it. With an RPC failure in every second step, a lost checkpoint was never reported.

## Cause

The scan advanced before its page was compared.

## Fix

It advances only if the step has read the contract and verified the checkpoint of a node. A failure for one checkpoint of a page still
defers that checkpoint to the next pass, so that a withheld proof cannot block the scan.

## Test

`contracts/test/relayer-scan.test.ts`.
