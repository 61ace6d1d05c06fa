# A look-up in a permanent gap got a retryable error

**Found by** a model tester. A look-up or a resubmission of a transfer in a permanent gap got `history_unavailable`. At `6d5550b` it got `pruned`.

**Cause.** Only the error of a whole blocking job was compared with the permanent gaps. Since a batch's ids share one job, each has its own error.

**Fix.** Each id's error is compared too. No other job returns nested errors of the history.

**Test.** `entries_that_every_peer_has_pruned_are_reported_as_a_permanent_gap` in `crates/cli/tests/api/retention.rs` also looks up an id.
