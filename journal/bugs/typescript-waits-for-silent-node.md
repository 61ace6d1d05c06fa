# The TypeScript light client waited 15 s for a paused node

## Symptom

A model tester found this after [the fix for a partitioned node](typescript-update-from-partitioned-node.md). With a checkpoint interval of 20 s,
`updateState` waited for the timeout of the second node.

## Cause

After an old checkpoint or `not_found`, the operation waited for every open attempt.

## Fix

It abandons nodes that stay silent for another second. A slow node looks silent, so an update still waits if its checkpoint is older than 2 minutes
or a quarter of the trusting period.

## Cost and limits

This let a false `not_found` win, so that error [waits again](not-found-beats-slow-node.md).

## Test

"a light client with an answer leaves a silent node" in `clients/typescript/test/failover.test.ts` shows it.
