# The backlog after an outage

## Problem

At 60,000 transfers/s on 150 validators, the p99 took 28 s to become normal after the quorum had been cut off for 12 s. The target is 8 s. The backlog is 720,000 transfers, so the chain must commit 150,000/s from the first moment.

On 170 hosts, `50230baa` took 16 s. The leader's trace showed an empty queue for 3.5 s of them, and the clients sent 2.31 requests for each transfer. The rest was the leader's CPU time. Twelve local validators in three
emulated regions showed the same: at 40,000/s they took 22 s, and committed 5,000 to 20,000/s for 4 s with an empty queue.

I expected duplicates at the leader and the block sizer's ramp. Neither was large, since an origin does not send what a block already has. The causes were these.

| Cause | Remedy |
| --- | --- |
| Stale nodes keep the transfers whose requests have failed, so they refuse the first retries. The client's window fell to 32, and grew by a quarter for each commit: 12 commits to what a node needs | Without a refusal, the window also grows with time, in doubling steps |
| `retry_after_ms` was a quarter of the oldest transfer's age, and so 3 s just as the queue drained in half a second | It is at most 250 |
| Every waiting batch retried on its own backoff | A suspect node gets five requests a second, and the rest wait in order |
| A probe's backoff had grown to 2 s | A waiting submission keeps it at 200 ms |
| A closed window ignored acknowledgements | They open it |
| The first node to return got the whole backlog | Its window restarts at 1,000 |
| The block limit's peak decayed to an eighth during the stall, and a new leader's first limit counted from its predecessor's last blocks | A gap counts as at most 333 ms, and the first block makes up for 150 ms |
| A resubmitted, committed transfer was searched by id, although the node knew its position | It is read by position |

## Options

| Option | Verdict |
| --- | --- |
| Forget the window when a node returns | Rejected by reasoning. The node is still full of abandoned transfers, and the burst's refusals shrink the window again |
| Double the window with each commit | Rejected by calculation: five commits of 0.6 to 1 s |
| Double the whole window at each step in time | Rejected by calculation. Under a lasting overload, each step would be refused whole |
| **Steps that double from the size of the last refusal, with a backoff after each refused growth** | Chosen. A refusal takes a round trip, so silence shows an admission long before the commit does |
| Send new submissions before the backlog | Rejected. It would make the p99 look normal at once, and let the oldest transfers expire |

A submission used to be sent at once during an outage, and then had its whole lifetime. Since it now waits, an outage lifts the queue's timeout of half a lifetime.

## Each change's gain

`outage_benchmark 34 12000 34000 12` is one driver's share of the reference system, on mock nodes with a fixed capacity that drains the backlog in 6.5 s. The time ends with the last batch that took over 1 s, which is about 0.7 s
sooner. Each row has three runs, at a load average of 100 to 300.

| Client | Seconds | Requests for each transfer |
| --- | --- | --- |
| Before | 10.1, 10.4, 10.8 | 3.64 to 3.72 |
| After | 6.0, 6.0, 6.2 | 1.58 to 1.81 |
| Without the growth in time | 8.7, 8.8, 8.9 | 1.50 to 1.51 |
| With a `retry_after_ms` of 3,000. The other rows have 250 | 7.9, 10.0, 10.4 | 1.58 to 1.81 |
| Without the limit for suspect nodes | 5.8, 5.8, 6.2 | 3.90 to 3.99 |
| Without any one of: the quicker probes, the opening by an acknowledgement, the restart, the choice of the shorter queue | 5.5 to 6.2 | 1.55 to 1.82 |

**So the last four gain nothing here.** The mock nodes all return at once and are equally fast, and those rules are for nodes that differ. They have tests, but no measured gain. The sizer's two changes have only unit tests too.

| Other cases, three runs | Before | After |
| --- | --- | --- |
| One region for 25 s, with the whole chain's spare capacity; the limit is 2.7 s | 8.4, 9.3, 10.0 s; 8.0 requests | 2.5, 4.1, 4.4 s; 1.9 requests |
| A stall of 3 s; the limit is 1.6 s | 3.4, 3.4, 3.6 s | 1.0, 1.2, 1.2 s |
| A node's CPU time for a resubmitted transfer in a batch, on one real node; a new one took 15 µs | 48, 82, 115 µs | 12, 14, 14 µs |

The growth costs requests under a lasting overload. These are single runs of `overload_benchmark`, whose share of the capacity rose by 0 to 3 points.

| Nodes, capacity, batch size | Requests for each transfer: before, after |
| --- | --- |
| 10, 20,000/s, 100 | 1.25, 1.27 |
| 150, 20,000/s, 100 | 1.43, 1.66 |
| 150, 50,000/s, 100 | 1.31, 1.39 |
| 20, 4,000/s, 1 | 1.32, 1.61 |

The new client against nodes with the old `retry_after_ms` gained nothing on local processes: 24 s in one run. That run showed that the node had to change too. Later local runs were void, since the nodes got a third of a core each.

Two pairs of those runs killed and restarted all nodes at 10,000/s. The new programs took 19 and 18 s against 11, with 1.6 instead of 6 requests for each transfer. Their leaders had a queue throughout, and they were built
without the release profile's optimizations, unlike the old ones. So these runs show no gain, and do not exclude a loss.

`failover_benchmark 34 4000 380` without a fault had a p99 of 456 to 482 ms after and 456 to 554 before, in eight pairs. While the process lacked CPU time, the new client had the higher p99 in three of three pairs,
and then in three of seven with the same seeded pauses for both.

## On separate machines

One run of `45da64af`, which also has the leader's and the followers' savings of its time, had a normal p99 6.3 s after the cut, with 1.50 requests for each transfer. Blocks carried 100,000 to 120,000/s for 1.8 s under a
leader without idle time, and about 200,000/s from 48.5 s on, 2.8 s after the cut. A power loss and a single region's cut were not repeated there.

So no limit caps the rate below 155,000/s. Offered 200,000/s, `50230baa` committed about 185,000/s for 9 s under one leader. Whole runs committed 144,648/s and 134,400/s: in the first the leaders served lagging nodes, and in the
second they resigned every second or two.

## Not solved: a proposer's memory

In those runs of `45da64af`, 14 and 20 nodes exceeded 250 MiB, with up to 303 and 369. The median node had about 200. The largest grew by about 120 MiB within a few seconds in which they also used a leader's CPU time without
leading, so they were probably standbys. I took no heap profile. A proposer holds every origin's window, which is 120,000 transfers at 185,000/s, and a copy of each uncommitted block's transfers. A new one gets all windows at once.

| Option | Why it is not built |
| --- | --- |
| A credit of the round trip to the leader plus 250 ms, instead of a commit timeout | By calculation it saves about 12 MiB, and near origins would wait for credit during a takeover at 100,000/s |
| Scale the credits down once the chain exceeds 120,000/s | By calculation it saves at most 30 MiB, and leaves the leader about two blocks of queue. It needs a run on separate machines, since it could slow the drain |
| A smaller queue at a standby | After a takeover, the dropped transfers would wait for the inclusion bound |

The TypeScript client still has the earlier window. It gains only the shorter retry time.
