# `receipt` failed with a checkpoint interval above 3 s

**Found by** a model that read the code. With an interval of 10 s, the command exited with 4 for a transfer that had just committed.

**Cause.** A node waits 3 s for a checkpoint, and unlike [`verify-balance`](balance-proof-with-long-checkpoint-interval.md), the command did not retry.

**Fix.** It retries for up to 65 s, while the node commits barriers and its checkpoint lacks the entry.

**Cost and limits.** On a stopped chain, that failure takes 3 s longer for each node. The routes still answer the retryable `history_unavailable` after 3 s,
since a longer wait would exceed the clients' timeouts. So a caller of an SDK must itself retry.

**Test.** `receipt_waits_for_a_checkpoint_with_a_long_interval` in `crates/cli/tests/api/node_selection.rs`.
