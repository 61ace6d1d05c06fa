# `--field` altered a Thai or Hindi reference

## Symptom

A model tester found this at `6d5550b`. A vowel sign was printed as an escape sequence.

## Cause

`char::escape_debug` escapes every combining mark and joiner.

## Fix

Only control characters, line separators and the controls of text direction are escaped.

## Cost and limits

A line feed still prints like a backslash and an `n`. `--json` distinguishes them.

## Test

`text_keeps_combining_marks_and_joiners` in `crates/cli/src/output.rs` shows it.
