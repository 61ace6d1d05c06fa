# One `not_found` blocked the TypeScript light client

## Symptom

A model tester found this at `6d5550b`. If the first node answered `not_found` to `/v1/checkpoint`, every update failed.

## Cause

That code ended the failover, although it has no proof.

## Fix

After `not_found`, the light client asks each other node once, and throws it only if none has a valid proof.

## Cost and limits

A true `not_found` takes a request to each node, and the timeout of a silent one.

## Test

"the light client asks every node once before it reports not_found" in `clients/typescript/test/failover.test.ts` failed before the fix.
