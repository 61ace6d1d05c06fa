# The cost of a transfer, and overload

This entry is from [an unmerged branch](../decisions/unmerged-speed-work.md). Its changes for speed are not in the product, and its figures describe that branch.

## Problem

Offered 100,000 transfers/s, 150 two-core validators with [streams](../decisions/flow-control.md) committed 55,667/s in 769 MiB, and left 30,567
unacknowledged. 0.4.0 had 67,298/s in 434 MiB. The target leaves 20 µs of each node's CPU time for a transfer, with no slack.
[Performance](../../docs/performance.md) has the final runs. Those on separate hosts below had trace logs and a profiler, and each was made once.

## Roofline

The floors are calculated for AVX-512 IFMA, 47 ns for a SHA-256 block, and 10 ns for a byte through the test hosts' tunnel. A transfer has
165 bytes, and about 105 when compressed. A relay here sends one of 12 shards of every second block to 30 nodes, and a gateway has a tenth of the streams.

| Role | Bytes in, out | Work | Floor, µs |
| --- | --- | --- | --- |
| Follower | 158, 0 | Signature 1.1, 19 SHA-256 blocks 0.9, state and files 0.6, decoding 0.2 | 4.4 |
| Relay | 158, 197 | The same | 6.4 |
| Gateway | 175, 11 | And a tenth of the signatures in small batches | 4.9 |
| Leader | 110, 158 | And compression 0.4, parity 0.1, its queue 0.4 | 6.4 |

Consensus adds a fixed cost. At about 70,000/s, after the first five changes below, the hosts had these µs for each transfer:

| | Payload | Verifier | Executor | Replica | Storage and roots | Network and tunnel | Sum |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Leader | 5.3 | 2.9 | 2.8 | 1.8 | 3.2 | 5.5 | 21.5 |
| A follower | 0.9 | 1.6 | 2.6 | 1.7 | 2.9 | 3.0 | 12.7 |

So both are at three times their floor. The profiles are flat, and led by table lookups, copies and the kernel's allocation of pages.
Some hosts were twice as slow as that follower, and had no idle time.

## Changes

| Change | Evidence |
| --- | --- |
| A block's digests are computed once, instead of three times | 0.3 µs by calculation. It was below the noise of one run |
| The leader's lanes hold whole batches, with no box or table entry for an item. Each block has its own set of ids | At 50,000/s, the busiest node's payload thread went from 2.7 to 1.4 µs, and a follower's from 0.8 to 0.6 |
| The rate is measured over 500 ms, and a limit above 2 MiB carries over | The size limit alone had stopped near 190,000/s, by calculation. A simulated burst reaches 97,000/s in 1.2 s |
| Gateways collect for up to 30 ms, and compress | Not measured alone |
| Under lasting overload, a node queues one credit | With all of the above, at 200,000/s offered, the steady p99 fell from 7.1 to 3.2 s |
| The size limit is a token bucket, a payload is requested early, and the interval shrinks gradually | Before, a leader with 20% idle time made every fourth block empty. Afterwards, most leaders made about one in twenty empty. The rate rose little |
| A snapshot's cost includes the replay window | Nodes 0.4 s behind had fetched snapshots, and took up to 563 MiB against a median of 230 |
| Digests and compression leave the payload thread, and it looks up each sender once | With eight cores, that thread took 3.9 µs and limited 50 validators to about 215,000/s. The lookups were a quarter of its remaining time |
| The first standby gets the streams up to about 80,000/s | After a simulated leader failure at 60,000/s, the slowest transfer took 686 ms instead of 894 |
| A request is admitted or refused as a whole | Most batches had a few light senders, so a refusal had waited for their commit: 2.0 s at the median |

The rows with 50,000 and 200,000/s are from 21 validators, each pinned to one core of an idle 32-core machine with AVX2, in three regions 50 ms apart.
That machine also ran `809a23b` alternately with 0.4.0. Refused transfers were not sent again.

| Network, offered rate | Build | Committed each second | Steady p99, ms | Largest node, MiB |
| --- | --- | --- | --- | --- |
| 6 validators with 3 cores, 20 ms apart, 200,000 | 0.4.0 | 179,080, 174,684, 174,090 | 709, 747, 758 | 234, 252, 244 |
| | `809a23b` | 185,434, 186,649, 183,453 | 628, 676, 779 | 314, 319, 388 |
| 21 with one core, 70,000 | 0.4.0 | All, with 0.65 cores on a follower | 516 | 150 |
| | `809a23b` | All, with 0.54 | 522 | 192 |
| 21 with one core, 140,000 | 0.4.0 | 68,661, 90,961, 89,460 | 2,364, 1,724, 1,849 | 222, 240, 232 |
| | `809a23b` | 76,126, 90,229, 79,275 | 5,243, 5,300, 5,576 | 526, 616, 587 |

**Under overload, memory and latency remain worse than in 0.4.0.** The follower's gain is all in the verifier, probably because it skips a block that is certified first.

## Wrong guesses

- A leader's build time seemed a good signal for smaller blocks. It is mostly waiting, so the blocks kept shrinking.
- A proposer seemed to need no check before it verifies. A slow one then verified copies that blocks already had. With both mistakes,
  a leader on 150 hosts fell to 17,000/s and lost its term. Both causes are inferred from its block sizes. The first change is reverted, and
  a proposer with a backlog skips the stale front of each lane. The table above precedes that fix.
- Each run in the table's last row had a takeover, and a standby that verified every stream may have fallen behind. So standbys get no streams at the peak load. That is not confirmed.
- Two six-validator runs fell to 35,000/s with idle nodes. The harness lacked cores for signing, which `send_delay` showed.

## Memory

The 30,567 unacknowledged transfers were not traced. Clients retry a refusal until their timeout, and the backlog took about 40 s to drain, which
would explain them without any loss of an accepted transfer. The next run had none, but 1% of its transfers still waited until the load had ended.

The 769 MiB were probably a node that fetched snapshots. In an ordinary node at 60,000/s, about half of the resident memory is free, since each thread's arena keeps its own peak.
Nine validators on a busy machine, three of each kind, gave these figures:

| glibc setting | Peak MiB | CPU seconds |
| --- | --- | --- |
| Default | 233, 204, 254 | 27, 27, 31 |
| One arena | 200, 167, 191 | 32, 28, 33 |
| `mmap` from 256 KiB | 224, 200, 181 | 36, 35, 32 |

Huge pages (`glibc.malloc.hugetlb=1`) gave 70,817/s in 423 MiB against 64,317/s in 279, in one run each. The default stays.

## Not built

- Parallel execution. With eight cores, the executor used half of one at 215,000/s.
- Decoding, erasure coding and socket writes on another thread. The replica used a quarter of a core there.
- One pool for the large buffers of all threads, and a catch-up that spills the replay window while it downloads. Both would save memory.
- A handover by a leader whose host is slow. Such leaders caused the worst seconds at 60,000/s.
