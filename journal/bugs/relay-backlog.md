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
