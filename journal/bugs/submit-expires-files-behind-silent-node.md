# `submit` let valid files expire beside a silent node

**Symptom.** A model tester submitted 1,500 files, 1% of them unfunded, while one listed node was paused. 476 expired unsent.

**Cause.** After `unknown_account`, a submission waited 15 s for the silent node, and each group of 256 files waited for the whole previous group.

**Fix.** Each finished submission starts the next file. After `unknown_account`, `submit_transaction` leaves a node without heartbeats once its request is 1 s
old. Another model tester then paused three nodes, and only 720 of 2,000 funded files committed: a submission opens a request to only one node that is known to be silent,
so the others still counted as left to ask. Every unavailable node without an open request is now skipped after `unknown_account`. Skipping only those whose heartbeats
had stopped did not help, since these nodes had never sent one.

**Cost and limits.** Any two files may commit in either order. After `expiry_too_far`, and in `submit_batch`, a silent node still gets its timeout.

**Test.** `a_file_that_is_retried_until_its_timeout_does_not_delay_later_files` in `crates/cli/tests/api/node_selection.rs`, and
`a_silent_node_is_abandoned_after_unknown_account` and `several_nodes_that_are_known_to_be_silent_do_not_delay_unknown_account` in `crates/client/tests/failover.rs`.
