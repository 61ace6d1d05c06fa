# Getting a payload to 150 validators

Measured on the five-region network of `docs/wan-performance.md` at `c634743` (two cores and 1 Gbit/s per node), one run for each
row unless it says otherwise. `journal/measurements/wan.md` has the other changes and the fault runs.

## The problem

A transfer is 165 bytes. A leader that sends the payload to 149 others sends 98 MB/s at 4,000 transfers/s, and its link
carries 125 MB/s. So inline payloads top out at 5,080 transfers/s, and even below that the time to send a block adds
to the round, which makes the next block larger. With a quorum round trip `R` and a cost `c` per transfer on the round's
path, a round at rate `λ` lasts `R / (1 - λc)`. Every design below is an attempt to make `c` small.

| Design | Leader sends | Any other node sends at most | Bandwidth roofline at 1 Gbit/s |
| --- | --- | --- | --- |
| Inline | 149 payloads | 0 | 5,080 transfers/s |
| Relay tree | 5 (one for each region), or 1 MiB | 2, or 1 MiB | 150,000 |
| Shards | 7.5 (1.5 for each region) | 1.65 | 101,000 |
| Shards for the whole set (not built) | 1.5 | 1.5 | 505,000 |

The last column is arithmetic. Coding across the whole set has the best roofline, but its second hop crosses a long
link, which adds up to 125 ms to each of the 2.5 rounds that a transfer waits.

## Inline

`DIRECT_BUDGET_BYTES` raised to 4 GiB at `7550e5a`; nothing else differs.

It did not keep up with 4,000 transfers/s: it committed 3,670/s at a p50 of 11.6 s and a p99 of 19.8 s, with a gate of
14.9 s. The busiest node sent 46.7 MB/s averaged over a run in which it led for 32 of 80 s, so its link was full. With
shards the busiest node sends 3.4 to 5.8 MB/s.

## The relay tree

The first design, last present at `eec8864`. The leader sent a whole copy into each locality, and each node passed on at
most 1 MiB or two copies. A node whose copy was overdue fetched the block from the leader.

It was adequate at 4,000 transfers/s and collapsed at 20,000. The trace of each round showed two causes:

1. Each level stores and forwards the whole payload, and at two copies per node a region of 34 has five levels. From
   the header's arrival to the payload's took 59 ms at 2,800 transfers, 175 ms at 8,900 and 260 ms at 12,700. So the
   blocks grew with every round (2,800, 5,600, 6,900, 7,800, 8,400, ...) until they were full.
2. At about 200 ms the payload counted as overdue. Up to 44 nodes then fetched 2 MiB each from the leader, which filled
   its link and made the next payload overdue too. Rounds took up to 1.6 s, and the state sustained itself.

My first guess was the load generator, which was using 8.7 cores on retries. Batching its requests removed that and left
the collapse.

## Shards

`4e328b5`. The payload becomes up to 20 data shards and half as many Reed-Solomon parity shards. Each goes to one node
of each locality, which sends it to the others, so all of a region's links work at once and there is one relay hop.

- The header lists the shards' hashes. It comes over the leader's own connection, so it needs no signature or Merkle
  proof, and a relay cannot spoil a payload.
- Without parity, any one slow relay of 20 would delay its whole region. Parity is sent after all data shards.
- A payload of at most 64 KiB is a single shard without parity. That is the size at 4,000 transfers/s on one machine,
  where more messages would only cost CPU time, so one set of defaults serves both.
- An overdue payload is fetched from the leader only with the probability that keeps its answers within 4 MiB, and
  otherwise from a random peer. The probability quadruples with each retry, so Byzantine relays cannot starve a node.

Both rows of each pair ran on the same machines with the same seed, and had the same leaders until the last handoff.

| | Header to payload | Round | p50 | Steady p99 | Handoff p99 | Gate | Busiest sender |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4,000/s, tree | 26 ms | 281 ms | 816 ms | 1,254 ms | 1,314 ms | 2.0 s | 3.7 MB/s |
| 4,000/s, shards | 15 ms | 271 ms | 787 ms | 1,098 ms | 1,274 ms | 2.0 s | 4.8 MB/s |
| 20,000/s, tree | 262 ms | 655 ms | 4,699 ms | 13,846 ms | 12,226 ms | 4.5 s | 29 MB/s |
| 20,000/s, shards | 50 ms | 318 ms | 1,061 ms | 1,462 ms | 1,606 ms | 2.3 s | 22 MB/s |

The first two columns are medians under the leader in Asia (4,000/s) and in South America (20,000/s, 20 transfers per
request). The tree committed 14,800 transfers/s, and 13,400 in an earlier run. Shards cost 50% more received bytes
(0.66 to 0.99 MB/s at 4,000/s), 8% more CPU time (0.087 to 0.094 cores) and 9 MiB of memory.

Sending the first locality's shards before the other localities' headers (`d37ed51`) should save the 3 to 5 ms that 120
headers take to send. Under a leader in Asia p50 was about 870 ms before, and 865 and 845 ms after with other leaders,
so the gain is within the difference between machines.

## The limit of shards alone

A full block of 12,700 transfers takes 360 ms under a leader in the west of the US and 470 ms in Europe: 35,000 and
27,000 transfers/s. That is `c` = 17 to 21 µs, of which the link accounts for about 7. The rest is serial work on two
cores: about 20 ms to encode and hash the shards, 33 ms to verify the signatures, and the execution of the committed block.
The leader's burst of 15.7 MB also loses packets (up to 30% of a connection's bytes were retransmitted), and a loss in a
region that the quorum needs makes a round of 600 to 1,000 ms.

Shaping each node's output to 970 Mbit/s with a deep local queue was meant to turn those losses into backpressure. The
fault run with it was no better (16,600 against 16,900 transfers/s).

## Batches ahead of the proposal (chosen)

While the leader waits for votes, it sends its verified transfers every 25 ms as a batch, through the same relays. Followers
decode and verify each batch on arrival, and the proposal names the batches. `Block` and the stored formats are unchanged.

At 20,000 transfers/s with seed 21, one run each. The rounds are medians under the same two leaders in Europe, whose quorum is
200 ms away. The second has a slow machine.

| Commit | Change | Header to vote | Rounds | p50 | Steady p99 | Handoff p99 |
| --- | --- | --- | --- | --- | --- | --- |
| `413ac32` | Shards alone, under another leader in Europe | | | 1,067 ms | 1,442 ms | 1,835 ms |
| `163c696` | Batches, and a last one with the proposal | 32 ms | 253, 308 ms | 885 ms | 1,327 ms | 1,585 ms |
| `bed2f0a` | No last batch; the leader proposes before it executes | 17 ms | 231, 256 ms | 808 ms | 1,260 ms | 1,297 ms |

I expected the last batch to cost 2 or 3 ms, in the shadow of the header's broadcast. It cost 20, because its relays were
executing the block that the header had just committed. Now a proposal names only batches that are at least 10 ms old. A
transfer waits about 22 ms longer for its proposal, once, and saves 15 ms in each of 2.5 rounds. Proposing before executing
accounts for the rest of the shorter round: 7 ms under the first leader and 35 under the second. That split comes from the
traces; the two changes were not run apart.

Old and new alternately, with fresh seeds (`413ac32`, `d01fea0`). The new version also has other changes to the DKG and the
journal. A faster chain reaches other terms, so the leaders differ, and the ratio to their floor compares better than p50.

| Seed | p50 | Ratio to the floor | Steady p99 | Handoff p99 | Gate |
| --- | --- | --- | --- | --- | --- |
| 31 | 740, 607 ms | 1.55, 1.26 | 1,351, 949 ms | 1,438, 1,266 ms | 2.2, 1.7 s |
| 32 | 1,069, 820 ms | 1.64, 1.26 | 1,499, 1,074 ms | 2,113, 1,313 ms | 2.6, 2.1 s |
| 33 | 1,183, 886 ms | 1.86, 1.26 | 1,629, 1,147 ms | 1,919, 1,397 ms | 2.7, 2.4 s |

At 4,000 transfers/s the ratio by region went from between 1.19 and 1.24 to between 1.09 and 1.17.

**Costs.** A validator uses 0.22 cores instead of 0.18 at the peak, and 0.13 instead of 0.10 at 4,000 transfers/s. Traffic
grows by 5%. A small batch has 4 data and 2 parity shards, so three failed relays in a locality make it fetch the block, where
a whole block at that rate survived about five. A follower that lacks one batch fetches the whole block.

**Choices that were not measured.**

- Each shard carries its manifest with the leader's signature. An announcement over the leader's own connections would need no
  signature, but would cost it 6,000 more messages a second. The signature also replaced the queue of shards that overtake their
  header. A batch that a header has named needs no signature check, except at its relays.
- A follower's cache refuses past a quota for each proposer and never evicts. With eviction, a leader could make relays
  amplify an unlimited stream, and a relay could replay old batches to displace new ones.
- Nothing is sent ahead if the quorum is nearer than 30 ms. On one machine a block therefore takes as many messages as before.

**What remains.** A round at the peak is still about 30 ms above its round trip, 13 of them for the follower's execution of the
committed block, which overlaps with its sync. The leader's two cores also run its tunnel, and it executes a block two to four
times as slowly as a follower. A new leader gets the resent transfers together with its votes, too late for its first block, so
each change of leader adds about 500 ms for a few hundred milliseconds of arrivals.

**Simulator.** A third of the seeds now have bursts, and a new misbehavior moves forged or equivocating payloads into batches
that it may reorder or repeat. At `0427825`, the 20,000 seeds from 300,000 on had no violation, with 15,245 proposals that named
an engine's own batches and 40,863 rewritten ones. Neither had 7,150 other seeds at `585fe17`.
The planted bug `no-batch-signature-check` was caught by one of the first 1,000 seeds, 115.
