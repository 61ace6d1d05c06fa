# Real TCP under loss at an MTU of 1,500

**Problem.** Every earlier run had an MTU of 60,000, at which a block is one packet. The target is a p99 of at most 1.1 and 1.3 times that without loss, at 0.1% and 1% of loss.

**Method.** [`packet_loss.py`](../../benchmarks/README.md#packet-loss-on-one-machine) ran 25 validators and two spares in five regions, at 4,000 transfers/s with two handoffs and one join and leave in each.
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

## After the warm-up's fix: no collapse, and what remains

**The run with 70 validators could not be repeated usefully.** They now need about 23 cores, beside the forwarder and the drivers, and so saturated two machines with 32 virtual cores. Without loss, the steady p50 was 579 and 595, against 355 above.
With 1%, the worst windows were 870 and 790, against 1,060 and 1,025 without loss. So the windows of over a second did not return, but CPU time hides the cost of loss there.

**One connection** shows that cost. A script sent messages through the forwarder with 1% of loss for 40 s. Each cell is the delay beyond the link's own in ms, from 1,500 to 3,900 messages.
The short timeouts are `TCP_RTO_MIN_US` and `TCP_DELACK_MAX_US` at 5 ms, which need Linux 6.15.

| Round trip | Messages | Mean; p99.5 | The same with short timeouts |
| --- | --- | --- | --- |
| 2 ms | 300 bytes every 500 ms | 2.4; 207 | 0.4; 16 |
| 2 ms | 16.5 KB every 75 ms | 2.2; 77 | 1.3; 16 |
| 180 ms | 300 bytes every 500 ms | 5.8; 404 | 1.4; 193 |
| 180 ms | 16.5 KB every 75 ms | 48; 256 | 53; 363 |
| 180 ms | 16.5 KB every 25 ms | 81; 316 | 92; 287 |

There are two causes. Within a region, the loss of a message's last packet waits for the next message or for 200 ms, which the short timeouts remove. Between regions, each loss also delays the following blocks of that round trip.
That is more than half of a gateway's blocks, so by calculation all three gateways are late for about a fifth of them. No timeout helps there.

**The remedy that was built** adds *detours*: the leader also sends each block to two members of every other group, in rotation, which pass it to their gateways. Such a connection carries one block in a round trip, so no earlier loss delays it.
It needs no new message, and costs the leader two thirds more copies. Existing shards would cost every node six messages for each block instead.

These runs had 43 validators in US east, Europe and Asia, so three gateways in each, with seed 60403 and no churn. Each is one run of a development build, at a load average of up to 300 from other work.

| | Steady p50 | Steady p99 | Worst window | CPU seconds |
| --- | --- | --- | --- | --- |
| No loss. This run was disturbed, and is no baseline | 338 | 443 | 614 | 404 |
| 1% | 279 | 418 | 465 | 391 |
| 1%, with detours and short timeouts | 265 | **355** | 442 | 423 |

With 70 validators on the saturated machine, each variant was worse than none: a steady p99 of 776 with detours, 769 with short timeouts and 902 with both, against 703. Six further runs were void, because the host withheld a third of the CPU time.

**It is not merged, and the target of 1.3 times is not confirmed.** One run shows a gain of 15%, no run separates the two changes on an idle machine, and both cost CPU time. They should apply only while a node's sockets report retransmissions, which is not built.
Short timeouts also need care with a peer whose older kernel delays acknowledgements for 40 ms. The commit "Try rotating detours and short retransmission timeouts under packet loss" has the code, with `DETOURS=2` and `RTO_US=5000`.
