# The TypeScript client reported `pruned` while an archive was down

## Symptom

A model tester noticed this in the code of `f6db812`. The error was not retryable, although a later read could succeed.

## Cause

The failover preferred any permanent error to a retryable one.

## Fix

A retryable error of another node outranks `pruned`, as in the command and the Rust light client.

## Cost and limits

While a listed node stays down, an entry that all nodes have pruned is reported as `unreachable`.

## Test

"pruned is reported only if no unavailable node may have the entry" in `clients/typescript/test/failover.test.ts` shows it.
