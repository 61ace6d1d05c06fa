# The relayer relayed nothing if its batch exceeded the balance or a fee cap

## Symptom

A model tester found this in 0.5.0. With 50 pending handoffs, and either 0.1 ether at 20 gwei or a provider that caps a transaction's fee at 1 ether at 120 gwei, no handoff was relayed.
The relayer took the cap's error for a refused replacement, and raised its fee.

## Cause

A batch was halved only until its simulation succeeded, and a simulation has no fees. The [earlier fix](relayer-batch-above-gas-limit.md) covered one of the limits on a transaction's size.

## Fix

A step halves its batch after every failure to send it, down to one handoff, and only that last call may get a raised offer. Matching the errors' texts was rejected: providers have no
codes for these limits, and [texts have already differed](relayer-unknown-refusal-text.md). Remembering the size between steps would save requests, but needs a rule for growing it again.

## Cost and limits

While a provider refuses every transaction, a step with 50 pending handoffs makes six attempts instead of one.

## Test

"a backlog is relayed in smaller batches under …" in `contracts/test/relayer-fees.e2e.ts` has both cases, and a limit on bytes with an unknown error. It also asserts that the tip never rises.
