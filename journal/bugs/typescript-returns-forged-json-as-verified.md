# Verified TypeScript results contained unauthenticated JSON

## Symptom

A model tester's proxy changed `group_key` in a handoff and `entry` in a receipt. `updateState().handoffs` and
`fetchReceipt().receipt` contained the forged values. The result's own `entry` and `state` were correct.

## Cause

`LightClient` returned the parsed responses, which have more fields than their types declare.

## Fix

It copies only the authenticated fields.

## Cost and limits

A program that read an undeclared field must decode it, with `decodeHandoffStatement` or `decodeCheckpoint`.

## Test

`clients/typescript/test/authenticated-fields.test.ts` failed with the previous client.
