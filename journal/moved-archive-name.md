# Pruning misses a move of an archive's DNS name

**Symptom.** A model found this by reading the code. After an archive's name moves to another host, the previous host's confirmations still permit
pruning, so the new host may never get those entries.

**Cause.** A seed's name is resolved only for a dial, and no dial happens while its connection lasts.

**State.** The bug is open, and no fix was tried. A periodic look-up must not open a further connection each time that a name rotates among several hosts.

**Test.** `a_seed_loses_its_name_when_the_name_moves_to_another_host` in `crates/network/tests/mesh.rs` is marked `should_panic`.
