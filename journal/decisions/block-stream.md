# Raising the capacity across regions

150 validators on two cores committed 41,800 transfers/s of 50,000 offered, and 50 on eight cores 80,000. The plan was to take the
payload off the leader. The measurements first showed that most of the loss was elsewhere, so that was fixed first. Each row below is
one run, on hosts whose speed varies, so the changes within a row were not measured apart.

## Rooflines

Two of the two-core hosts, with a sender and a receiver that do nothing else. The cells are the shares of a core that were not idle.

| Traffic | Sender | Receiver |
| --- | --- | --- |
| 2,000 messages of 200 bytes a second | 0.66 | 0.52 |
| 25 MB/s in messages of 150 KB | 0.31 | 0.35 |
| 60 MB/s in messages of 150 KB | 0.51 | 0.59 |

So a small message costs about 0.3 ms at each end, as much as 25 KB of a stream. That is the emulated network and the hypervisor,
and it is far more than a real interface costs. On these hosts, packets must be counted before bytes.

| A transfer, at 80,000/s with 150 validators | Median node, µs | Leader, µs |
| --- | --- | --- |
| The replica thread: decoding, ids, execution, and at the leader its queue and the shards | 4.0 | 6.7 |
| Signatures, with hot senders | 1.5 | 2.0 |
| Journal, history, account index and snapshots | 2.7 | 2.7 |
| The network thread, the tunnel, interrupts and steal, with the fixed cost of consensus | 5.7 | 11 |
| The sum, of 25 | 14 | 22.5 |

A follower's two cores allow about 140,000/s, and the leader's about 90,000. The link is not the limit: a leader receives 165 bytes for a
transfer, and sends less than 250.

## What was wrong

| Observation | Cause | Change |
| --- | --- | --- |
| A stall was followed by seconds of small blocks | A block could hold 1.5 times the last second's rate times the *nominal* interval. A busy leader's real interval was a third longer, so the rate grew by 10% a second | The limit follows the elapsed time and a decaying peak |
| Followers fell behind, fetched, and timed out | Nothing slowed the leader before its window was full | The limit falls with the square of the commit delay |
| 300 fetches a second among 21 nodes, and 70 MB/s out of the leader | A shard's connection pauses for a round trip in slow start, which exceeded the fetch timeout. Each retry brought another whole block | Timeouts allow for slow start. Fewer large blocks are fetched at once, and fewer from the leader |
| Votes went past the aggregators, which were then replaced | Their timeouts ignored the size of the blocks, and the four partial aggregates were used up in 33 ms | All three waits grow with the blocks |
| Observers installed snapshots again and again | A commit of two large blocks exceeded one message and was dropped. After any gap, each later page was discarded, and the synchronizer stayed a round trip behind | A commit is split, and pages after a gap wait in the tree |
| A joiner fetched every block for 5 s | Peers discarded its locality until it was a member, and it repeats that every 10 s | Any connected peer's locality is kept |
| Observers appealed all the time, and sent the leader a packet for each transfer | They saw no proposals, so they took the rate for zero | They count commits |
| The leader's queue reached 200,000 | When a notice of congestion lapsed, every waiting client was let in at once | A window on pending transfers for 3 s |
| Hash sets took a quarter of the leader's replica thread | One set of all proposed ids missed the cache for each insertion and removal | One set for each block, which is dropped whole |
| Every fourth block of a busy leader was empty | An empty queue made the next block due without the load delay, while verification lagged | The delay applies to empty blocks too |
| The leader sent 85 messages for a block | Each of 60 relays got its own duties | Relays derive them from the signed proposal |
| A tail timed out | Its 11 last blocks each had the smallest size and a broadcast of their own | Under load they are empty |

Two more changes came from reading. Payloads are compressed, since accounts and times repeat. And a congested leader's notice to
170 peers every 100 ms would have been half a core, so it is now a flag in the proposal.

## Runs

With 16 validators and 5 spares in three regions, each node serves eight times as many clients as in the large network, and the
followers saturate with the leader.

| Build | Offered | Result |
| --- | --- | --- |
| Larger windows and waits, compression | 100,000 | 20,000 to 120,000/s from one second to the next, about 55,000 in the mean. Seven terms timed out, and the driver did not drain |
| And the block sizer | 60,000 | All committed. Handoff p99 1,307 and 895 ms. The tail was the observers' |
| And the observers, joiners and fetches | 100,000 | About 80,000/s between timeouts, 67,602 over the run |
| And the sets and the admission window | 85,000 | About 85,000/s with no timeout under load, 67,412 over the run. The slowest followers had 3% of a core idle |

With 150 validators:

| Build | Offered | Result |
| --- | --- | --- |
| All of the above (`c871831`) | 70,000 | 61,064/s. The leader had 10 to 30% of a core idle and the median node 100% |
| The same, one transfer in a request | 20,000 | Handoff p99 621 ms, where it had been 3,359 |
| And the last three rows of the table (`5c58018`) | 80,000 | About 75,000/s with no timeout. The report was lost, because the nodes were stopped during its check |
| The same | 60,000 | Every interval of 2 s had 57,600 to 64,700/s. This report was lost in the same way |
| `4a8be64`, seed 8260, three handoffs | 60,000 | 59,416/s. Handoff p99 800, 894 and 719 ms |
| The same, seed 8301, two handoffs, without retries | 170,000 | 73,814/s, with gates of 2.5 and 2.7 s and 306 MiB |
| `5c58018` with 50 validators of eight cores, seed 671, one handoff, three drivers, without retries | 240,000 | 143,953/s, with a gate of 1.9 s and 286 MiB |

Wrong guesses: that the small network would show the large one's limit, and that a host's second run costs what its first does. The
first run touches every page of the page cache for the first time, and the journal and the history then cost twice as much.

## The payload still passes through the leader

That was not built. The leader remains the limit, by the table above, and the alternative has a cost that was only calculated:

- With a producer in each of five regions, a node gets five batches for each block. At 12 shards each, that is 780 messages a second
  in, and as many out for the mean relay, against 156 today. At 0.3 ms each, every node pays about 0.35 cores more.
- The leader would shed about 0.6 cores at 80,000/s. So the busiest nodes would be the relays and the aggregators, at about 1.5
  cores instead of 1.8. Fewer shards for each batch would gain more, and tolerate fewer failed relays.
- A producer that withholds a batch from some regions makes an honest leader's block unavailable, which needs its own defense.

That suggests 100,000/s on these hosts, without the slack for a p99 of 1 s, and a larger gain where packets are cheap.

On eight cores, the leader's replica thread was at 85 to 95% and the median one at 50 to 60%, with six cores idle. Compression, shards
and socket writes could move to another thread, and so could decoding. Execution and the log's hashes would then allow about 250,000/s.
500,000/s needs parallel execution as well.
