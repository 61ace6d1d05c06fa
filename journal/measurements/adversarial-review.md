# An adversarial reading of consensus, the engine and sync

## Problem

The simulator's Byzantine nodes alter the messages that an honest node would send. They do not send extra, well-formed
messages at a chosen moment, so 100,000 seeds said little about those. The three crates were read with one question for
each unverified field: what happens if a peer repeats the worst value indefinitely?

## Findings

None breaks P1 to P5. All concern liveness.

| A faulty peer | Effect | Fix | Test |
| --- | --- | --- | --- |
| Certifies a block without one node, stops voting, and claims a height far ahead | The node left the gap to the synchronizer, which serves only committed blocks. With 1 of 4 validators faulty, nothing committed in 30 simulated seconds | A claim, or an expected payload, delays the first fetch by one round timeout and no more | `a_false_height_does_not_prevent_the_fetch_of_a_certified_block` |
| Sends headers for old rounds, or with a copy of the leader's manifest | The current header was evicted, or its shards went to the copy | Evict the lowest round, and give a shard to every header that expects it | `old_and_repeated_headers_neither_evict_the_current_one_nor_take_its_shards` |
| Forwards 24,000 valid transfers to a follower, then an empty message now and then | The follower answered its clients `overloaded` until it led | A node's own queue counts only while it leads | `transactions_forwarded_to_a_follower_do_not_make_it_refuse_clients` |
| Fills the block tree with uncertified blocks | Each fetched ancestor was evicted before the next arrived | Ancestors of the highest certificate are evicted last | `blocks_without_a_certificate_do_not_evict_fetched_ancestors` |
| Serves one block with a proof through any number of descendants | The node stored that proof and served it | Descendants are accepted only after a switch | `a_page_has_descendants_only_after_a_switch` |
| Serves one handoff in each page | It held the catch-up for up to a request timeout for each handoff | Only full pages are accepted | `a_short_page_of_handoffs_is_ignored` |

The second and the last were found by reading and have tests of the fix only. The other four tests failed before their fix.

For the first, always fetching at once would be simpler. It was not chosen, and not measured, because a node that is
far behind, or whose shards are in flight, would then request blocks that it gets anyway.

## Not fixed

- An observer needs no stake. Each may request 16 blocks in 100 ms, which the replica encodes on the commit path, and 16
  of them take all of a validator's subscriptions.
- Blocks above the highest certificate are never evicted, since one of them may be certified elsewhere. While terms
  time out and no certificate forms, each term can add four.
- A node that votes after installing a snapshot, and crashes before that snapshot is on disk, restarts in an earlier
  epoch and does not load the blocks that it voted for. That matters only if every honest voter of a block does so.
