# A restored node's `not_found` hid a conflict

## Symptom

A model tester found this at `6d5550b`. `verify-balance` proved a lost balance from a partitioned observer, although the restored node was
listed too.

## Cause

The command [ignored the evidence file](verify-ignores-evidence.md). Without that file, the light client also compared only providers that
returned a proof.

## Fix

After an error response, the light client verifies that provider's newest checkpoint and compares it with the others.

## Cost and limits

Each error response costs one more request and its verification.

## Test

`a_provider_that_lacks_the_account_is_compared_by_its_checkpoint` in `crates/client/tests/light_client/` shows it.
