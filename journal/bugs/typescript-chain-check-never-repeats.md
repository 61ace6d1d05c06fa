# The TypeScript client asked an unused node for its chain only once

## Symptom

A model tester found this at `f6db812`. The chain's node was down during the first read, and the second listed node belonged to another chain.
The client still answered `expired` for a committed transfer 20 s after the first node was back.

## Cause

`ChainCheck` asked all nodes once, and later only the node in use.

## Fix

A request first asks the nodes whose identity is unknown, at most once a second. It waits for them, unless their last attempt timed out.

## Cost and limits

While a node fails without a timeout, one round trip to it delays the requests once a second. After a timeout the request runs in the
background, so reads that precede its response are not compared with that node.

## Test

"a node that failed during the first read is identified later" in `clients/typescript/test/failover.test.ts` shows it.
