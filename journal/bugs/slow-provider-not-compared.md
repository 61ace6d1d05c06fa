# `light-client` ignored a slow provider

## Symptom

A model tester found this after [an attempt not to wait for a silent node](light-client-waits-for-silent-node.md). Beside a partitioned node, a
provider whose responses took 1.5 s was ignored, so the client missed a conflict or let its trust expire. Beside a provider with an invalid proof,
a pause of 3 s gave exit code 7.

## Cause

A provider counted as silent after about 1.25 s, and was asked again only if no other had answered. An invalid proof counted as an answer.

## Fix

`light-client` and `verify-balance` give every provider the full request timeout, unless it is silent while another
[proves that the chain advances](light-client-waits-for-silent-node.md). An old proof, an invalid one and `not_found` never end the wait.

## Cost and limits

A silent provider delays `not_found`, and any call on a stopped chain, by 15 s.

## Test

`the_light_client_waits_for_a_slow_provider_although_another_has_answered` and
`a_silent_provider_is_asked_again_after_an_invalid_proof_of_another` in `crates/cli/tests/api/static_provider/tests.rs` show it.
`a_balance_is_compared_with_a_slow_linked_provider` covers `verify-balance`.
