# `submit` skipped the reachability check of a new owner

## Symptom

A model tester found this at `6d5550b`. An acceptance and a rotation in one command committed keys that no node held.

## Cause

The check passed any sender that was not yet in the pending set.

## Fix

The address also comes from the sender's acceptance or join among the submitted files.

## Test

`a_rotation_that_follows_an_acceptance_needs_a_reachable_node` in `crates/cli/tests/api/node_selection.rs` shows it.
