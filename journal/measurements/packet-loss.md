# Real TCP under loss at an MTU of 1,500

**Problem.** Every earlier run had an MTU of 60,000, at which a block is one packet. The target is a p99 of at most 1.1 and 1.3 times that without loss, at 0.1% and 1% of loss.

**Method.** [`packet_loss.py`](../../docs/operators/distributed-benchmarks.md#packet-loss-on-one-machine) ran 25 validators and two spares in five regions, at 4,000 transfers/s with two handoffs and one join and leave in each.
The kernel has no `netem`, so a forwarder in user space connects TUN devices. The data was in memory. The machine had a load average of about 100 from compilers, and the run a higher scheduling weight.
The forwarder still delivered 0.4 to 1% of the packets more than 20 ms late, so **the p99s are noisy**. The new program is a development build, and the old one a release build.

| Program, seed | Steady p99 at 0, 0.1% and 1% | Handoff p99 | Worst window |
| --- | --- | --- | --- |
| `bae53684`, 7 | 586, 438, 559 | 375, 794, 556 | 753, 794, 710 |
| New, an earlier commit, 4 | 366, 373, 535 | 332, 366, 921 | 373, 420, 1,012 |
| New, 7 | 393, 343, 456 | 337, 346, 455 | 469, 362, 470 |
| New, 8 | 377, not run, 556 | 355, not run, 566 | 381, not run, 605 |

No run had a term timeout, a violation or an unacknowledged transfer. The medians were 274 to 284 without loss, and 289 to 312 with 1%.

**At 0.1% the target is met,** with at most 1.02 times the steady p99 and 1.10 times the handoff p99. **At 1% it is missed,** with 1.16 to 1.47 and 1.35 to 2.8 times.

## Where the time goes

With seed 4, 1% of loss added 7 ms to the mean of the stage `proposal`, and at most 3 to each other stage. The p99s of `forwarding`, `proposal` and `prepare` were in the bucket that ends at 256 ms.
The 921 ms fell at the first leader of an epoch, and was not traced further.

On [one connection](cold-connections.md#the-rebuild-and-two-more-causes) with a round trip of 180 ms and 1% of loss, blocks of 16.5 KB had a median delay of 57 ms and a p99 of 208. Before BBR was restarted, that p99 was 628.
So a loss now costs one round trip, which no socket option removes, and more than half of a long connection's blocks wait behind one. Only further paths help.

A group of fewer than 14 validators has two paths, and a larger one has three gateways. These runs had seed 9, no churn, and two regions 180 ms apart:

| Validators in each region | Steady p99 without loss | With 1% | Handoff p99 with 1% |
| --- | --- | --- | --- |
| 13, so one pair of aggregators | Not run | 647 | 642 |
| 15, so three gateways | 421 | 576 | 598 |

The third gateway thus lowers the ratio from about 1.54 to 1.37. With three regions up to 250 ms apart and one pair, it was 1.66 to 1.69. **Coding each block into 6 of 12 shards was not built.**
It would leave two packets of a block on each connection, but adds about 900 messages a second to each node. A run with five regions of 14 or more validators should decide it.

## The network's CPU time

In a profile of 150 processes, the network threads had 12,790 samples beside the replicas' 43,901. Half were in the kernel, mostly for waking and switching threads.

| Attempt | Result |
| --- | --- |
| The reader is a task of its own, so a message polls no cancellation token. The list of messages is reused, and look-ups use `foldhash` | Kept. The profile suggests a few percent of that thread. The `broadcast` benchmark's user time was 6.8 to 8.5 s before and 6.9 to 8.0 after, which shows nothing |
| `TCP_QUICKACK` is cleared after each read | In a script with a one-way stream, it halved the acknowledgements. 25 validators at an MTU of 60,000 sent 1,280,554 packets with it and 1,278,960 without, probably since their busy connections carry messages both ways. Removed |
| Reno instead of BBR on loopback | No difference in the benchmark. Not kept |

Not built: reading the sockets on the replica's thread, which would save one of the two wake-ups for each message, and fewer heartbeats, which are under a tenth of a voter's messages by calculation.

## 70 validators on an idle machine

Commit `243818d` ran once for each rate, with seed 51361, on 32 cores. Each region then has three gateways. No term timed out, and nothing was unacknowledged.

| Loss | Steady p50 | Steady p99 | Handoff p99 | Worst window |
| --- | --- | --- | --- | --- |
| None | 355 | 442 | 529 | 529 |
| 0.1% | 371 | 479 | 499 | 513 |
| 1% | 412 | 1,594 | 685 | 1,863 |

So 0.1% meets its target, and **1% misses it** outside the handoffs. That window is not traced. Trace it before building shards: three copies should not all be late for over a second.

## The trace of 1% loss

Seed 40111 repeated that run with trace logs: a steady p50 of 354, a steady p99 of 479, a handoff p99 of 480 and a worst window of 1,070. The bad window followed a regular change of the leader.
Churn had left one region with 13 validators, and so with one pair of gateways. That region got no block for 0.85 s, and `ss` showed why: the new leader's connections to both had small congestion windows.

[The warm-up](cold-connections.md) opened each window once, and assumed that BBR keeps it. Under loss it does not, since BBR's restart during a loss recovery kept the recovery's reduced window.

| Variant, 25 validators at 1%, seed 40112, one run each | Handoff p99 | Worst window |
| --- | --- | --- |
| Before | 532 | 534 |
| No restart during a recovery, and a new warm-up when `TCP_INFO` shows under 100 packets, but only while the connection is idle | 552 | |
| **The same on busy connections too,** with half of the free window | 449 | 462 |

My first variant waited for an idle round trip, as the first warm-up had. But a connection that carries votes is never idle, and votes are too few to open its window. With the last variant, the share of windows
under 100 packets fell from about 35% to about 15%. The rest are probably connections of observers, which get no warm-up. The run with 70 validators was not repeated.
