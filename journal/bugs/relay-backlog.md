# A slow relay lost its routes, and the retries kept it slow

A model reran the script of the [probe budget](relay-probe-budget.md) on a loaded host. It failed in five of five runs, with 0 to 60% of the transfers acknowledged.
The relay, network, consensus and engine crates had not changed since that fix, which was marginal.

## Cause

The relay threads at the only link handled about 1,500 packets a second, at 80 to 90% of a core. Each packet had eight signatures, which were verified one by one
in about 550 µs. The budgets had been sized for 19.6 µs a signature, which is the cost in a large batch, so they admitted more than the thread could handle.

With less than a core, packets queued in arrival order. Probes waited behind messages and were repeated, and terms timed out. The probes and acknowledgements
rose from 310 to 720 a second, which also exceeded their shared budget, and routes were lost.

## Fix

- `FairQueue` serves each origin in turn, prefers probes, and drops probes and `consensus` messages after 1 s.
- Probes [no longer share a budget](relay-budget-abuse.md).
- A packet's signatures are verified as one batch. The same threads then used 20 to 30% of a core.

| Attempt | Result of the script |
| --- | --- |
| The queue alone, with one probe in each turn and a limit of 0.5 s | It passed once. With both threads on one core for 15 s, the chain stopped and routes were lost |
| Also the budgets of pairs | With both threads on one core, routes were still lost, since a burst of probes needed nine turns |
| All three changes | It passed four of four runs at load averages of 40 to 120: 100% three times, once with both threads on one core, and 99% with `HANDOFF_SIMD=off` |

A stopped chain of 20 validators sent over 1,000 packets a second across the link by its timers alone. No order of service helps a relay that is slower than that.
A larger set with one key each gains nothing from the batch, and was not run.

`slow_relays_keep_their_routes_while_all_validators_broadcast` and `overloaded_relays_keep_their_routes_and_have_no_backlog_afterwards` lose 138 and 17 routes
in arrival order, and none with the queue.

## A relay that is slower than the timers

A model connected two halves of ten validators by one link, with one key each, in a development build. With 25 to 47% of a core for each relay thread, every transfer was acknowledged.
With 9%, beside a busy loop, no block committed in 50 s. Commits resumed within 10 s of the loop's end.

`transfers_commit_through_a_relay_that_is_slower_than_the_traffic` was the expected failure, in which 13 of 20 transfers did not commit. Progress probes, pings, their answers and
timeouts were over 80% of its messages.

| Attempt | Result |
| --- | --- |
| The queue drops `consensus` messages after 0.2 s instead of 1 s | No block committed on the real nodes |
| The test's filter drops every progress probe | 2 of 20 transfers did not commit |
| It also drops every ping | All committed, but the inclusion bound needs the probes, and the timeouts need the pings |
| The ping interval grows to the median queueing delay, or to four times that, up to 1 s | Pings fell by 70% and 76%, but 13 and 20 transfers did not commit, against 15 without the change |
| A node probes a peer less often once two answers in a row were late | Progress probes and their answers fell to about 100 a second, and 6 transfers did not commit. Not kept |
| Consensus messages get eight inputs in each turn, and periodic ones one | Each round took so long that 111 routes were lost in `slow_relays_keep_their_routes_while_all_validators_broadcast`, and 101 with 64 probes in a turn |
| **Periodic messages are served in every eighth turn** | All transfers committed, and no route was lost |

The engine tells the relay which messages are periodic: consensus pings, progress probes and the answers to both. Fewer pings to slow peers were rejected, since the timeouts would then stay long after every shortage.

**The test changed.** Its filter was one queue in arrival order, which no priority could affect. It now has one queue for each class of the relay, and they share the same 500 messages a second by the relay's own weights.
With eight rates from 300 to 700, seven passed, and at 550 three transfers did not commit. Terms still time out now and then, and the repeated timeouts take half of the relay for several seconds.
The filter still omits the probes of the routes, which come first on a real relay. No real nodes were run with this change.

## A relay of 150 messages a second

**Cause.** One block needs about 70 messages across the relay, so 150 a second allow almost two blocks. Yet the chain committed 5 blocks in 50 s. A count by kind showed up to 530 timeouts, and then 160 votes, in one second.
Every repetition waits for a stage timeout or a commit timeout, and those follow the *median* queueing delay. Half of the pings stayed on their own side, so the median showed an idle network, and the timers stayed at 100 and 250 ms.
It is the mistake of [the slow disk](slow-disk-in-the-quorum.md): a quorum waits for its slowest third, and not for the median.

Each row ran the test's filter for 50 s, with 20 transfers. The first six have seeds 4 to 11, and the last three seeds 1 to 6.

| Attempt | Seeds in which all transfers commit, at 150 and at 110 a second | Blocks at 150 | Timeouts at 150 |
| --- | --- | --- | --- |
| Unchanged | 0 and 0 of 8 | 5 | 12.3 |
| The backoff also stretches repeated timeouts, resent votes and the leader's overdue block | 6 and 0 | 34 | 8.5 |
| Also, a repeated timeout doubles its own interval | 3 and 0 | 34 | 9.6 |
| The second row, with twice the wait for an overdue block | 7 and 3 | 35 | 8.5 |
| Both | 5 and 3 | 36 | 8.4 |
| Both, with twice the wait for a resent vote | 7 and 4 | 37 | 8.6 |
| Instead, the load allowance covers the delay of a third of the stake, as far as the fourth slowest of 15 pings confirms it | 3 and 2 of 6 | 42 | 3.3 |
| The same with half of that allowance | 1 and 0 | 37 | 4.5 |
| **The same with the third slowest ping** | 6 and 4 | 45 | 2.8 |

My first guess was the backoff. But it needs seven timeouts in a row to reach a factor of 8, and each commit lowers it again. With the last row, seeds 7 to 14 passed too, and stretching the timers by the backoff as well changed nothing.

**Fix.** The allowance counts only the part of that delay beyond the processing margin of 250 ms, so it is unchanged in a healthy network. Less than a third of the stake cannot move it, and it returns within the 1.5 s of the last pings.

**Cost.** While a third of the stake is connected and silent, a commit timeout is up to about 10 s. No block can commit in that state anyway. The first 1.5 s of a shortage still have the storm, and cost about two view changes.

### On processes

Ten validators formed groups of five and four, and one relay, whose thread a preloaded library limited to a fixed rate. After 20 s, they got 20 transfers in 20 s. The load average was 50 to 180, and the new program was a development build. Each cell has two runs.

| The relay's packets a second | Of which for messages | Acknowledged before; after | Timeouts before; after |
| --- | --- | --- | --- |
| 320 | 160 | 15, 12; **20, 16** | 9, 7; **0, 1** |
| 240 | 80 | 4, 0; **12, 12** | 4, 4; 4, 3 |
| 160 | None | 0, 0; 0, 0 | 3, 2; 6, 7 |

So the fix helps on processes, but some transfers were still not acknowledged, and most runs lost routes now and then. Those were not traced.

The last row was a mistake of mine: I had counted four probe packets a second for each pair, but both ends probe, so there are eight. For the same reason, 20 validators with 510 packets a second acknowledged 6 transfers before and none after, and
one such start did not become ready in 90 s, at a load average near 190. **A relay must still be faster than the probes,** which the simulator's filter omits. Routes through one relay never probe less often, unlike longer ones. Slowing them when their acknowledgements
are late would lower that limit, but a relay could then delay the detection of its own failure. That was not built.

`transfers_commit_through_a_relay_of_80_messages_a_second` is the expected failure, in which 9 of 20 transfers do not commit. With its seed, 5 did not commit at 100 messages a second, and all did from 110 to 160.
