# `verify --state` refused a pipe

## Symptom

A model tester found this after [the evidence check](verify-ignores-evidence.md) was added. `--state /dev/stdin` gave exit code 3.

## Cause

The command resolved every symbolic link, and a link to a pipe has no target path.

## Fix

A link whose target exists but has no path stands for itself.

## Cost and limits

A piped state has no evidence file, so the caller must check for one.

## Test

`a_receipt_is_verified_with_a_state_from_a_pipe` in `crates/cli/tests/api/state_files.rs` shows it.
