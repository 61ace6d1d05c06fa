# A node installed another fork's snapshot if no peer sent the linking page

**Symptom.** The model that worked on [a related bug](snapshot-of-another-fork.md) found this remaining case. If no peer sent the log page
at the end of a node's history within 3 s, the node installed a snapshot unchecked, even one of another fork.

**Cause.** The check had a timeout, because all peers may have pruned that position. It did not tell silence from a refusal.

**Fix.** The node [waits](../../docs/protocol/catch-up.md#catch-up) until some peer has refused and the connected peers that have not hold at most 1/3 of the
stake. An invalid page counts as a refusal, since its sender could refuse as well.

**Cost.** A slow link must carry the page before the installation. With a silent peer and without a connected quorum, the wait is 30 s.

**Limit.** Peers that have pruned the position hold nothing that relates the two logs, so their snapshot is still installed unchecked.

**Tests.** `snapshot_of_another_log_is_not_installed_while_its_peers_withhold_the_log_page` and
`only_silent_peers_with_more_than_a_third_of_the_stake_delay_a_snapshot_indefinitely`.
