# An intact node installed another fork's snapshot

**Symptom.** A model tester rolled four validators back without `--restored`. An intact archive installed their snapshot,
became ready, and served its own entry inside their log.

**Cause.** Nothing related the log of a snapshot to the local log, backfill did not compare a page with the entries before
its gap, and a page of blocks that did not link to the head was discarded without verification.

**Fix.** During a download, the node requests the log page at the end of its history, which proves the checkpoint's frontier
there. The executor compares a snapshot whose log ends within the history. Backfill compares each page, and the scrubber
compares adjacent segments, which finds a log that an earlier release mixed. A certified page at the next height with another
parent is also a conflict. Each conflict is stored in `history/conflict` with its evidence, and stops the node at every
start.

**Cost.** A snapshot catch-up fetches one more page of up to 512 KiB, in parallel with the chunks. If no peer answers that
request, the installation waits for up to 3 s.

**Limit.** If the peers lack that page, the node installs the snapshot and serves its earlier entries until backfill gets
the page. Waiting for it would keep a node out of a network whose peers have all pruned that position.

A fork that began before the node's epoch needs [another check](forks-after-their-own-handoffs.md).

**Tests.** `snapshot_of_another_log_is_not_installed_if_one_peer_proves_the_conflict`,
`a_state_with_a_different_or_shorter_log_is_not_installed`, `only_a_certified_page_with_another_parent_stops_the_node`,
`backfill_does_not_join_two_different_logs` and `the_scrubber_finds_adjacent_segments_of_different_logs`.
