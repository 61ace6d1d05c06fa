# A start without snapshots truncated the last history segment

**Found** by reading the code. On processes, the only archive lost its snapshots and both `history/prefix` files, and had one flipped bit in its last segment. Its start deleted the rest of that file, although the validator had pruned those entries.

**Cause.** The start took every tail after its snapshot for a torn write that the journal would replay. Without a snapshot it starts at position 0, and its pruned journal replays nothing.

**Fix.** The tail is removed only after the whole journal is replayed, or by an append. [Otherwise it stays](../decisions/tails-of-entries-files.md), or moves to a file of its own if a recovery may have discarded it.

**Tests.** `a_start_without_a_snapshot_keeps_the_tail_for_the_snapshot_of_a_peer` and `a_quarantined_tail_keeps_its_bytes_and_no_page_restores_it` in `crates/storage/tests/storage/tails.rs`. `a_tail_after_the_snapshot_is_removed` asserted the truncation, and now does so after a replayed journal.
