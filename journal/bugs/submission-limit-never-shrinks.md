# The limit of active submissions never shrank

## Symptom

A model found this by reading the code. After `set_nodes` with fewer nodes, submissions would wait inside a node's client, without the
queue's deadline.

## Cause

Permits were only added.

## Fix

Permits above the limit are discarded when they are next acquired.

## Test

`the_limit_of_active_submissions_shrinks_with_the_node_list` in `crates/client/src/failover/mod.rs` shows it.
