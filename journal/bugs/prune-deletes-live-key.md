# `keys prune` deleted a live key

## Symptom

A model tester found this at `6d5550b`. A node of a rehearsal with the same chain name listened on `api_address`. `keys prune` removed the
key that the real chain's current set named.

## Cause

The command compared the chain id, which depended only on the name.

## Fix

It requires the node's `genesis_hash` to be that of the configured genesis file.

## Cost and limits

The command refuses a node of release 0.3.0, which reports no genesis hash.

## Test

`pruning_keys_refuses_a_node_of_another_genesis_with_the_same_name` in `crates/cli/tests/api/node_selection.rs` fails with the previous
program.
