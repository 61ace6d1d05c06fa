# A node that restarted without a quorum served no receipts

Model testers restarted a node of a stopped chain. It served its entries, but answered 503 for their receipts and for `/v1/checkpoint`.

## Cause

A signed checkpoint was stored only with a snapshot, about every 500,000 entries.

## Fix

The archive journals each checkpoint when it publishes it, after the commit of its block. A start uses it only if the replay executes that very block.
A start also signs its last checkpoint again if that was unsigned.

## Cost

The journal has one more record for each checkpoint, without a sync of its own.

## Tests

`a_node_that_restarts_alone_has_its_newest_checkpoint` and `a_checkpoint_that_was_unsigned_at_a_restart_is_signed_without_a_commit`.
