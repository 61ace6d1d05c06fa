# A node served discarded entries under the recovered chain's snapshot

**Symptom.** A model tester let an observer miss a recovery by release 0.5.0, upgraded all nodes, and let the validators prune. The observer installed their snapshot, and served a discarded transfer
at a position that the chain had assigned to another. It is the limit of [an earlier fix](snapshot-without-linking-page.md).

**Cause.** Such a recovery begins no generation, and the peers had no page that linked the logs. The executor marked entries only after generation 0, only above the executed log, and only if the
snapshot's log was longer than the history. The last condition also released discarded entries if the snapshot ended in a gap of the history.

**Fix.** Unless the node's epoch began under protocol version 5 or later, with a handoff that the snapshot has too, the executor marks everything since the last shared handoff.
[The decision](../decisions/unproven-ranges.md#when-a-snapshot-marks-entries) says why later epochs need no mark, and what remains if a third of the stake is Byzantine.

**Cost.** A node that last ran in an epoch of 0.5.0 or earlier withholds that epoch's entries until backfill gets the next one, and up to 65,535 of them permanently if no node has it.

**Tests.** `a_state_beyond_a_gap_withholds_the_entries_that_a_recovery_without_a_generation_can_discard` and `a_state_in_a_gap_releases_no_discarded_entry_before_that_gap`.
