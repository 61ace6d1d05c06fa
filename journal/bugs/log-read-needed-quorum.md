# A stored vote was unreadable without a quorum

## How it showed

A model tester found it before revision 4 was released. On a chain with a fee, a node without a quorum answered `stale` for each log page with a
vote after its latest checkpoint.

## Cause

Since an owner without free entries pays, only a state that includes the vote shows its fee. The route had the state of the latest checkpoint,
and got a later one only through a read barrier.

## Fix

The replica's status includes the executed state, which the replica already holds, and the route reads the fees from it. The cost was not measured.

## Test

`node_without_a_quorum_serves_a_free_entry_after_its_latest_checkpoint` in `crates/cli/tests/api/governance.rs`.
