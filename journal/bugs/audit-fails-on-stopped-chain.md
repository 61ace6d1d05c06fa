# `audit` failed while the chain was stopped

**Symptom.** A model tester got exit code 4, although the manual promises the newest answer if no node is ready.

**Cause.** The audit read the current epoch and its set from behind a read barrier.

**Fix.** If no node can answer that, the command warns and audits up to the epoch of each node's newest checkpoint, with `audit_to_epoch`. The last set
comes from `/v1/epochs/{epoch}/start`. `audit_chain` still requires the barrier.

**Cost and limits.** Each node first times out on two barriers. A node before 0.5.0 lacks the route, and still fails.

**Test.** `a_stopped_chain_can_be_audited` in `crates/cli/tests/api/node_selection.rs` failed before the fix.
