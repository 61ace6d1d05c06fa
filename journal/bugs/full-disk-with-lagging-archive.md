# An archive could not catch up from validators with full disks

**Symptom.** A model tester stopped the only archive until the validators' disks were full. After its restart, the archive gained no entry, so pruning stayed suspended and no validator could start.

**Cause.** The pruning before a start served requests, but claimed no height, so the archive sent none. It had no snapshot to offer either.

**Fix.** It now advertises its head to every peer, and offers its stored snapshot. The advertisement has no certificate and answers no challenge, so it counts toward no resumption.

**Cost.** That phase holds a second copy of the state. An archive that is far behind needs several starts of the node.

**Test.** `an_archive_catches_up_from_a_node_with_a_full_disk` in `crates/cli/tests/api/retention.rs`.
