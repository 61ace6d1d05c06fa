# A light client returned an unsigned handoff as verified

## Symptom

A model tester found this at `6d5550b`. A node replaced the fourth handoff of a page by an unsigned handoff to epoch 1 with another key, and
`updateState` returned it. The trusted state was correct.

## Cause

The verifier skips a handoff of a known epoch without verifying it, so that concurrent relayers do not fail. Both light clients returned the
whole page.

## Fix

Both clients require a page to have consecutive epochs from the first unknown one, so the verifier skips none. The audit and the relayer
already did. `handoff verify` returns no handoffs.

## Test

`an_unsigned_handoff_of_an_earlier_epoch_is_neither_returned_nor_evidence` in `crates/client/tests/light_client/`, and "the light client
refuses a page that repeats an epoch without a signature" in `clients/typescript/test/failover.test.ts`. Both failed before the fix.
