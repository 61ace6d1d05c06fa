# A scan without an index truncated at a damaged group

**Symptom.** A model that read the code found two cases in which one corrupt entry removed the rest of its segment: the
segment's index was lost too, or the segment was open and no snapshot had been written since an upgrade.

**Cause.** A scan cannot pass a corrupt entry, because the Merkle nodes that prove the later ones depend on it. Only the index had those nodes.

**Fix.** Each index and `history/prefix` have a backup file with the same bytes, which replaces a lost or damaged one. The scrubber verifies both
copies of each sealed index, and writes the backups of an upgraded history. A start writes `history/prefix` if there is a snapshot and a copy is missing.

**Rejected.** A trial kept the entries that the next segment's frontier verifies. It still lost all others under the damaged entry's peak. A backup without
the ids' keys would be a ninth of the size, but a look-up by id could then miss an entry of the damaged group.

**Cost.** The log takes 9 more bytes for each entry, and sealing a segment or writing a snapshot creates one more file.

**Limit.** A corrupt entry still truncates its segment if both copies are lost, or the backup has not been written yet.

**Tests.** `a_lost_index_and_a_corrupt_group_in_one_segment_cost_one_group`, `crates/storage/tests/storage/index_backups.rs` and
`damage_before_the_first_snapshot_after_an_upgrade_does_not_truncate_the_history`.
