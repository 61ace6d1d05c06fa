# `submit_batch` could exceed the limit of a body

## Symptom

A model found this by reading the code. A batch of large transactions would be refused by every node.

## Cause

It was split only by count.

## Fix

It is also split by its encoded size.

## Cost and limits

Each transaction is encoded once more.

## Test

`a_batch_above_the_body_limit_is_split` in `crates/client/tests/failover.rs` shows it.
