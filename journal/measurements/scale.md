# 1,000 validators, and shortages of one resource

This entry is from [an unmerged branch](../decisions/unmerged-speed-work.md). Its changes for speed are not in the product, and its figures describe that branch.

## Problem

A set of 1,000 had never run on real hosts. One of 490 had met its target once, but [a slower build](../decisions/failure-path.md) had a p99 of 20 s. Its leaders
had gaps of 300 to 500 ms on half idle hosts, and its groups changed with most early proposals.

## Bursts to every peer

Reading the code showed five things that each node sent to all peers at once, which is a million packets at 1,000 validators. The simulator charges only
for the first, and its round trips are exact.

| What | Before | Now |
| --- | --- | --- |
| The locality's anchor | Every 10 s and at each change, from the replica's thread. Nodes that started together sent together | 64 peers in 500 ms, with the proposers first. Repetitions go to 4 |
| Dials | All at once, in the same order on every node, with a timeout of 5 s | 32 at a time, beginning after the node's own entry |
| A connection's three first pings | Within 5 s, and so during the launch. The next sample came up to 125 s later | 64 a second. The estimate keeps three samples instead of two |
| A silent peer's name | To all, from each node that noticed before it heard of it | To 32 random validators, from each node that confirms it |
| A change of activity | To all, and so from every node at each stall | 128 peers a second |

The first row would explain the gaps. The third would explain the groups, since each corrected round trip can change an anchor. **Neither was confirmed
by a run with that change alone.** With these and the same day's changes to consensus, 490 validators with debug logs and a profiler had a worst p99 of 875 ms and no timeout.

- A fixed rate of dials was rejected on paper, because it also slows a restart on a fast network. A limit on concurrent dials follows the network's speed.
- The limit probably has a price: in the first real launch of 1,000, each node reached about 26 peers through relays. The last such route appeared 5 s after the first.

Four computations were quadratic. The sum of a recovery's answers took 59% of one profile of a simulated launch. The landmarks for each report, the DKG's status and the
router's set of links were smaller. None was timed on a real host.

## One gateway instead of two

A block of 100 ms exceeds 40 KiB at 2,600 transfers/s. So a large chain always counted as loaded, and each stream took one gateway. The limit now grows with the block interval.

| 1,000 validators, one core each, the ten largest paused | Steady p50 | Handoff p99 | Gate |
| --- | --- | --- | --- |
| Simulated, seed 0, one gateway | 475 | 2,267 | 3,493 |
| Simulated, seed 0, two gateways | 480 | 636 | 3,331 |
| Real hosts, seed 9407, one gateway | 460 | 1,018 and 1,104 | 2,805 and 2,708 |

The second build also had other changes. One of them sends the leader only a sample of the sums, and the leader went from 5,058 messages a second to 2,251.
In the real run, at least one region stayed under 700 ms in each handoff. Others had 1,100 to 1,450 until the leader replaced the last paused aggregators, 3.3 s after the freeze.

## What each role costs

Each cell is the median of one second in that role: CPU ms; messages; MB, in both directions. A node with several roles counts for one, with all of its work, which is why
the checkpoint collector at 500 is high. Leaders, DKG aggregators and checkpoint collectors have only two to five samples.

The first two phases are from seed 1, two cores and 4,000 transfers/s, on `9b9c357` before its rebase. The view changes replace a censoring leader, with one core and 400 transfers/s, on
`4336b06` before its rebase. They have seed 0, but at 500 seed 3: with 0 and 2, the term ended by itself first.

| Phase | Role | 150 validators | 300 | 500 | 1,000 |
| --- | --- | --- | --- | --- | --- |
| Steady | Voter | 268; 495; 1.5 | 235; 404; 1.4 | 175; 318; 1.0 | 126; 218; 0.8 |
| | Gateway | 786; 2,734; 22.4 | 641; 2,001; 21.1 | 364; 1,385; 3.0 | 272; 990; 3.5 |
| | Shard relay | None | 255; 481; 2.5 | 203; 461; 2.0 | 248; 720; 6.7 |
| | Vote collector | 767; 3,442; 2.1 | 769; 3,591; 2.1 | 632; 3,024; 1.7 | 435; 2,045; 1.3 |
| | Checkpoint collector | 329; 806; 1.6 | 353; 1,007; 1.7 | 805; 4,092; 2.2 | 516; 2,227; 1.8 |
| | Leader | 818; 2,710; 10.1 | 1,058; 3,673; 16.7 | 954; 3,974; 12.2 | 654; 2,626; 5.0 |
| Gate | Voter | 284; 520; 1.0 | 275; 508; 1.3 | 195; 353; 1.1 | 316; 265; 1.2 |
| | DKG relay | None | 479; 582; 5.7 | 506; 443; 6.9 | 536; 300; 7.8 |
| | DKG aggregator | 727; 2,142; 9.3 | 1,259; 4,873; 17.3 | 890; 2,179; 20.7 | 991; 472; 36.6 |
| | Leader | 877; 3,051; 15.6 | 1,259; 5,055; 16.3 | 966; 3,795; 13.3 | 773; 2,441; 7.3 |
| View change | Voter | 206; 552; 0.5 | 180; 669; 0.6 | 144; 479; 0.6 | 143; 592; 0.3 |
| | Timeout collector | 459; 1,878; 3.2 | 554; 3,220; 2.0 | 483; 2,728; 3.9 | 675; 4,041; 4.2 |
| | Leader | 618; 3,018; 10.7 | 815; 7,622; 15.6 | 893; 9,203; 31.0 | 953; 11,058; 19.7 |

A block interval that grows with the set keeps the steady costs flat. What still grows linearly on one node:

- A checkpoint's collector receives a part from each share holder, and answers every peer.
- A view change costs its collectors three broadcasts, and every node sends its pending items to the leader directly. No block committed for 1.0 s at 1,000.
- The timeouts grow too, and the inclusion bound starts again at a switch. So a censoring leader of 1,000 kept the lead for 4.9 s through a handoff.

A launch still exchanges a challenge between each pair of nodes, and a repeated complaint or timeout still goes to everyone.

**A wrong guess:** I expected shards to be half of the leader's packets at 500, and made it send each shard once above 48 copies. It went from 4,615 messages to 3,974, on another
seed and with two cores instead of one, and its CPU time stayed at 950 ms. Probably most of those payloads compress below the size at which they are coded.

## Shortages

Twenty validators in five regions lack one resource for 6 s from a freeze, at 400 transfers/s unless stated. Their normal p99 is 330 ms.

| Every node has | Seeds | Handoff p99 | Timeouts in each |
| --- | --- | --- | --- |
| 0.15 cores | 6 | 1,159 to 1,369 | 0 |
| Syncs of 200 ms, before the fix | 1 | 2,347 | 1 |
| Syncs of 200 ms | 6 | 1,269 to 1,497 | 0 |
| 10 Mbit/s | 6 | 553 to 728 | 0 |
| 8 Mbit/s | 2 | 2,552 and 3,466 | **3 and 4** |
| 50 Mbit/s, at 4,000 transfers/s | 2 | 686 and 1,118 | 0 |
| 30 Mbit/s, at 4,000 transfers/s | 2 | 5,430 and 5,966 | **3** |

The median of the pings follows slow disks after about a second, but the commit timeout expired after 0.65 s. A node's own sync time now extends its timeouts at once.
An earlier build also had one timeout under the CPU shortage, in one of five runs.

**The limit is bandwidth.** A leader sends 7 to 12 times the offered bytes. If its link cannot carry that, only its own queue grows, which no median shows. It then loses its
term like any slow leader, and so does the next. Handoffs still complete, but latency took up to 3.5 s to return to normal. Not built: a leader that reads its own send queues, and then
codes even small payloads and sends each shard once.

## The simulator's speed

One study at 4,000 transfers/s took 7, 13, 20 and 41 minutes at the four sizes on a busy machine, and 1,000 validators need about 35 GB. The profile under load is flat.
