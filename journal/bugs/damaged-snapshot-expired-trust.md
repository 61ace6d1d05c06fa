# A damaged snapshot expired a current node's trust

A model tester flipped one bit in the snapshot of a validator whose chain was older than the trusting period. After an immediate restart it stayed
at height 0 and asked for `--trusted-hash`.

## Cause

The snapshot held the node's only trusted key, so the node fell back to the key of genesis.

## Fix

The journal's checkpoint record also names the statement of the node's epoch. Catch-up trusts that hash for one trusting period from the checkpoint's timestamp.

## Test

`a_node_without_its_snapshot_trusts_its_journaled_statement_for_one_period`.
