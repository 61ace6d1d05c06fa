# A lost history index was never written again

**Symptom.** A model tester deleted an archive's index file and later flipped one bit in that segment. The next start deleted
12,004 to 68,460 entries.

**Cause.** A segment whose index was rebuilt, or could not be written, stayed open. The scrubber skipped open segments, and a
start truncated them at the first damaged entry. The last segment was exposed in the same way.

**Fix.** A start seals every segment but the last. A repair, a snapshot catch-up and each new segment seal the segments
before them. The scrubber also reads open segments. Each snapshot stores the last segment's index in `history/prefix`, so a
start scans only entries that the journal can replay.

**Cost.** Each snapshot writes about 5 more bytes for each entry of the last segment.

**Limit.** If a segment has a damaged entry when its index is lost, the rest of it still becomes a gap, since no later Merkle
node can be computed.

**Tests.** `a_lost_index_is_written_again_so_that_later_damage_costs_one_group`, `a_failed_index_write_is_repeated`,
`the_scrubber_finds_damage_in_the_open_segment` and
`damage_in_the_open_segment_before_a_snapshot_costs_one_group_at_a_start`.
