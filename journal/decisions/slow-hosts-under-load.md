# Slow hosts and slow leaders under load

## Problem

On 150 two-core hosts, `capacity` had a worst p99 of 2 to 10 s, and the scenarios with faults 1.6 to 2.9 s, against a target of 1 s. [Earlier runs](../measurements/peaks-on-separate-machines.md) blamed followers without
idle time, and the leader's two cores. Three more traced runs on 170 hosts, and 18 local validators in three emulated regions at 60,000/s, showed these causes.

| Cause | Evidence | Remedy |
| --- | --- | --- |
| A follower executes late | One host was last for 85% of the blocks, by 1.4 s at the median | [Clients leave it](#clients) |
| A slow host gets a term | Five leaders that built a backlog had waited 2.1 to 6.5 times as long as the median host for their votes' syncs. The limit for a skip was four times, plus 6 ms | [It declines](#declining-a-term) |
| A standby hands over to the leader that it has just replaced | A timeout, and 3,042 ms in the worst 100 ms | It declines too |
| A leader's blocks wait in a queue that its pings do not | The latency grew by 0.47 s each second, until the term ended | [It resigns](#resigning) |
| That leader is its successor's standby, and claims the term because its own handover is late | Two branches for 0.4 s | No claim before the handover has a certificate |
| A driver stops for 1 to 2.8 s | Two of five drivers sent nothing, not even requests for heartbeats, in one run | None. The next run did not have it |

I had guessed that the last was the copy of a growing vector of records, but glibc remaps those pages. The cause is unknown, and it may explain some of the earlier runs.

## Clients

| Signal | Verdict |
| --- | --- |
| **The heights in the heartbeats, compared with those of half of the nodes** | The Rust client uses it. It covers every queue of the node, needs no clock, and stays current without traffic |
| **The node reports the age of its oldest unexecuted commit, as `lag_ms`** | The TypeScript client uses it, since it follows one node. It misses a node that reads its sockets late |
| The node reports its own commit latency | It is a whole commit late, and an avoided node has no sample |

A batch is hedged once, and its first request stays open. By then it has usually committed, so the second node responds from its log and the leader gets no copy.

The first version hedged as soon as any later request had a response. But a resubmission gets one at once, so every batch counted as overtaken, and `capacity` sent 1.088 requests for each transfer, nearly the whole
budget. Responses in under half of the median time no longer count.

Under a leader's backlog, the margin of 100 ms for `forwarding_ms` also made clients avoid many nodes. One of the others got 19 batches in 1.7 s instead of 11, which is more than its lane's share. So the p99
was 2.6 s at a median of 0.9 s. The margin now grows with the figure. Serving the lanes by age would also narrow that spread, but would let a flood delay other origins, so I did not build it.

Under load, a node also refuses transfers with `overloaded` while its lag exceeds 1 s. A shorter limit would refuse whenever all nodes execute a costly block.

To isolate the Rust client, the old and the new driver alternated against the same eight local nodes at 60,000/s. One node shared its core with six busy loops, and the machine was busy too.

| Driver; seeds 41, 42 and 43 | Worst window's p99, ms | Requests for each transfer |
| --- | --- | --- |
| `b3072264` | 606, 841, 3,738 | 1.000, 1.000, 1.016 |
| `a46a0587` | 244, 899, 359 | 1.008, 1.029, 1.018 |

Seed 42 gained nothing. Its median rose too, from 154 to 193 ms. The TypeScript client's rule has only a test against mock nodes, and the node's refusal only unit tests.

## Declining a term

A pong already said "not available", but the leader took a candidate's votes as presence. So only the announced vote delay could cause a skip, at twice the candidate's own limit, to avoid a dispute. The leader
now believes the pong, so a candidate can decline for any local reason, and voters never dispute it. No message changes.

Under load, the limit is 4/3 of the median plus 2 ms, which about a quarter of the hosts exceed. These are the medians in the seconds before each term, in ms:

| Leaders at 100,000/s | Wait for a sync; that of the median host | Idle, % of a core | Worst 100 ms of the term |
| --- | --- | --- | --- |
| Three with idle time | 2.3 to 3.6; 3.2 to 4.3 | 82 to 114 | 852 to 1,240, apart from an inherited backlog |
| One that began to lose a third of a core | 3.1; 3.8 | 78 | 2,290 |
| Two slow ones | 8.7 and 11.0; 4.2 and 4.1 | 47 and 27 | 2,671 and 1,886 |

No figure predicted the second row. The operating system's idle time predicts no better than the vote delay, and is wrong in a container.

## Resigning

A leader resigns if three certificates in a row each took longer than the last, and the newest exceeds a round trip to the voters by 100 ms and the block's transfer time. After a stall of the voters, those
times fall instead. If the voters are overloaded, the next leader has seen slow certificates as a follower, and stays.

That helps only an honest leader. A Byzantine one can still keep its term while it gives each node only [its quota](../../docs/protocol/flow-control.md#the-inclusion-bound), since an overloaded leader does the same.

## Result on one machine

Each figure is the worst p99 of any 100 ms during a fault, in ms, with 18 validators in three regions 55 ms apart and 60,000 transfers/s. Each row is one run, at a load average of about 100. Without a fault, the p99 was about 400.
The second program also has the other changes of its time, among them a shorter takeover margin.

| The leader | Sends 300 ms late | Syncs in 200 ms | Proposes ever later | Is cut off for 0.3, 1 and 3 s |
| --- | --- | --- | --- | --- |
| Before, `b3072264` | 3,042 | 454 | 1,492, until its term ended | 730, 1,452, 881 |
| After, `a46a0587` | 966 | 608 | 942 | 719, 735, 590 |

The second run's worst window was 1,915 ms, from a timeout in its first second, when the emulated delays and the load begin together. Slow syncs cost nothing here, since the quorum does not need the leader's vote.

## Result on separate machines

With these and the other changes of their time, one run of `capacity` committed 100,548/s with a p50 of 473 ms, a worst window of 825 ms and 220 MiB. With only the first version of the clients' rules,
it had 527 ms, 2,223 ms and 270 MiB. The leader's cost for a transfer fell between the two as well, so neither run isolates a change.

## Memory

`heaptrack` profiled one of six local validators of the earlier program. No remedy is built.

| Case | Peak heap, MiB | Resident, MiB | Largest parts, MiB |
| --- | --- | --- | --- |
| Overload at 120,000/s | 124 | 241 | Pending transfers 20, blocks 18, the replay window 10, lanes 10 |
| After a pause of 6 s at 80,000/s | 193 | 335 | Blocks that wait for the snapshot 92, the snapshot's replay window 26 |

So about half is free memory in glibc's arenas, each of which keeps its own peak. In one overloaded run, two nodes had each setting:

| Setting | Resident, MiB |
| --- | --- |
| Default | 243, 252 |
| Thresholds of 1 MiB for `mmap` and 4 MiB for trimming | 215, 228 |
| `MALLOC_ARENA_MAX=2` | 197, 189 |

Two arenas meet the target of 250 MiB there, but the commit path would then [share locks with low-priority threads](memory-allocator.md). A node that is behind holds up to 64 MiB of payloads, which take 2.3 times that
with their decoded and compressed forms and their ids. Keeping only the compressed form would save about three quarters. Fewer blocks would not do, since they must cover the time in which a snapshot is fetched.
