# One batch puts 1,000 transfers into blocks for one fee

A model tester sent one node a batch of 999 transfers that expire 1.9 s after `max_expiry_ms`, and a last transfer that empties the
account. After five such batches, a peer's journal held about 5,000 transfers, and 5 fees were paid. With valid expiries, 5,000 were paid.

The API and validators' streams allow 2 s above `max_expiry_ms`. The leader proposes such transfers at once, and execution skips them.
`submit_item` reserves fees as if transfers executed in the order of admission, but the last one executes first.

On a chain with a fee, a node now answers such a transfer with `overloaded` until its own clock shows that a block can execute it. That
costs a client with a fast clock and the longest expiry up to 2 s of retries. A node whose clock is ahead of the leader's still admits
transfers early by that difference, up to 2 s. `a_transfer_with_a_fee_is_admitted_only_once_a_block_can_execute_it` in
`crates/mempool/tests/mempool/` shows the fix.
