# A seed's dial restored a path that drops large packets

**Symptom.** A model found this in a review of [the padding check](path-drops-large-packets.md), and a test confirmed it. If a path dropped only a seed's large packets,
the node connected again after each timeout, so no relay replaced that path.

**Cause.** Only the receiving end times out on such a path. It asked for padding by the identity that it dialed, and the dial of a seed names none.

**Fix.** The dial of a seed asks for padding while any listed identity has timed out.

**Test.** `a_seed_dial_does_not_restore_a_path_that_drops_large_packets_in_one_direction` in `crates/network/tests/large_packets.rs`.
