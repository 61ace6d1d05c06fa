# The relayer skipped a page of accepted checkpoints in every pass

A model tester found it. With an RPC failure in every second step, a lost checkpoint was never reported.

## Cause

The scan advanced before its page was compared.

## Fix

It advances only if the step has read the contract and verified the checkpoint of a node. A failure for one checkpoint of a page still
defers that checkpoint to the next pass, so that a withheld proof cannot block the scan.

A second model tester showed that a failure whose period divides the length of a pass then hid the same checkpoint in every pass. A node that needs several steps
for its answers is such a failure. The last page of a pass now repeats with a probability of 1/2, so the phase drifts. Repeating each failed page was rejected,
because one node that is down would slow the whole scan.

## Test

`contracts/test/relayer-scan.test.ts`.
