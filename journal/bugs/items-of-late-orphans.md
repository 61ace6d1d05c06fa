# A new leader dropped items whose block it later orphaned

A model reviewer found that a proposer discarded each item that arrived after a block with that item. If the proposer then orphaned that block,
the item waited for its origin's resend.

The proposer now keeps one copy until the block commits or is orphaned. That costs one more item at the verifier for each such copy.

The test is `an_item_that_arrives_after_its_block_is_proposed_only_if_that_block_is_orphaned`.
