# A node of another chain made a paid transfer refused or expired

## Symptom

A model tester found this at `6d5550b`. With such a node second in the list and the first node down, a committed transfer was reported as
`invalid_transaction` and as `expired`, and `entries` returned the other chain's cursor.

## Cause

The clients took the first answer, and are not told which chain they serve.

## Fix

`invalid_transaction` is final only if every listed node answers it. `expired` stays final, because a node verifies the signature first.
Before a read, the command and the TypeScript `Client` compare the `chain_id` and the `genesis_hash` of all nodes that answer, and fail if
two differ. That also reveals the mistake while the first node runs. Following the majority was rejected on paper, since it can be the wrong
chain.

## Cost and limits

An invalid transaction takes one request for each node, and its outcome is unknown while a node is down. A silent node anywhere in the list
delays a command, or the first read of a `Client`, by about a second. One node that claims another chain stops all reads until it is
removed. If only nodes of the wrong chain answer, a read still returns their answer, because that case equals a correct list with failed
nodes.

## Test

`reads_refuse_nodes_of_two_chains_with_one_name` in `crates/cli/tests/api/node_selection.rs` and two tests in
`clients/typescript/test/failover.test.ts` failed before the fix. `a_node_of_another_chain_cannot_rule_out_a_commit` covers the Rust SDK.

`an_invalid_transaction_is_not_retried` asserted the faulty rule. `a_transaction_is_invalid_once_every_node_has_refused_it_once` replaces
it.
