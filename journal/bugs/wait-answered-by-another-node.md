# `wait` succeeded while its node was down

## Symptom

A model tester found this at `6d5550b`. With two nodes in `HANDOFF_NODE`, the rolling upgrade continued and stopped the chain.

## Cause

`status` and `wait` failed over, although they describe one node.

## Fix

They ask only the first node, and the runbook's step has `--node`. `wait --epoch` alone concerns the chain, and asks the first ready node.

## Cost and limits

A script that relied on that failover must name a running node first.

## Test

`no_other_node_answers_for_the_state_of_the_first` in `crates/cli/tests/api/node_selection.rs` shows it.
