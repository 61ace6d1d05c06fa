# `status` and `wait` ignored `--genesis-hash`

A model tester found it. Both exited with 0 for a node of another chain.

## Cause

They ask only the first node, and bypassed the chain check of `Nodes::query`.

## Fix

`Nodes::fetch_node_status` compares the hash first. With the option, that costs one more request.

## Test

`a_submission_refuses_nodes_of_two_chains_with_one_name` in `crates/cli/tests/api/node_selection.rs`.
