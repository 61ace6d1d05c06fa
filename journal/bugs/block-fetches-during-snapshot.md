# Block fetches compete with a snapshot download

**Symptom.** A model tester found this at `6d5550b`. Under load, a node that needs a snapshot within its own epoch can saturate a 100 Mbit/s
link with block fetches and never catch up.

**Cause.** The replica keeps requesting the ancestors of each new certificate, up to 64 in an answer, although they cannot link to its head.

**Fix.** Once the replica has discarded a committed block as too far ahead, it requests no block from that round on until its head is within reach
of it. It would have discarded those blocks too. The height comes from a certified header, so no peer's claim can suspend the requests.

**Test.** `a_node_that_downloads_a_snapshot_does_not_fetch_blocks_faster_than_they_commit` in `crates/simulator/tests/scenarios/catch_up.rs`.
Before the fix, the node received over 7,000 blocks while 100 committed.
