# `--dry-run` showed no fee for a transaction that paid it

## How it showed

A model tester found it at `6d5550b`. The preview of a joiner's vote showed a fee of 0. The vote was rejected and paid 25.

## Cause

The command line had its own, different copy of the rule for free entries.

## Fix

The account route lists `free_actions`, which the ledger computes with the function that charges an entry, and the preview reads that list.

## Test

`preview_shows_the_fee_of_an_action_that_the_owner_may_no_longer_send` in `crates/cli/tests/api/fees.rs`.
