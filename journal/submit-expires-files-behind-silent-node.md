# `submit` let valid files expire beside a silent node

**Symptom.** A model tester submitted 1,500 files, 1% of them unfunded, while one listed node was paused. 476 expired unsent.

**Cause.** After `unknown_account`, a submission waited 15 s for the silent node, and each group of 256 files waited for the whole previous group.

**Fix.** Each finished submission starts the next file. After `unknown_account`, `submit_transaction` leaves a node without heartbeats once its request is 1 s
old.

**Cost and limits.** Any two files may commit in either order. After `expiry_too_far`, and in `submit_batch`, a silent node still gets its timeout.

**Test.** `a_file_that_is_retried_until_its_timeout_does_not_delay_later_files` in `crates/cli/tests/api/node_selection.rs`, and
`a_silent_node_is_abandoned_after_unknown_account` in `crates/client/tests/failover.rs`.
