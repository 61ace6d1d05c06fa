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

## Two further cases

A second model tester found both on real nodes, and both scripts now pass.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| With 19,500 unfunded joins on each node, every transfer got 429 | Stake changes could fill the whole queue, at 160 a second | Predicted rejections are refused at half of the queue, and other joins at 3/4 | `predicted_rejections_leave_room_for_transfers_and_other_stake_changes` |
| A corrected join got 429 until it expired | Its sender's expired join stayed in the backlog | A submission first evicts its sender's invalid unsent changes. An unexpired one still precedes it | `an_invalid_unsent_stake_change_does_not_block_the_next_one_of_its_sender` |

That tester also made a funded join expire on a node that had briefly lagged, because a prediction was final. Each turn of that queue now evaluates 64 of its items again, as
`a_stake_change_leaves_the_backlog_once_its_rejection_is_no_longer_predicted` shows. That script then passed in one run.
