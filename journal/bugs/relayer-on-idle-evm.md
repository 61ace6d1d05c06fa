# The relayer stopped on an idle EVM network

## Symptom

A model tester found this at `6d5550b`. On a network that produces blocks only for transactions, no handoff was relayed once the newest
block was 10 minutes old.

## Cause

A simulation has the time of the newest block, so the contract refused the handoff with `FutureTimestamp`, and nothing caused a newer block.

## Fix

After that refusal, the relayer sends a call without effect if the pending block is more than 5 minutes ahead of the newest. Simulating on
the pending state was rejected on paper, since it includes the transaction that may need a replacement. The first attempt sent an empty
`verifyHandoffs`, which reverts too if the anchor is ahead of the block. The call is now `progress()`.

## Cost and limits

On such a network, a handoff takes one more transaction and one more step.

## Test

"a handoff is relayed although the newest EVM block is an hour old" in `contracts/test/relayer-faults.e2e.ts` failed with the previous
relayer.
