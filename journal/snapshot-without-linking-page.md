# A node installs another fork's snapshot if no peer sends the linking page

**Symptom.** The model that worked on [a related bug](snapshot-of-another-fork.md) found this remaining case. If no peer sends the log page
at the end of a node's history within 3 s, the node installs a snapshot unchecked, even one of another fork.

**Cause.** The check has a timeout, because all peers may have pruned that position.

**State.** The bug is open.

**Test.** `snapshot_of_another_log_is_not_installed_while_its_peers_withhold_the_log_page` in `crates/sync/tests/sync/catch_up.rs` asserts
the right behavior, and is marked `should_panic`.
