# The contract accepted two transfers at one position

## Symptom

A model tester found this at `6d5550b`. After a restore that lost entries but no handoff, the relayer relayed the restored chain, and
`verifyTransfer` accepted both histories.

## Cause

The relayer compared checkpoints only among the nodes of one step, which agree after a restore. Once the restored chain had passed the lost
one in height and log size, the contract had no function that could verify the conflict.

## Fix

The relayer compares each node's checkpoint, by consistency proofs, with the contract's and with the highest one of its earlier steps. The
new function `reportConflictingLogs` verifies such a proof. It can use the stored checkpoint as one side, because a restarted relayer lacks
that signature. These reports list the statements that a retired key needs.

## Cost and limits

Deployment takes 3,012,488 gas instead of 2,770,456, a handoff 22 more, and a transfer under a new checkpoint 277 more. A step makes two
more RPC requests, and one more for each node. The contract still accepts both histories until the report is mined. A deployed contract
lacks the new function, so if a conflict needs it, the relayer logs the evidence and exits with 7.

## Test

The five tests of `contracts/test/relayer-restore.e2e.ts` failed with the previous relayer. `contracts/test/conflicts.test.ts` checks that
only a divergent log halts the contract.
