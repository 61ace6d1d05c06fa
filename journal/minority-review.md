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
| It pads with full blocks, and releases its commits one at a time | 2,166 ms | 1,339 ms with the cap | The same formula | Not applied: the same cap for the oldest block. See the open points |
| It puts all items into siblings of the blocks that it commits | 8,141 ms | 1,024 ms | It accepted such siblings too | After two orphaned blocks, only a commit acknowledges an item |
| An unstaked peer appeals transfers that expire in a year, which execution skips | Blocks still carried them after 20 s, and nothing removed them | Dropped | No | An appeal has the expiry limit of a submission |
| A leader omits one node's 100 transfers/s, but proposes what others adopt | 8,994 ms | 940 ms | No: its appeals had 256 items, not 4 | An appeal carries the node's quota |

A new check for silence made three of these tests pass during the review, without fixing anything. They failed again once the leader
announced a gap of 65 s and, in one case, forged a switch. Only the commit deadline holds against a Byzantine leader.

## Takeover against split votes

These runs have 20 equal validators in five regions, no CPU model and 100 transfers/s. They cover the 4 s after the fault, with four
seeds. In a split, 7 of the 14 honest validators get the proposals, and 30% of stake withholds its votes, complaints and timeouts.
For the comparison, `plan_routing` named no standbys. Each cell has the p99 and then the longest commit gap, in ms. The runs
preceded the fix of the first row above, and `minority.rs` has the two splits.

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

## Open points

- **A leader can exclude just under a third of the stake.** If 6 of 20 validators get no proposal or certificate and are censored, the p99
  over all honest nodes is 2.7 to 3.3 s during that term. It was 6.1 to 9.3 s before the larger appeals, and censorship alone now gives
  1.3 to 1.4 s. The victims learn of commits only by probing after a stall. Probing on while the answers bring new commits gave 2.2 to
  2.4 s. That change was not kept, since it misses the goal too and its cost in a healthy network was not measured.
- **Padding still buys time.** Three full blocks add 768 ms to a timeout, which in five regions exceeds the goal by calculation. The cap
  was not measured at 100,000 transfers/s, where it could end an honest term. For that reason it is not applied to the oldest block.
- **A little honest stake can end a term.** With 30% of stake complaining, a complaint from another 3.4% suffices, and a collector can
  ignore its retraction. By reading, a leader can provoke that against its successor by showing a few validators another handover.
- **The upgrade was only read.** The simulator cannot run 0.4.0. Its certified blocks need no verification, and its other blocks get no vote,
  so no stall was apparent.
