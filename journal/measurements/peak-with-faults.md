# The peak with faults, on separate machines

## Questions

150 validators at 100,000 transfers/s need about 140 cores and wide-area TCP, so one machine cannot answer these. Each needs the 175 hosts of the reference run.

1. Before any change: which functions does a leader spend its time in, and which a follower?
2. What causes the worst windows at 100,000/s with the reference faults, and at 60,000/s with a faulty leader? Which nodes fall behind, and why?
3. What limits the committed rate under overload, and after an outage of 12 s?
4. After the changes: does the program meet the peak's targets, in runs that alternate with 0.6.0 on the same hosts?

A first cluster asked questions 1 to 3. A second asked them again after the first changes, and a third asked question 4.

## Method

The hosts are those of [the reference run](../../docs/performance.md#method), and each cluster had other ones. Each host sampled its CPU times and `/health/ready` twice a second, and its node logged each proposal.
A node is *stale* while it is not ready. A leader's CPU time is that of its host, with the tunnel, in a term of at least 1.8 s. Overload runs offer 200,000/s for two handoffs. An outage cuts off Europe and Asia for 12 s
at 60,000/s. Times are in ms.

No run with a report had a violation or an unacknowledged transfer, and the ten largest never held a third of the stake. My scripts lost two things. They stopped the nodes before the history check of
the second cluster's run at 4,000/s. And the last fetch lacked the driver's files, so the last three runs have only their summaries and the nodes' logs.

## Result

Commit `8ae370f6` alternated with 0.6.0, each with its own driver. Bold figures miss their target. **Only the gate meets its target in the worst run.**

| | 0.6.0 | New | Limit | Target |
| --- | --- | --- | --- | --- |
| `capacity_faults` at 100,000/s, seeds 811101 to 811103: worst p99 of any 3 s | 15,434, 4,872, 3,812 | **1,076**, 949, **1,182** | 460 | 1,000 |
| Its worst handoff | 12,893, 3,515, 3,230 | 1,076, 949, 1,038 | 460 | |
| Its steady p50 | 710, 569, 644 | 547, 549, 536 | 330 | |
| Its longest gate | 3,709, 2,695, 2,809 | 1,818, 1,752, 1,835 | 1,300 | 2,500 |
| Its median leader's CPU time against the median host's | 1.44, 1.58, 1.55 | **1.39, 1.42, 1.45** | 1 | 1.2 |
| The median host's cores | 0.90, 0.89, 0.90 | 0.81, 0.79, 0.79 | 0.64 | |
| The longest that a node without a fault was stale, s | 19, 17, 39 | **7.5, 4.0, 32.5** | 0 | 2 |
| The same after a kill or a pause, s | 16, 16, 19.5 | 4.0, 3.5, 4.0 | | |
| Largest node, MiB | 808, 752, 781 | **282, 297, 307** | | 250 |
| Overload, seeds 811121 to 811123: transfers/s | 121,212, 130,787 | 171,688, **149,565**, 162,943 | 310,000 | 155,000 |
| The same against 0.6.0 | | **1.42, 1.14** | | 1.9 |
| Its largest node, MiB | 754, 779 | **382, 331, 368** | | 250 |
| `capacity_leader_faults`, seed 811111: worst p99 | 1,282 | **1,176** | 460 | 1,000 |
| An outage, seeds 811131 to 811133: from its end until the blocks have their normal size, s | | **9, 11, 11** | 3 | 8 |
| In the first of those, until the p99 stays under 1 s for 3 s | 38, the end of the load | **10.5** | 3 | 8 |
| Their largest node, MiB | 714 | **264, 350, 375** | | 250 |
| `reference` at 4,000/s, seed 811141: p50, worst p99, gate | 380, 630, 1,861 | 368, 540, 1,408 | 330, 460 | No worse |

The targets ask for three pairs, which only the first scenario has. The first run had already decided the row of the leader's faults. The target of 1.9 times was set against the 83,057/s of a run with faults
on other hosts. A power loss and the cut of one region were not repeated.

## The steps between

These runs did not alternate, so they compare hosts too. Each change's own gain is in the entries on [the leader](../decisions/cost-of-leading.md), [the followers](../decisions/cost-of-a-follower.md),
[lagging nodes](../decisions/lagging-nodes-at-the-peak.md), [a backlog](../decisions/backlog-after-an-outage.md), [failed paths](../decisions/leaving-a-failed-path.md) and [changes of the leader](../decisions/faults-at-the-peak.md).

| | Before, `50230baa` | The first changes, `45da64af` |
| --- | --- | --- |
| `capacity_faults` at 100,000/s: worst p99; gate | 2,732; 2,040 | 1,249, 1,615; 1,743, 1,882 |
| Stale without a fault, s; largest node, MiB | 18.5; 770 | 1.5, 6.5; 282, 307 |
| The leaders' CPU time against the median host's | 1.28 to 1.93 | 1.22 to 1.95 |
| Overload: transfers/s | 144,648 | 134,400, with 22 takeovers from a rule that was then corrected |
| `capacity_leader_faults`: worst p99 | 1,189 | 1,012 |
| After an outage, until the p99 is under 1 s, s | 17 | 7.8 |

## Where the time goes

Each cell has the times of half, 90% and the last of the running nodes, after the first node has executed the freeze. The leader and the nine largest are paused.

| Phase | Before, seed 811002 | After, seed 811101 |
| --- | --- | --- |
| Freeze executed | 69, 107, 6,413 | 81, 116, 1,853 |
| Transcript committed | 715, 750, 7,634 | 641, 703, 2,089 |
| Switch committed | 1,296, 1,355, 6,528 | 1,304, 1,391, 2,460 |
| Next epoch begun | 1,896, 2,142, 8,486 | 1,699, 1,813, 3,308 |

| A steady transfer's mean time | To a block | Proposal | Verification and sync | Prepare votes | Commit votes | Execution and response |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 219 | 138 | 21 | 119 | 107 | 13 |
| After, three runs | 136 to 155 | 139 to 144 | 17 to 20 | 116 to 120 | 105 to 107 | 11 to 13 |

| Cores | The node | Tunnel and sampler | Other guests | Idle |
| --- | --- | --- | --- | --- |
| The median host, before | 0.59 | 0.31 | 0.05 | 1.03 |
| After | 0.53 to 0.54 | 0.26 to 0.27 | 0.07 to 0.12 | 1.06 to 1.11 |
| Leaders under overload, seed 811122 | 1.0 to 1.4 | 0.3 to 0.6 | 0.1 to 0.3 | 0.05 to 0.34 |

At 100,000/s the machines now mostly wait for messages. Before, the last nodes had idle cores and alternated between waiting and snapshots. Now they are on the slowest hosts.

## What stands in the way

| Row | Cause | Measurement |
| --- | --- | --- |
| The p99 with faults | A takeover, a full block's commit without the ten largest, and the way to the leader sum to about 1 s | They take about 250, 500 to 570, and 150. The 1,182 came between handoffs, around two changes of the leader within 0.4 s, and is not traced |
| The leader's faults | A leader that proposes late | That handoff was the worst in all four runs. Its resignation waits about 470 in its own queue |
| The leader's CPU time, and the sustained rate | Every payload still passes through the leader. [Ordering digests](../decisions/cost-of-leading.md#ordering-digests-instead-not-built) would remove most of the difference, and **is not built** | In the second cluster, a leader took 16% of a core more for payloads, 12 for packets and 8 for signatures. Under overload it has almost no idle time, and the median host 0.8 cores |
| Stale nodes | Hosts that are slower than the chain | The node that was stale for 32.5 s lost 0.83 cores to other guests and had 0.09 idle. All but one of the others had at most 0.14 idle |
| | One node had idle time | Its snapshot took 6.4 s to write instead of 0.1, so its disk probably stalled. It then advanced only 7 blocks in 7 s, and fetched a snapshot. That is not traced |
| An outage | The backlog is 720,000 transfers, and the chain gains about 110,000/s on it | That takes 6.5 s. The first full blocks came 2 to 4 s after the cut ended. The second and third runs had two timeouts |
| Memory | Returning nodes, and probably standbys, which hold every origin's window | The median node has 178 MiB, and 5 to 11 of 170 exceeded 250. No heap profile of those was taken |

## One machine

`50230baa` alternated with 0.6.0 on `faulty_dealers`, on 32 cores without AVX-512 IFMA, with seeds 846101 to 846106. In the three pairs that the host did not disturb, the p50 differed by at most 2% and the CPU time by 4%.
The gates were 1,648 to 2,102 against 1,633 to 2,616. On a disk, its worst p99 was higher in all three pairs, two of them disturbed: 416, 354 and 2,815 against 310, 317 and 1,045. The changes for the peak did not run there.

## Checks of the changed path

A model tester ran 7 to 19 validators at up to 30,000/s with equivocation, censoring, withholding, kills, pauses and partitions, and two upgrades from 0.6.0 through the activation of version 7. That was `45da64af`, on a machine
with a load average of 200 or more. No run had a violation, and only an overload left transfers unacknowledged. It found that one slow peer could keep a node stale, which is fixed, and it sent no forged messages.
The activation has not run at 100,000/s.

Of 2,000 fresh simulator seeds from 81200000, one failed through [a fault of the checker](../bugs/checker-forgot-lost-prepare-votes.md). No voting rule changed, and no model covers requested parity shards or block ranges.
