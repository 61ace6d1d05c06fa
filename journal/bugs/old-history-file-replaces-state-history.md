# An outdated history file replaced the history of a state

A model tester found it. After an SDK had advanced a state file of the command, a lost handoff yielded no evidence.

## Cause

`LightClient::with_history` preferred any nonempty history, even one that does not lead to the state.

## Fix

It applies `retain_trusted` first, and keeps the history of the state if nothing remains.

## Test

`an_outdated_history_does_not_replace_the_history_of_the_state` in `crates/client/tests/light_client/`.
