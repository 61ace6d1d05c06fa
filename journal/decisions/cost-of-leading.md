# The cost of leading at the peak

## Problem

At 100,000 transfers/s on 170 two-core hosts, a leader's host took 1.28 to 2.0 times the CPU time of the median host, against a target of 1.2. Leaders without idle time caused nearly every slow window.
These are percent of a core, and so tenths of a microsecond for each transfer, from `perf` on all hosts in one run of `capacity` with `50230baa` (seed 811001).

| Thread | Leader | Others | The leader's floor | What the difference was |
| --- | --- | --- | --- | --- |
| Payload | 25.7 | 1.9 | 9 | Copies 2.7, the lanes' turns 2.8, ids of proposed blocks 2.8, the state 1.9, SHA-256 2.5, zstd 1.7, the allocator 1.4 |
| Verifier | 28.8 | 15.6 | 15.6 | Small batches 8, the signature cache 2 |
| Network and tunnel | 29.6 | 19.1 | About 22 | 2,100 to 3,000 sent packets a second, against 1,350 |
| Executor and archive, as a control | 19.0 | 16.4 | 16.4 | Slower hosts, and contention |

The floor of the payload thread is [calculated](../measurements/capacity-profile.md#roofline). That of the network assumes 300 more packets than a follower.

The traces and the code showed that **a slow leader also did more work than a fast one**:

- Its lanes were all backlogged, so a job of 512 items took 4 from each of 150 lanes, and a payload 6. Batches of under 8 miss every pass that overlaps cache misses.
- Up to three quarters of its blocks were empty, and a block's packets and pairings cost the same at any size. Leaders with idle time made 14 blocks with a payload and 2 empty ones in a second. Five without it made 6 to 13,
  and 5 to 18 empty ones. One preceded each payload that took over 42 ms. Another followed a block of over 1.4 MB after 25 ms, although that block had emptied the queue.

## Changes

`crates/engine/examples/proposer_cost.rs` runs the real payload actor and verifier of a leader, a standby and a follower on 150 origins' batches. The machine had a load average of 100, and equal runs differed twofold. So each time
is scaled to a follower's verifier of 1,560 ns, as on the hosts. The figures are ns for each transfer: the median of ten runs, and the worst in parentheses. The build had the test profile, whose assertion hashes each payload again.

| Each row adds a change | Leader's verifier | Leader's payload thread | The same with a backlog in each lane | The same with a fee | Standby's verifier | Standby's payload thread |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 2,580 (2,940) | 1,610 (1,680) | 1,970 (2,650) | 2,070 (2,280) | 2,270 (2,360) | 1,120 (1,250) |
| A job every 25 ms, of up to 6,144 items | 1,720 (1,850) | 1,510 (1,730) | 1,650 (1,980) | 1,910 (2,060) | 1,980 (2,090) | 990 (1,240) |
| Whole batches, longer turns in a payload, and two ids of a batch looked up before its verification | 1,820 (1,890) | 1,410 (1,570) | 1,490 (1,700) | 1,880 (2,080) | 2,010 (2,130) | 960 (1,070) |
| Look-ups in passes, for ids and cached signatures | 1,700 (1,860) | 1,370 (1,590) | 1,430 (1,700) | 1,820 (1,950) | 1,880 (2,070) | 900 (1,090) |

With uniform accounts, the leader's verifier went from 1.51 to 1.09 times a follower's, and its payload thread lost 15%. The last two rows' gains are each about as large as the noise.

| Change that this benchmark does not cover | Gain | Basis |
| --- | --- | --- |
| Under load, gateways relay half as often | 19% fewer stream messages for the leader at 22,000/s, and 30% at 40,000/s | 28 simulated validators. With 150 at 100,000/s, 590 become about 390 a second by calculation |
| The interval after a large block follows its rate. Only a full block is followed after 25 ms | 13 blocks a second instead of 20 at 120,000/s, and 16 at 155,000/s | Its unit test |
| An empty block precedes a payload that is 15 ms and half of a block's transfer time late, instead of a quarter | Of the five leaders' payloads, 0 to 40% took over 85 ms, and 21 to 80% over 42 ms | The traces |
| The first standby relays no shards under load | About 110 Mbit/s of sending | The median host's counters. Not measured alone |

**The cost** is latency above 18,000/s. With 28 simulated validators in two regions, the p99 went from 261 to 263 ms with the jobs and to 274 with the gateways at 22,000/s, and from 306 to 312 and 326 at 40,000/s.
Five groups of gateways add another 10 ms by calculation. Below that rate, no interval changes. A leader's reported delay excludes the collection, since 30 ms would count toward its resignation.

## On separate machines

Commit `45da64af` had the jobs, the whole batches, the gateways' interval and the blocks' spacing, but not the other rows. It also had changes for followers and for leader changes. These runs of `capacity_faults` at 100,000/s
(seeds 811011 and 811012) were not alternated with the first one, so their hosts and leaders differ. The profile is from the second.

| | `50230baa` | `45da64af` |
| --- | --- | --- |
| The leader's payload thread; a follower's | 25.7; 1.9 | 17.8; 1.9 |
| Verifier | 28.8; 15.6 | 24.4; 16.2 |
| Network and tunnel | 29.6; 19.1 | 28.5; 16.9 |
| Executor, as a control | 10.6; 8.8 | 9.5; 9.5 |
| The leader's host over the median host, in each term: least, median, most | 1.28, 1.56, 2.0 | 1.22, 1.44, 1.95 |
| A leader's idle cores, in the worst term | 0.06 | 0.24 |
| Empty blocks before a late payload, each second | 0 to 12 | 0 to 0.3 |
| The p50 under a leader with idle time, ms | About 470 | About 505 to 525 |

**The target of 1.2 is missed.** The control shows that about a fifth of the first leaders' time was their hosts', which is over half of the payload thread's gain and all of the verifier's. So these runs confirm less than the benchmark predicts.
The leader still sends about 2,000 packets a second against 1,200. I had expected 1,700, and did not count them by message. What stands in the way is 16 points on the payload thread, 12 in packets and 8 in the verifier, and no function of the
first has over 3.

Offered 200,000/s (seed 811015), single leaders committed 170,000 to 200,000/s, but the run only 134,400/s, since 21 leaders resigned. At 4,000/s (seed 811016), the steady p50 was 359 ms and the worst p99 505. That run's history was not checked.

The p50 rose by more than I had calculated. The last job began a fixed 5 ms before the payload, and was still running at 63 to 78% of the payloads, whose items then waited a whole block. It now begins 1.5 times a job's mean duration
before. That should return about 10 ms, and has only its unit test.

## Ordering digests instead: not built

In that design, a producer in each region spreads one batch for each block, and the leader orders their digests. These are percent of a core at 100,000/s, calculated from the profile and from two benchmarks.

| | The leader saves | Each follower pays |
| --- | --- | --- |
| The payload thread, less the decoding and hashing that the leader must then do as a follower | About 15 | Each of five producers takes a fifth |
| The signature cache, and jobs of 2,500 instead of a block | 3 to 8 | Nothing if it waits for the block. A signature took 2.5 to 2.9 µs in a batch of 1,024, 2.2 to 2.8 in one of 8,192, and 4.1 to 5.3 in one of 100 |
| The gateways' messages | 4 | |
| Bytes: a transfer has 86.9 in a frame of 7,500, 93.3 in one of 1,500 and 104.1 in one of 100. With uniform accounts, 128.9, 131.8 and 132.2 | | 1.3, at 10 ns for a byte received and relayed |
| Packets, if each batch has its own eight shards | | Up to 9, for 430 more messages a second |
| The same if batches travel whole | | None, but a paused relay then costs a fetch |

**So it would win on the leader's CPU time,** by about a quarter of a core, and probably only it reaches 1.2. It is not built, because it changes more than could be checked in this round:

- A vote must wait for five producers instead of one, and a withholding producer must not stall a block. That needs a fallback, a new block format, and the model check.
- A leader cannot remove a duplicate or an unpaid transfer from a batch. [Paid blocks](../../docs/protocol/flow-control.md#paid-blocks) need one node's sum over all of a block's senders, which is the per-transfer work again.
- The inclusion bound would have to blame a producer or the leader.

## Other options

| Option | Why not |
| --- | --- |
| One job for each block | It would gain about 10% of the verifier, and add a block's verification of 15 ms to each proposal |
| No signature cache on a leader | It would gain 0.2 µs, but the duplicates that it spares come after a change of leader, when time is scarcest |
| A standby that verifies only after a takeover | It would gain about 0.6 µs, and add some 50 ms to the p99 of a takeover |
| One gateway for a whole group | It has 200 messages a second without added latency, but one slow host would then delay a fifth of all transfers |
| No check of the state for a validator's stream | It would gain 0.2 µs. Without a fee, nothing else keeps unknown senders out of a block |
| Postponing a leader's snapshot, or refusing its clients | Each took under 2% of a core, as on a follower |

## Wrong guesses

- Eighteen local validators showed a leader at 1.24 times a follower. They have few lanes, no tunnel, and a sixth of their time in their own clients, which hid every cause above but the cache.
- I expected the copies to matter most. Removing two of them gained 0.1 µs, and the size of a job 1.0.
- A release build with incremental compilation and no LTO verifies 2.5 times slower, and spends its time in other functions. I discarded those measurements.
- Scaling the interval only after blocks of over 2/3 of the limit still alternated between 75 and 25 ms at 250,000/s. It now applies from a third.
