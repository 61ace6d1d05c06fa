# A paused node held a Rust submission for 30 s

**Symptom.** A model tester listed a paused node and one that answered 429 for 5 s. The second was not asked again for 30 s, and the transfer expired.

**Cause.** A hedge excluded the node that had failed last, and a node that has never sent a heartbeat is never silent. So only the request's timeout
ended the wait. [The chain check](url-moves-to-another-chain.md) doubled it, by repeating a status request after the open one had timed out.

**Fix.** A hedge may return to that node after the backoff. A failed status request fails every attempt that waits for it.

**Test.** `an_overloaded_node_is_retried_beside_a_node_that_never_answers` in `crates/client/tests/failover.rs` and
`an_attempt_shares_the_failure_of_an_open_status_request` in `crates/client/tests/chain_check.rs` failed before the fix.
