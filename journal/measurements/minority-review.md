# What a minority can do after the rewrite

A reviewer who wrote none of it read consensus, the signer's rules, the mempool, most of the replica and the payload actor, and the
DKG's aggregation, relays and certification. Each suspected fault became a scenario in the simulator. The goal is a p99 of 1,500 ms
and no refusal with 30% of stake Byzantine. The review found no safety fault and no panic. It found nine faults of liveness.
The column for 0.4.0 comes from reading that release, and not from running these tests on it.

## Faults

The times are the slowest transfer's, with a round trip of 2 ms. In the first seven rows the leader has 4% of stake and announces the
largest `max_gap_ms`. If it merely falls silent, it costs 435 ms. The tests are in `stalling_leaders.rs`, `appeals.rs` and `inclusion.rs`.

| Fault | Before | After | In 0.4.0 | Fix |
| --- | --- | --- | --- | --- |
| A leader names itself as a standby, hides a correct handover from its successor, and claims the next term | It gets the term, and nothing prevents a repetition | No certificate | No | The schedule names the successor's first standby |
| It withholds commit certificates, forges a switch, hands over to a silent successor, and releases one certificate in each timeout | 10,031 ms | 123 ms | Not determined | A commit of an earlier term is no progress unless it is the handover's. The next row's fix also ends this case, so no test isolates this one |
| It sends an unusable handover just before its deadline | 680 ms | 406 ms | Not determined | The old deadline stays until the handover has a certificate |
| It sends the handover only to the successor, which uses up the first round of its term | 784 ms | 437 ms | Probably | The complaint of a leader that has not proposed makes everyone complain |
| It proposes 20 MiB and certifies nothing | 2,863 ms and 768 refusals | 1,081 ms | The same formula | The gap between two commits allows for at most three full blocks |
| It pads with full blocks, and releases its commits one at a time | 2,166 ms | See below | The same formula | See [Padding](#padding) |
| It puts all items into siblings of the blocks that it commits | 8,141 ms | 1,024 ms | It accepted such siblings too | After two orphaned blocks, only a commit acknowledges an item |
| An unstaked peer appeals transfers that expire in a year, which execution skips | Blocks still carried them after 20 s, and nothing removed them | Dropped | No | An appeal has the expiry limit of a submission |
| A leader omits one node's 100 transfers/s, but proposes what others adopt | 8,994 ms | 940 ms | No: its appeals had 256 items, not 4 | An appeal carries the node's quota |

A new check for silence made three of these tests pass during the review, without fixing anything. They failed again once the leader
announced a gap of 65 s and, in one case, forged a switch. Only the commit deadline holds against a Byzantine leader.

## Takeover against split votes

These runs have 20 equal validators in five regions, no CPU model and 100 transfers/s. They cover the 4 s after the fault, with four
seeds. In a split, 7 of the 14 honest validators get the proposals, and 30% of stake withholds its votes, complaints and timeouts.
For the comparison, `plan_routing` named no standbys. Each cell has the p99 and then the longest commit gap, in ms. The runs
preceded the fix of the first row above, and `minority/` has the two splits.

| Fault | With takeover | Without standbys |
| --- | --- | --- |
| The leader pauses | 404 to 406; 52 to 57 | 626 to 650; 395 to 399 |
| The leader splits the votes | 1,349 to 1,401; 933 to 937 | 1,500 to 1,573; 947 to 958 |
| The leader pauses, and its standby, if any, splits the votes | 1,157 to 1,215; 783 to 784 | 720 to 779; 478 to 489 |

A Byzantine standby costs about 430 ms more than no standby. That is still less than a Byzantine leader costs in either design.

## What did not work

| Attempt | Result |
| --- | --- |
| Withheld commits with an honest successor | The voters resend their commit votes to the successor, which forms the certificate |
| 30% of stake, with both aggregators of a group, relays and votes nothing for 32 s | p99 482 to 599 ms, and no timeout |
| The same stake also complains all the time | p99 485 to 491 ms, and one timeout |
| 30% of stake votes and answers pings, but never proposes, for 32 s | p99 927 to 961 ms |
| A leader ignores its gateways, and delays streams by 200 ms and commits by 400 ms | p99 1,305 to 1,317 ms. It keeps its term. Longer delays were not searched |
| 500 unstaked peers send barriers in streams and appeals, seven times a second | Reads take at most 88 ms, with a round trip of 2 ms |

Reading alone showed no gain from false pongs, false abstentions, chains of standbys, a claim in an epoch's first round, overlapping
partial aggregates or partial sums, or attempts to get an honest relay blamed. A takeover restarts neither the commit deadline nor the
term. The header checks cover the assertions of the block tree, and rounds and terms saturate.

## The findings that the review left open

The rest of this entry is from [an unmerged branch](../decisions/unmerged-speed-work.md), which lists the fixes that were kept. For the others, the column "Before" describes the product.

A second engineer fixed these. The runs are simulated in five regions, without a CPU model, and the figures are the honest nodes' p99 in ms.
"Before" is seed 1 at `6d5550b`, and a range covers four seeds or, for padding, feigned load and the quota, successive builds. `minority/` has 20 equal validators, and `stalling_leaders.rs` has five.

| The leader, with 30% of stake or alone | Before | After |
| --- | --- | --- |
| Censors 30% of stake, and obeys its appeals | 1,367 | 1,033 to 1,102 |
| Also keeps proposals and certificates from it | 2,955 | 1,095 to 1,212 |
| Does so from the term's first block | Not run | 1,241 to 1,305 |
| Instead gives it the term at half speed | 4,069 | 1,289 to 1,353 |
| Pads with 16 MiB a second, and holds back its commits | 3,860 | 1,361 to 1,496 |
| Feigns load, and censors a node that uses half of its quota | 1,601 | 667 to 1,180 |
| Proposes every 250 ms, with the quota of one block | 4,577 | 991 to 1,338 |
| Proposes only an empty block every 750 ms | 2,748, just before its fix | 1,340 |
| Omits one node's transfers even after their appeal | 1,729 | 1,034 to 1,565 |
| Shows one validator an improper or an early handover | The successor is deposed; 622 and 612 | No timeout; 394 and 396 |
| Hides the handover from the successor and its standby | One timeout; 1,017 | One timeout; 990 |

### Exclusion

| Option | Result |
| --- | --- |
| Probe on while the answers bring new commits | 2.2 to 2.4 s |
| Subscribe after a stall, as an observer does | Not built. Delivery at half speed never stalls, and the victim would have to find a peer that is neither Byzantine nor excluded |
| Subscribe to certificates alone | Not built. The block that a node lacks changes with each certificate, so a distant peer's answer is always outdated |
| **Each ping carries a height, and a peer that has been ahead of it for a stage timeout sends its commits** | 2,620 to 1,263 by itself. A healthy network sends no additional message |

A feed counts against its follower's budget of answers, so a false height costs no more than a request for blocks did before.

Two first versions were wrong. With exclusion from a whole term, the p99 stayed at 1.9 to 2.2 s: an appeal for one read used up the rate limit, and
the transfers waited for the next. An appeal now covers all classes. And on links of 70 Mbit/s, an honest leader's pings queued behind its blocks, so
its peers fed it those same blocks. It committed 63,137 transfers in 6 s and lost its term, against 121,381 without feeds. A leader's ping now has no height (109,793).

An observer had the same fault: upstreams that delivered at half speed held it for ever, and its transfers took more than 3.9 s. It now replaces one when chain time falls behind
its own clock (696 ms). A second upstream hides a silent one, which cost 270 ms in the test.

### Padding

A voter cannot tell padding from load by looking at blocks. The options differ in the evidence on which they extend the commit deadline.

| Evidence | Verdict |
| --- | --- |
| The bytes of at most three blocks | It still adds 1 s to a timeout of 0.8 s |
| The time until this node's own vote | Near nodes would complain while the distant ones still receive a first large block |
| The verification times in pongs | A leader moves them with valid padding, and timeouts multiply them by four |
| **The previous term's block size, or this node's pending transfers times the number of validators** | The present leader can forge neither, and a loaded chain keeps its allowance |

Only the last was built.

### The inclusion bound

A leader controlled three inputs of the bound. Padding made the chain count as loaded. Omission grew the backlog for which the origin then allowed. And the quota
was for each block, so fewer blocks owed less. The second backoff factor needed three consecutive timeouts, of which a leader can cause two.

The quota is now a rate, and the timeout follows only the pings' medians. What keeps an overloaded leader is the age of the backlog, which by Little's law is the
time that it needs to drain. A new leader gets that long for an inherited item, which doubles the wait with each timeout without a factor. A node beyond its quota lets the
leader save that much time. Both stop at 1.5 s. An appeal now accompanies the complaint, and these changes together took censorship from 1,367 to 1,067.

Two guesses were wrong. The allowance at first postponed the resend too, and a split vote then cost 1,829 instead of 1,329, since a new leader drops an item
that is in a block which it has yet to orphan. And the old allowance had also limited how often a whole backlog was resent, so that limit is now explicit.

**The simulator then missed a regression**, since it charges the payload actor nothing and these runs had no reads. Nine real processes with 0.4 cores each and 70,000/s offered had 22 timeouts, against none before.
The overdue items were barriers, which had no allowance. Each item now records how far its node's transfers were beyond the quota when it was sent, which only that node's clients determine. The first
version still had four timeouts in 6 s: validators appealed the barriers that they had adopted, so each wave of appeals caused the next. An appeal now has only its sender's own items.

On 150 real hosts at 100,000/s offered, that left one timeout in one run, against three in the run before. Its leader had slowed to between 12,000 and 48,000/s.

The clock of the bound advanced only with blocks, so rare empty blocks stretched each of its steps. Letting all steps follow the wall clock would cause all-to-all appeals in every stall. So only the
complaint has a final deadline, at twice the timeout, and only after the term's first commit. At 8/3 of the timeout, the p99 was still 1,639.

These runs of `overload.rs` have ten validators, the CPU model and 6 s of load across a handover. Each cell has the committed transfers and the timeouts of one run.
The last three rows' second column includes other changes to the block sizer.

| Limit and offered rate | Before | After |
| --- | --- | --- |
| One core, 100,000/s | 294,450; 0 | 300,286; 0 |
| 0.3 cores, 30,000/s | 76,982; 0 | 77,111; 0 |
| 100 Mbit/s, 30,000/s | 166,801; 0 | 168,301; 0 |
| 70 Mbit/s, 16,000/s | 89,121; 0 | 90,321; 0 |
| 70 Mbit/s, 30,000/s at two nodes | 121,500; 0 | 109,793; 0 |
| The sum of ten overloads at 10 to 50 Mbit/s | 291,256; 14 | 249,971; 12 |

Below about 60 Mbit/s, both versions replace honest leaders, and single runs differ by a factor of two. A leader starts at 6 MiB/s whatever its link, and queues seconds of blocks in it.

### Provoked complaints

With 30% of stake complaining, any 3.4% of honest stake ends a term. A higher threshold would not help, since a leader can mislead up to a third of the stake.
So the fix removes the provocation: a node that followed another handover than the certified one starts the term afresh. A leader can still hide its handover
from the successor, which is then truly silent. That costs one view change, and the leader after a timeout needs nothing from its predecessor.

### The review of the later changes

The same engineer read the other changes to consensus, the engine, the mempool and the ledger's balances after `6d5550b`, and parts of the network's. That found no safety fault and no panic, and two faults that are now fixed.
Eight validators could make each commit search 262,144 barriers, which took 9.2 ms. And a new leader dropped the copies of items whose block it later orphaned.
Four campaigns at successive commits had 8,500 seeds from 5,100,000 up, and none failed. The last, at `50911d4`, had 1,500.

### Retained barriers, and appeals without a node's own items

Three of 100,000 seeds at `bbb4d21` (4015991, 4063417 and 4085945) retained 35 to 45 MB after the adversaries had stopped, against a limit of 32 MiB. The recent commits, the observers' pages and the compression
contexts were suspected, wrongly: a heap profile attributed 33 to 44 MB to barriers in the proposal queue. A barrier has no expiry, so only a proposal or a commit of it removed it.
A commit now drops the barriers of a lane that has received nothing for `max_proposal_age`, and the three seeds pass with that change alone. A smaller lane would still have kept them indefinitely.

An independent review found two ways to suppress a victim's appeals. A leader could return the victim's items in an appeal, which marked them as adopted. And four adopted barriers filled an appeal
before the adopted ones were filtered out. An entry now records separately whether it is the node's own, and the filter precedes the limit. A transfer that is submitted after its adoption
is appealed as an ordinary one, since recipients ignore urgent transfers.

That review also found three weakened tests: of appeals against an honest leader, of pings to every peer, and of the p99 in a shortage. All three pass with their strictness restored.

## Open points

- **Censorship with delays exceeds the goal.** A leader that obeys only appeals, holds all streams for 300 ms and holds the commits for 400 ms keeps its term at a p99 of
  2,132 to 2,167. With 100 and 200 ms it is 1,350 to 1,420. A leader that ignores appeals delays its victim by 1.8 s before it is replaced. An appeal with the first resend would save
  0.4 s by calculation, but every hiccup of an honest leader would then cause all-to-all traffic.
- **Two Byzantine leaders in a row gain more.** The first can pad or leave a backlog, for which the second gets the allowances. This was not run.
- **Valid padding is real load.** It slows the validators' disks and cores, which extends the timeouts and lowers the quota through the pings. The attacks above ran without a CPU model.
- **A switch at full load can lose shards.** In one real run at 100,000/s offered, two regions lacked a payload of the new epoch for 1.5 s, and the term timed out. The probable cause is that relays pass on nothing until they have executed the switch.
- **Feeds end at about 14 MiB/s**, by calculation, where the commits in memory cover less than a stage timeout. A leader that pads at that rate leaves its victims to the synchronizer.
- **A recovery can be put off while a quorum needs Byzantine stake.** With 30% restarted, and another 30% voting only for its own blocks, the nodes resumed after 38 to 40 s. By reading, a leader
  that releases withheld commits one at a time prevents every stall, and so that resume. While the Byzantine stake votes, an excluded and censored node recovers in 0.8 s.
- **The upgrade was only read.** The simulator cannot run 0.4.0. Its certified blocks need no verification, and its other blocks get no vote,
  so no stall was apparent.
