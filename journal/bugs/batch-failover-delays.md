# `submit_batch` was slow to reach a live node

## Symptom

A model tester found this at `6d5550b`. It timed out after five silent nodes, and took up to 17 s after twelve stopped ones.

## Cause

One attempt timeout doubled across all nodes, and every retryable error caused a backoff.

## Fix

Each node has its own timeout. Batches and single submissions share one rule: the retry is immediate while an available node has not failed,
except after `overloaded`.

## Cost and limits

A single submission now backs off once every available node has failed it.

## Test

`a_batch_leaves_each_failing_node_without_a_backoff` in `crates/client/tests/failover.rs` and
`the_timeout_of_a_batch_does_not_double_from_node_to_node` show it.
