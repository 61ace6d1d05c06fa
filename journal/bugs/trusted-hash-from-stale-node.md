# `trusted-hash` printed the hash of an ended epoch

## Symptom

A model tester found this at `6d5550b`. After a recovery with a loss, the hash came from a partitioned observer, and lost receipts verified
from it.

## Cause

The command took the first node that answered, ready or not.

## Fix

It shares the rule of `receipt`: a ready node is preferred. If none is ready, the node with the newest block is used, with a warning. The
status and the handoff come from one node.

## Cost and limits

If only a stale node answers, its hash is still printed, because the command must work on a stopped chain.

## Test

`the_trusted_hash_does_not_come_from_a_stale_first_node` in `crates/cli/tests/api/node_selection.rs` shows it.
