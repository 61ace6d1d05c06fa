# `light-client` waited 15 s for a silent node

## Symptom

A model tester found this at `6d5550b`. Each update took the whole request timeout.

## Cause

The command's providers had no alternatives, so none was found silent.

## Fix

It uses linked clients, as `verify-balance` does.

## Test

`commands_leave_a_paused_node_before_the_request_timeout` in `crates/cli/tests/api/node_selection.rs` shows it.
