# A failover test depended on two timeouts of the product

**Symptom.** A model saw `pending_transfers_leave_a_paused_node_and_commit_once` in `crates/cli/tests/api/heartbeats.rs` fail once with a keep-alive timeout. Beside 16 to 40 busy
processes on one or two cores, it failed in seven of eight runs.

**Cause.** The test was wrong in two ways. It forbade any failed attempt at the paused node, but the client closes that connection after 6 s, and a starved chain
resumes later than that. It also waited until all transfers were pending on the other node, which admits none once the stop has made it stale.

**Fix.** The test requires that every transfer has been sent to the other node before any attempt at the paused one fails. It resumes the chain once the other node
holds all transfers or has answered all. Its workload, faults and check of the positions are unchanged.
