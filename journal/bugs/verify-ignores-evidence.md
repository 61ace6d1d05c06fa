# `verify --state` ignored a recorded conflict

## Symptom

A model tester found this at `6d5550b`. With `STATE.evidence.json` present, `verify --state` accepted two different transactions at one
position.

## Cause

Only `light-client` looked for the file, and only at its start.

## Fix

`verify` and `verify-balance` check it too, and `light-client` checks it before each update. `verify-balance --state` writes the file if it
finds a conflict. A failed write of the evidence no longer replaces exit code 7.

## Test

`no_command_uses_a_state_with_a_recorded_conflict` in `crates/cli/tests/api/state_files.rs` fails with the previous program.
