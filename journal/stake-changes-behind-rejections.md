# Votes and joins expired behind stake changes that the ledger rejects

**Found by** a model tester. Each of four nodes got unfunded joins and leaves from 3,620 accounts with a balance of 1. An owner's vote then expired after 60 s.

**Cause.** A node ordered its unsent stake changes by their kind and by their sender's count. Accounts are free, so a burst could fill each of those queues,
and [the limit on key proofs](key-proofs-saturate-the-executor.md) drains 160 joins a second.

**Fix.** Stake is not free. Just before it sends a change, the node asks `Application::predict_rejection`, and moves such a change to a queue of its own.
That queue still gets turns, so a wrong prediction only delays. Rotations have another queue than joins, so funded joins delay no owner.
The tester's vote now commits in 3.5 s, as in the control.

**Limits.** A change waits for the items in flight, which are about 512 in all. Joins with invalid proofs still delay other joins, if each sender holds the minimum stake.

**Tests.** `a_stake_change_commits_behind_a_burst_of_joins_and_leaves` and `a_funded_join_commits_behind_a_burst_of_unfunded_joins` were expected failures.
`a_rejection_is_predicted_for_ineligible_joins_and_for_senders_without_a_validator` compares the prediction with execution.
