# A scan without an index truncates at a damaged group

**Symptom.** A model that read the code found two cases in which one corrupt entry removes the rest of its segment: the
segment's index is lost too, or the segment is open and no snapshot has been written since an upgrade.

**Cause.** A scan cannot pass a corrupt entry, because the Merkle nodes that prove the later ones depend on it.

**Fix.** A start writes `history/prefix` if there is a snapshot and the file is missing. The case of the lost index is open,
and no fix was tried: the rest of that segment has to come from a peer. A scan could search for the next valid frame, but the history's
checksums have no salt, so it must not take bytes inside a damaged transaction for one. The entries that it finds would have no proofs.

**Tests.** `damage_before_the_first_snapshot_after_an_upgrade_does_not_truncate_the_history`, and
`a_lost_index_and_a_corrupt_group_in_one_segment_cost_one_group`, which is expected to fail.
