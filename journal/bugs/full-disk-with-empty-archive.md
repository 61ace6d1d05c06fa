# A new archive could not get a trusted hash from nodes with full disks

**Symptom.** A model tester filled the only validator's disk on a chain that was older than its trusting period, and added an empty archive. The archive stayed in
`trust_expired`, so pruning stayed suspended and the validator could not start.

**Cause.** `handoff trusted-hash` needs a node's API, which the pruning before a start does not serve. That phase also offers only the stored snapshot, which the hash of
a later epoch would not verify.

**Fix.** Its warning `pruning is suspended` names the offered snapshot's epoch and that epoch's hash.

**Cost.** If a handoff followed the snapshot, the archive trusts a retired key while it catches up, as the runbook says.

**Test.** `a_node_with_a_full_disk_names_the_trusted_hash_of_its_offer` in `crates/cli/tests/api/retention.rs`.
