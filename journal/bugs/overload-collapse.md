# An overload collapsed the throughput

A model tester ran seven validators on one core. At 30,000 transfers/s, or after a pause of 30 s at 7,000, the log's growth fell to under
1,000 entries/s and reads failed for as long as the load lasted. A resubmitted batch also needed up to 40 s of retries.

Six kinds of work or delay grew with the backlog, and slowed the commits that would have drained it:

| Cause | Fix | Test |
| --- | --- | --- |
| Each block checked every resent item | It checks the oldest | `the_work_of_an_empty_block_does_not_grow_with_a_resent_backlog` |
| Each resubmitted transaction took its own blocking job | A batch shares one | `a_resubmitted_batch_has_the_outcome_of_each_transaction_in_order` checks only the answers |
| A full or stale node verified batches in order to refuse them | It refuses them unread until the queue has room | `a_pause_lasts_until_the_queue_has_room` |
| A burst was admitted beyond what commits in 10 s, so clients submitted it to other nodes too | A congested queue limits its length | `a_congested_node_admits_only_a_short_queue_beyond_its_credit` |
| `submit_batch` retried any number of batches | Batches wait in the client's queue, under one timeout | `a_batch_behind_a_backlog_fails_unsent`, `the_batches_of_one_call_share_its_timeout` |
| The archive had a low priority, although execution waits for its backlog | It has the normal priority | `no_actor_that_execution_waits_for_has_a_low_priority` |

These are single runs of about a minute at 30,000 transfers/s, in windows of 9 s, with a development build on a busy machine.

| Build | Entries/s | Reads answered |
| --- | --- | --- |
| The first two fixes, and a pause of six times a refused batch's verification | 2,793 to 7,921 | 71 of 168 |
| The first four fixes, with the earlier client | 4,865 to 8,998 | 129 of 147 |
| Also the client's queue | 8,816 to 12,235 | 137 of 147 |
| Also the archive's priority | 7,524 to 11,362 | 146 of 147 |

The pause of the first row failed, because a sixth of the time of seven nodes is the whole core.

A second model tester found three regressions. The length limit renewed the congestion for 15 s, so bursts 5 s apart were refused for good. It now renews it for 3 s:
`bursts_that_commit_at_once_do_not_prolong_a_congestion`. And refused single submissions renewed the pause, which starved light senders' batches and hid committed ones on a stopped
chain. They now cause no pause: `a_refused_single_submission_pauses_no_batch`. [Retries of a large batch](retried-batch-excludes-others.md) had the same effect.

One `Client` has at most
16,384 batched transactions active for each node. The archive now competes with consensus for a busy core.
