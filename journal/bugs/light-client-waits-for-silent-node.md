# `light-client` waits 15 s for a silent node

## Symptom

A model tester found this at `6d5550b`. Each update took the whole request timeout.

## Cause

The command's providers had no alternatives, so none was found silent.

## Failed attempt

With linked clients an update took 1.3 s, but the command [ignored a slow provider](slow-provider-not-compared.md) and missed
conflicts, so that change was undone. Only the timeout distinguishes a slow provider from a silent one.

## Fix

A provider is left once it has ignored a probe for 5 s, and another has answered a repeated request with a higher checkpoint whose timestamp
follows the start of the call. A partitioned node or a replayed proof cannot do that.

## Cost and limits

The wait is about 5 s, not 1 s. Beside a fork that still signs checkpoints, one call misses a provider that is silent for 5 to 15 s. So a running
`light-client` uses the full timeout once a minute. `--once` does not.

No rule removes both faults. Until it answers, a provider that is paused for 14 s sends the same as one that is dead: nothing. A call that leaves the dead
one before its timeout therefore misses the paused one's conflict. The full timeout would bring back this bug, also for `verify-balance`, which
has always left a silent node, and would still miss a pause of 16 s. Only a client that fails unless every provider answers misses nothing, and one dead provider then stops it.

## Test

`the_light_client_leaves_a_paused_node_before_the_request_timeout` in `crates/cli/tests/api/static_provider/tests.rs` shows it.
`a_linked_provider_that_is_silent_for_less_than_the_request_timeout_is_compared` in `crates/client/tests/light_client/` is an expected failure.

## Second fix

A provider is now left early [only beside a majority](../decisions/light-client-majority.md), and that test passes.
