# A restored node spread a discarded later epoch

**Symptom.** A model tester suspected this from the code, and another model reproduced it with real processes. After a recovery with a loss, one node was restored from a backup of the
discarded epoch 3 while the chain was in epoch 1. A validator with an empty disk installed its snapshot. Neither became ready, but both still served lost entries 35 s later.

**Cause.** The [fork check](forks-after-their-own-handoffs.md) began only after a refused offer. Peers in an earlier epoch send such a node no offer until they are far ahead in height.

**Fix.** After 2 s without a commit, a node also checks each validator that reports an earlier epoch or a lower height. So the restored node and its copy record the conflict and stop.
That takes a [newer history](fork-check-stopped-the-wrong-side.md) from more than 1/3 of the node's stake.

**Distant epochs.** Another model tester found that a node 256 or more epochs ahead never stopped: the page that ends at its own epoch was empty. An empty page now leads to the
previous one, as `a_fork_is_detected_if_the_chain_is_more_than_one_page_of_handoffs_behind` shows.

**Cost.** During a stall, a validator that stays behind sends each node up to 256 handoffs every 30 s.

**Open case.** An empty node can still install the discarded history from a peer that has yet to stop, and serves it until its own check ends. Both histories have valid signatures from
genesis, and no statement records a recovery. A node that reaches only such a peer therefore receives the same bytes as one whose only seed is honest, which must catch up.

**Tests.** `a_node_with_a_backup_of_a_discarded_later_epoch_stops` in `crates/cli/tests/api/recovery/forks.rs`.
`an_empty_node_that_reaches_only_a_discarded_history_does_not_download_it` in `crates/sync/tests/sync/catch_up.rs` shows the open case, and is marked `should_panic`.
