# A partitioned node let the TypeScript light client's trust expire

## Symptom

A model tester found this at `6d5550b`. Every `updateState` succeeded without progress until `trust_expired`, although the second node was
current.

## Cause

Any valid checkpoint was a success, whatever its age, and a node that succeeds stays first.

## Fix

A checkpoint that is more than 5 s old is only a fallback. Each other node is asked once, and the newest update is taken.

## Cost and limits

With a stopped chain, a long checkpoint interval or a fast clock, each update asks every node, and waits for the timeout of a silent one. If
only stale nodes answer, the call succeeds and renews nothing.

## Test

"an old checkpoint of the first node does not end an update" in `clients/typescript/test/failover.test.ts` failed with the previous client.
