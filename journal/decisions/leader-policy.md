# One leader policy, and the causes of timeouts in a handoff

## Problem

With the ten largest validators paused, three reference runs of 0.5.0 had a handoff p99 of 553 to 1,456 ms against a target of 530. The worst had two timeouts and
a commit gap of 910 ms. The simulator's studies showed none, because their freeze always came at the same point of a term, and their fault at the freeze.

While 27% of the stake is paused, a quorum needs 91% of the rest. So **any split of the votes between a leader and its standby is fatal**, and costs a view change.

## Method

Studies now have `--epoch-spread-ms` and `--fault-spread-ms`, and the fault `stalling-leader`, which pauses the largest validators and stalls the leader for 40 to 160 ms
twice a second. Unless stated, they have `--jitter-ms 10 --round-trip-samples 3 --loss-per-mille 1 --host-speed-spread 2` and 400 transfers/s. Times are simulated ms. The builds
also contain the changes to routing and clocks that landed between them, so a row is no clean measurement of one change.

## The simulated causes

| Cause | Change |
| --- | --- |
| A takeover in the tail did not reach an epoch that had begun | Roles follow the tail until the first block. A leader that continues gets one stage timeout for it, instead of two and a round trip |
| A standby of an expired term began with the handover, which no voter takes for a claim. It always timed out | Its first block is a regular one |
| A late leader waited for its standby's claim, but commands and tail blocks bypassed that wait. So it failed exactly in handoffs | The wait covers every block, and also follows a long stall |
| A standby resends the leader's last block, which restarted the voters' wait for the claim. The leader woke within those 55 ms | A claim that follows a late block counts at once |
| The leader stalled between building a block and sending it, and the block crossed the claim | Voters withhold the vote for a late block, and a claim may replace it |
| An epoch's first block was empty, and announced the idle gap of 100 ms | An empty block announces it only if recent blocks were nearly empty |

| 25 validators; median and worst handoff p99; timeouts | The leader stops in the tail | It stalls, with the two largest paused |
| --- | --- | --- |
| Before, 10 seeds | 687, 934; 1 | |
| Roles follow the tail, the same seeds | 542, 931; 1 | |
| All but the fifth row, 12 seeds with a spread of the freeze | 575, 886; 0 | 631, 1,609; 2 |
| All rows, the same seeds | 530, 669; 0 | 623, 699; 0 |

Before, `stalling-leader` with 40 validators and the four largest paused had 648 and 2,122, with five timeouts in 24 seeds.

| 150 validators; handoff p99 of seeds 0 and 1 | Before | After, without skips and short terms |
| --- | --- | --- |
| The leader and the nine largest pause | 615, 649 | 589, 589 |
| The leader stops at the transcript | 533, 720 | 501, 506 |
| At the switch | 547, 611 | 538, 552 |
| In the tail | 708, 699 | 608, 501 |

These causes were found by reading, and have scripted tests or rows of the policy's tables, but no figure:

| Cause | Change |
| --- | --- |
| A paused candidate that woke within 0.45 s of being skipped made the voters dispute the handover | A pong says how long its sender has been available |
| Resumed validators, with up to a third of the stake, complained before reading their backlog | One base timeout without complaints, once for each stall of the chain |
| A term that ended in a handoff had 1.5 s for a command, the tail and two searches for a successor, and then skipped the notice | Four commit timeouts, of which the first may be used for the notice |
| The handover for restarted validators had no notice | The same change |
| A successor that was the second candidate was its own standby | Its standby is the next candidate |
| A killed leader cost its announced gap and a margin, 630 to 1,000 ms on one machine. With direct votes, it could also have reached voters but not its standby | A takeover at once, and the standbys get their copies first |

## A general shortage

The first version of these rules failed `honest_leaders_keep_their_terms_while_every_node_lacks_cpu_time` with three of four seeds, against none before. At the onset of a shortage, a hop takes longer
than the margins, so no order of the roles holds. The old rule favored the leader for as long as its blocks arrived, and the new ones made some voters follow a false claim.

| Attempt | Result |
| --- | --- |
| The leader holds back from 45 or 60 ms instead of 40 | No change |
| The old idle gap | No change |
| Only a voter that is on time itself withholds a vote, and a late leader waits for 1.5 times its own lateness | One timeout in six seeds, with resignations still in five |
| Also no resignation while the peers are slow | One in six, and 6 to 11 of 20 voters complained in four traced seeds |
| **Also doubled deadlines while most recent pongs are late** | None in four, and one complaint in all |

The last row's cause was older: commits slow down within 0.7 s, and the median of 15 pings needs longer. A leader that congests the network with valid padding gets that factor too.

## What 170 real hosts showed

Two traced runs preceded these rules, but had the second selection and the roles of the tail. **Each of their three slow events had one of the slowest hosts as its leader or first standby.** Those hosts were as slow
without a role. Of 68 hosts in the US, the median took 6 ms from a payload to its vote at p90, and 13 with jitter.

| Event | Cause | That host's p90 |
| --- | --- | --- |
| A timeout and a p99 of 1,048 with the leader paused | The first standby proposed 325 ms after the leader's last block. 138 voters complained from 217 ms on, and the second standby claimed at 357 | 68 |
| A median of 660 for 3 s | The new leader's blocks were 40 to 60 ms apart | 66 |
| A p99 of 1,202 at a freeze, with jitter | The new leader's blocks were up to 220 ms apart | 92 |

| Option | Verdict |
| --- | --- |
| A slow leader ends its term early | Not built. A handover needs probing and a notice, and is forbidden during a command |
| **It resigns to its standby** | The standby has the transfers. It acts after about a second, so it shortens a slow term but cannot save a p99 |
| The leader measures its candidates | Not built. It pings a small validator twice a minute |
| A slow validator refuses a role by a message | Built, and dropped for the next row, in which the leader knows before it names anyone |
| **A handover skips a candidate that announces slow votes** | The same announcements keep slow hosts from being standbys and aggregators. The candidate's own pongs prevent a dispute, so a leader cannot skip a fast one |
| **Voters wait for the second standby** | It adds 150 ms if both standbys have failed |

A resignation compares the leader with its predecessor and with its peers. The first version had only the former, and resigned at the onset of each general shortage.
The thresholds come from those two runs. Stake that is slow leaves its terms to the other candidates, Byzantine ones included.

## Better-placed leaders

If Asia and South America hold under a third of the stake, Europe has the score of US west. A second selection by the mean round trip drops it. Liars can move a mean, but only among
the first selection, and the rule that adds equal leaders still follows. It changes nothing in the simulator's reference set, where those regions hold 36%.

In the real runs, US west led for 55 to 80% of the time, at a median of 400 ms against 370. A leader now hands over after 2 s if no validator near it has the best score. Its own score would not do:
liars can take the best scores in every location, and would then lead five times as long as their neighbors. Voters do not enforce the short term.

| Byzantine stake; its share of the time, by calculation | Before | After |
| --- | --- | --- |
| 30%, in proportion in every region | 30% | 30%, or 41% if its leaders in US west keep full terms |
| All 23% of US east | 52% | 85% |
| 30% in a location that has just over a third | 90% | 90% |

The mean term falls from 10 s to about 6.

The simulator has not measured this rule's gain. A test shows US east leading for at least 45 of 60 s.

## Result

| 40 validators; median, 90th percentile and worst seed | Handoff p99 | Commit gap | Slowest transfer |
| --- | --- | --- | --- |
| The leader and the three largest pause at any point of a term and a handoff, 24 seeds: before | 666, 812, 1,205 | 130, 335, 513 | 1,005, 1,487, 1,724 |
| The same seeds with every change, including those to routing | 557, 631, 720 | 124, 142, 303 | 746, 778, 814 |

Neither had a timeout. With eight slow hosts and no fault, skipping slow successors by itself took the worst handoff p99 of eight seeds from 658 to 507, the worst window from 658 to 621, and the takeovers from four to one.
The campaign's seeds 81,000,000 to 81,000,399 passed before the short terms and the skips, and 82,000,000 to 82,000,499 after them.

## The structure

`LeaderMonitor` only records. `Policy` derives the time of each role's takeover and the first fault as pure functions, with tables as tests. One `Backoff` replaces three factors, and the inclusion bound reads its value at the term's start.
**The code did not shrink.** Each of the fault conditions has a test of an attack or an outage that no other covers, and resignations are new. The profile lost two numbers and gained one.

## What remains

- A standby that leaves the set takes over a tail but not the next epoch, whose standby follows after 160 ms.
- A late handover block, or a whole tail that leaves late, can still cross a claim.
- If a successor and the next candidate stop within about 0.4 s before a handover, the term times out.
- With a window of one block, a paused leader costs its announced gap. Judging it from the commit would not help if it pauses before that commit.
