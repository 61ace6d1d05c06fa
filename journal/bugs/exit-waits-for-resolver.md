# A command waited for a name server after it had its answer

## Symptom

A model tester found this at `6d5550b`. With silent name servers, a command exited 20 s after its failover.

## Cause

Dropping the Tokio runtime waits for the blocking look-up.

## Fix

The runtime shuts down in the background.

## Test

`a_command_does_not_wait_for_an_abandoned_blocking_task` in `crates/cli/src/main.rs` shows it.
