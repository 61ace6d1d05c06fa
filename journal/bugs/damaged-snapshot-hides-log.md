# A damaged snapshot hid an archive's whole log

**Symptom.** A model tester flipped one bit in the snapshot of an archive on a recovered chain, whose log had a permanent gap. The archive fetched a snapshot, became ready, and responded with
`history_unavailable` for every entry, also after a restart.

**Cause.** Without a state, the executed log was empty, so the executor marked the whole history as unproven. The release required that no gap ended above the range's start.

**Fix.** A proof of a prefix [releases the range below it](../decisions/unproven-ranges.md), across gaps. The snapshot's handoffs prove most of the log before the state is installed, and the first
backfilled page proves the rest.

**Cost.** Two more small synced writes in such a catch-up.

**Tests.** `a_proof_releases_one_log_across_its_gaps_but_not_an_earlier_range` and `a_handoff_proves_the_entries_of_a_node_that_has_lost_its_state`.
