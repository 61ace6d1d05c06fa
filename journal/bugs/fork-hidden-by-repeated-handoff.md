# A repeated handoff hid a fork

## Symptom

A model tester found this at `6d5550b`. A provider of a fork sent its first handoff twice, and `handoff light-client` adopted the fork
although an honest node was listed.

## Cause

The handoffs of two providers were paired by index, and the repetition shifted one list.

## Fix

A page without consecutive epochs is invalid, so equal indices mean equal epochs. The client also compares the valid handoffs and the valid
checkpoint of a provider whose later proof fails.

## Test

`a_fork_with_a_repeated_handoff_is_not_adopted` and `a_valid_handoff_is_compared_even_if_its_provider_fails_afterwards` in
`crates/client/tests/light_client/` failed before the fix.

`a_longer_log_is_accepted_only_with_a_proof_that_it_extends_the_trusted_log` expected an update although its providers served two signed
checkpoints of one height. It now expects that conflict, and checks with the honest checkpoint that a false proof is skipped.
