# A node that fell behind at the peak did not return

**Found** in runs on 170 hosts at 100,000 transfers/s. Nodes without a fault were stale for up to 33 s, and returning ones took up to 900 MiB.

**Cause.** One page of blocks for each round trip is no more than the chain commits. Meanwhile the node kept the new blocks decoded.

**Fix.** [Ranges from several peers, and a compressed backlog](../decisions/lagging-nodes-at-the-peak.md).

**Tests.** `crates/sync/tests/sync/block_ranges.rs`, `crates/consensus/tests/rules/backlog.rs`, `two_full_pages_of_the_synchronizer_wait_and_one_of_an_upstream` in `crates/engine`, and `chunk_spiller.rs` in `crates/chain`.
