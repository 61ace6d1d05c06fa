# One slow peer held a lagging node in the block pipeline

**Found** by a tester, in the first version of [the pipeline](../decisions/lagging-nodes-at-the-peak.md). Only one peer, on 8 Mbit/s, still had an observer's next blocks. The observer stayed stale although three fast peers were connected.

**Cause.** The pipeline asks for no snapshot, each page cleared the refusals, and nothing checked that the node gained on the chain.

**Fix.** If 3 s bring less than 3.3 s of chain time while the replica has no page, the node asks another validator what follows. Pages go to the source with the shortest expected delay.

The tester's script then served 25.8 s after the partition, and 22.1 s without the longer journal, in one run each. Release 0.6.0 took 0.5 and 3.4 s, so that case is still slower. The observer spent the time in a download that had begun with
the slow peer. Probably that peer's late chunks kept their slots in the window until they arrived, which is not confirmed.

**Test.** `a_snapshot_replaces_the_only_peer_with_the_blocks_if_that_is_slower_than_the_chain` in `crates/sync`.
