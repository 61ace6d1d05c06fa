# `light-client` waits 15 s for a silent node

## Symptom

A model tester found this at `6d5550b`. Each update took the whole request timeout.

## Cause

The command's providers had no alternatives, so none was found silent.

## Failed attempt

The bug is open. With linked clients an update took 1.3 s, but the command [ignored a slow provider](slow-provider-not-compared.md) and missed
conflicts, so that change was undone. Only the timeout distinguishes a slow provider from a silent one.

## Test

`the_light_client_leaves_a_paused_node_before_the_request_timeout` in `crates/cli/tests/api/static_provider/tests.rs` is expected to fail.
