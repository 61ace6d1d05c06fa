# A cost model for the simulator

## Problem

The simulator charged only for propagation. It predicted a p99 of 400 ms for a protocol that had 1,839 ms on real hosts
([the pipelined protocol](../measurements/wan-pipelined.md)), and it could not show a collapse under a shortage of CPU time. A real run costs 11 core-hours.

## Options

| Option | Verdict |
| --- | --- |
| Charge each step's measured CPU time | Not built. A run would depend on the machine's load, and memoized checks would be free |
| One queue for each node | Not built. A dealing of 50 ms would block the votes, which have threads of their own |
| Count operations, and share the cores among threads by weight | Chosen. It is deterministic, and allows fractions of a core |

An output leaves when its thread has been charged for the work before it. So a node that relays a message before a pairing gains from that order.

| Operation | Cost | Source |
| --- | --- | --- |
| A packet, at each end | 150 µs | A guess between 33 µs for a segment on a saturated leader and 300 µs for an isolated message ([the block stream](block-stream.md)) |
| A byte, at each end | 8 ns | 0.5 cores at 60 MB/s, in the same entry |
| A Miller loop | 450 µs | Half of a certificate check on the portable path ([PVSS](../measurements/pvss-performance.md)) |
| Other curve arithmetic | 0.5 µs for each G1 addition | An estimate, by which a BLS signature takes 160 µs |
| An Ed25519 signature in a batch; a log entry | 5 µs each | [Batch verification](ed25519-batch-verification.md) with AVX2; the replica's thread time |
| A sync | 400 µs, and a wait of 1 ms | [Storage](storage.md) |
| A step; an input | 25 µs; 5 µs | Guesses |

## Against real hosts

The protocol of 0.4.0 with 150 validators, in ms. The simulator ran seed 0 at 400 transfers/s, and the hosts 4,000. The constants were
set before the first run and not fitted afterwards. The last real figure in each cell is from [the traced run](../measurements/stage-timings.md).

| | Simulated | Real |
| --- | --- | --- |
| Steady p50 | 391 | 379, 380, 372, 393 |
| Handoff p99 without a fault | 436 | 460, 471, 492, 521 |
| Ten killed | 447 | 646, 510, 547, 516 |
| The ten largest paused | 1,677 | 929, 1,072, 1,579, 987 |
| The leader and the nine largest paused | 941 | 890, 875, 838, 2,232 |
| Gate without a fault | 1,525 | 1,547 |

The median, the gate and the size of the stalls agree. **The tail without a stall is 25 to 200 ms too low**, probably because simulated hosts
have no steal and simulated clients fail over in 50 ms. Heartbeats, HTTP, erasure coding and state hashes are free, so the model is also
optimistic at high rates and at 1,000 validators. It was not compared with real hosts there.

| Further faults, simulated only | Handoff p99 | Gap | Gate | Timeouts |
| --- | --- | --- | --- | --- |
| The ten largest send 300 ms late | 1,140 | 353 | 2,160 | 1 |
| They sync in 200 ms | 507 | 23 | 1,635 | 0 |
| The leader stops at the freeze, the transcript, the switch, in the tail | 693, 683, 672, 733 | At most 255 | At most 1,837 | 1, 1, 1, 2 |
| The leader's region is cut off | 777 | 237 | 1,919 | 1 |
| Every node has 0.15 cores for 6 s | 6,711 | 4,481 | 7,712 | 6 |
| The same with 45 validators | 4,635 | 1,980 | 6,519 | 7 |

The last two rows are the collapse: one term times out each second, and the switch waits for the end of the shortage. With 150 validators
the median node needs 0.20 cores and the busiest 1.03, for 4,900 messages a second.

## Wall time

A run of 18 simulated seconds at 150 validators took 130 s on a busy machine, in the development profile with `memoize`. The profile
is flat: a third is curve arithmetic that no node shares with another, such as signing, 14% is B-trees, and 6% is allocation.
