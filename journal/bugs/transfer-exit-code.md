# `transfer` paid and exited with 1

## Symptom

A model tester found this at `6d5550b`. With standard output on a full disk, or with an unknown `--field`, the transfer committed and the
command exited with 1. A script that retries pays twice.

## Cause

The error of printing was classified like any other.

## Fix

Every command that submits exits with 6 in that case, and names the id and the position. Exit code 0 was rejected on paper, because the
script would read an empty result.

## Test

`a_commit_that_cannot_be_printed_exits_as_outcome_unknown` in `crates/cli/tests/api/outcomes.rs` fails with the previous program.
