# A partitioned node held each long poll to its end

## Symptom

A model tester found this at `6d5550b`. Each page of `entries --wait-seconds 30` took 33 s if the first node was partitioned.

## Cause

The node took its read barrier only after `wait_ms`.

## Fix

Once a second, a poll on a node that is not current takes a barrier, and ends with `stale` if that times out. The poll of `/v1/status` is
local, and continues.

## Test

`a_stale_node_ends_a_long_poll_early` in `crates/cli/tests/api/node_selection.rs` shows it.
