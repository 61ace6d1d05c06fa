# TypeScript waited 300 s for an incomplete body

## Symptom

A model tester found this at `6d5550b`. If a response stopped within its body and a garbage collection followed, the attempt ignored its
timeout.

## Cause

With `redirect: "error"`, Node.js 20 stops applying the signal of `fetch` to the body after a garbage collection.

## Fix

The stream that limits the body takes the signal itself, also for heartbeats.

## Test

"an incomplete body times out after a garbage collection" in `clients/typescript/test/failover.test.ts` failed before the fix.
