# Streams, credits and the inclusion bound

## The problem

In 0.4.0, six mechanisms followed the proposal rate, which the leader controls, and a leader's notice could close admission on
every node. These simulator tests were run on 0.4.0, and pass now.

| Case | 0.4.0 |
| --- | --- |
| A leader omits a stake change, a vote, a transcript or a switch | No commit within the test's 2 s |
| It censors one node while it proposes 40,000 transfers/s of its own | Waits of up to 2,227 ms, in 3 s of load |
| Pending transfers can no longer pay their fee | 91 timeouts of honest leaders |
| Unstaked peers send an invalid byte twice a second; or an invalid transaction | An observer's p50 is 24 s; its p99 is 3.1 s |
| One gateway and one relay in each region are silent | Retransmissions after a timer |
| An observer has no link to the leader | Its p50 is 1,014 ms, through appeals |

The test of an omitted recovery nonce already passed on 0.4.0.

## Options

These were decided by reasoning, unless a figure is given.

| Question | Rejected | Chosen |
| --- | --- | --- |
| How does a block acknowledge a stream? | Sequence numbers in the payload. A leader could lie, so the origin would check the content anyway | By content. The payload's format is unchanged, and sequence numbers stay local |
| How large is the credit? | A fixed credit. One API node at 20,000/s needs 2 MB, and 150 such credits are 300 MB at the leader | A small base plus recent acknowledgements, whose sum follows the throughput |
| When is a backlogged item overdue? | A timer for the oldest item, which a leader meets with one item for each timeout. A virtual clock, in which a quick leader saves up unlimited time | The packet-scale rate guarantee of RFC 3246 |
| Is the quota a rate? | Bytes a second. A chain with less capacity than the sum would replace every leader | Bytes for each block |
| Who attributes a relayed item? | One queue for each origin, which a Byzantine gateway could fill in its name. Signed segments, which cost a signature for each message | A lane for each pair of peer and origin |
| Do commands use gateways? | Yes, which adds a verification of a transcript to the gate | They go directly to three proposers |
| What does a dropped transaction's client hear? | `unknown_account`, which would be wrong if the sender were credited and a proposer still held it | `commit_timeout` |

## Results

In the simulated reference run (150 validators, seed 0), streams alone moved the steady p50 from 391 to 387 ms and the p99 from 436
to 429 ms. The median node stayed at 0.20 cores. With 45 validators, a censoring leader at the freeze and the new consensus, the
handoff's p99 was 1,256 ms against 1,156 ms in 0.4.0 (seed 0). Every item now has a direct resend before it can be overdue.

## Wrong guesses

- Four items seemed enough for an appeal, since a leader that omits them is replaced. A review showed a leader that includes exactly
  those: its victim's p99 was 8.9 s at 100 transfers/s. An appeal now carries the quota.
- Parity seemed to cover a silent relay. With two hops and regions of four, one in each hop lost 7 of 12 shards. Sending directly to
  small regions raised the leader's remote copies of a proposal from 9 to 24, so the first hop has two relays instead.
- No inclusion rule ends a delayed recovery if the quorum needs Byzantine stake, which can refuse to vote for honest leaders.

## The executor and payload actors

The measurements are from 6 validators on one 32-core AMD EPYC machine, with 20 ms between regions, hot senders and 150,000
transfers/s offered in batches. Each build ran three times, alternately with 0.4.0, and with its own harness and client.

| Build | Committed each second | 0.4.0 beside it | Cores of all nodes | Busiest long-lived thread |
| --- | --- | --- | --- | --- |
| Streams (`a7373d4`) | 102,000, 102,000, 98,000 | 119,000, 147,000, 117,000 | 13 to 14, against 11 to 14 | The leader's replica, 0.98 |
| And both actors, smaller keys, parallel verification and the new consensus (`2d40c8f`) | 108,000, 110,000, 107,000 | 147,000 three times | 21 to 23, against 10 to 12 | The verifier, 0.38 |

So streams first cost the leader 9.6 µs for each transfer instead of about 6.5. The second build has at most 2.2 µs in the payload actor,
and at most 1.2 in each of the executor and the replica. Those threads allow 450,000/s, so execution stays serial. But that build
was **slower than 0.4.0**, and used twice the CPU time:

- It split signatures into parts of 256 on up to 16 threads. A batch merges the terms of equal senders, so small parts lose most of
  the gain from hot senders. Parts now have at least 2,048.
- It proposed an empty block when a payload took 12 ms, which under load wastes an interval of 75 ms. The wait now grows with the blocks.

Both causes are inferred, and the fixes have not been timed on real processes. With unlimited CPU time, the simulator reaches 190,000/s on the
same network, so credits are not the limit. It takes 2.5 s to get there, since blocks grow by at most 40% over the last second's rate.

The executor shares the replay index with its readers, because a copy for each block is too large. It holds the write lock only to
insert ids. [The capacity profile](../measurements/capacity-profile.md) continues these measurements.
