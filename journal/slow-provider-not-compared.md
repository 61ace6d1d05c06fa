# `light-client` ignored a slow provider

## Symptom

A model tester found this after [an attempt not to wait for a silent node](light-client-waits-for-silent-node.md). Beside a partitioned node, a
provider whose responses took 1.5 s was ignored, so the client missed a conflict or let its trust expire. Beside a provider with an invalid proof,
a pause of 3 s gave exit code 7.

## Cause

A provider counted as silent after about 1.25 s, and was asked again only if no other had answered. An invalid proof counted as an answer.

## Fix

`light-client` gives every provider the full request timeout again. `verify-balance` asks a silent provider again unless another has sent a valid
proof, a conflict or `not_found`.

## Cost and limits

A silent provider delays each update by 15 s. It remains open, as at `6d5550b`, that `verify-balance` does not compare a slow provider once another
has answered. It refuses a state in which `light-client` has recorded the conflict.

## Test

`the_light_client_waits_for_a_slow_provider_although_another_has_answered` and
`a_silent_provider_is_asked_again_after_an_invalid_proof_of_another` in `crates/cli/tests/api/static_provider/tests.rs` show it.
`a_balance_is_compared_with_a_slow_linked_provider` is expected to fail.
