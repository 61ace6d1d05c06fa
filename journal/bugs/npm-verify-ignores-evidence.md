# `npm run verify` ignored a recorded conflict

## Symptom

A model tester verified a transfer that a recovery had discarded, although `STATE.evidence.json` existed. `handoff verify` exited
with 7.

## Cause

Of the two TypeScript programs that take `--state`, only `handoff-relayer deploy` looked for the file.

## Fix

Both call `findEvidencePath`, and exit with 7.

## Cost and limits

A program that calls `parseTrustedState` itself must also look for the file.

## Test

"verify refuses a state with a recorded conflict" in `contracts/test/verify.test.ts` failed with the previous tool.
