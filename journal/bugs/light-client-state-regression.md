# Two light clients moved a state file back

## Symptom

A model tester found this at `6d5550b`. A running `light-client` with a stale provider replaced the newer state that another process had
saved, and a retired key verified again.

## Cause

Each process read the file once, and replaced it after every update.

## Fix

Each update holds a lock on `STATE.lock`, and starts from the saved state if another process has changed it. Refusing a second process was
rejected on paper, because it would break scripts that run `--once` concurrently.

## Cost and limits

A process that is suspended during an update blocks the others, which print the name of the lock.

## Test

`a_running_light_client_adopts_the_state_and_the_conflict_of_another` in `crates/cli/tests/api/state_files.rs` fails with the previous
program.
