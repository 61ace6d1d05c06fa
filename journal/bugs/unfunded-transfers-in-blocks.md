# One fee put thousands of transfers into blocks

A model tester funded an account for one transfer and submitted 1,000 to each of four nodes. Blocks held about 2,000 for each fee.
Each was checked alone against the committed balance, and execution skipped all but the first.

A node now reserves the amount and the fee of each pending transfer, and answers `overloaded` once the rest of the balance cannot pay
another fee. The tester's run passes. `a_node_admits_only_the_transfers_whose_fees_the_sender_can_pay_together` shows it. A sender that
relies on a credit that has not committed must retry. Chains without a fee are unaffected.

## What remained in 0.5.0

A peer's stream bypasses admission, and a sender can empty its account through one node while another holds its transfers.
`a_leader_proposes_only_those_transfers_of_a_peer_that_the_sender_can_pay_for` was expected to fail.

The same reservation at the proposer cannot simply omit a transfer. It is still valid in the committed state, so its origin would complain,
and a sender that refills its account in each block could replace honest leaders.

An attempt deferred such transfers instead, and was undone. The proposer summed each sender's debits in the uncommitted blocks, and moved a transfer that
the rest might not pay for to a second queue of its lane. After one commit, a validator's lane got its quota of them, which met the inclusion bound.
That passed the test, but a model's review of the code found a worse fault. Neither of these two cases was run on real nodes.

| Limit on the deferral | What a sender can do |
| --- | --- |
| The quota | It keeps its balance in doubt for a fee or two in each block. Its deferred transfers then fill an honest origin's credit, which limits all of that node's clients to the quota, and those of an observer to its appeals |
| One commit | It keeps one fee in its account across that commit, and all of its transfers enter a block unpaid, as before |

So the origin must also take such a transfer out of its window, by a rule that lets no leader censor it. That changes the inclusion bound.
Eviction at the origin, with a reservation against the committed balance at the proposer, was considered and not built. It would pass the test, but not stop a sender that empties its account in an uncommitted block.

A second model tester found that the first version reserved an overdraft's whole amount, and so refused the sender's funded transfers. An overdraft now reserves only its fee, which is the
third case of the API's test. That tester also evaded the reservation with transfers that expire up to 2 s too late, followed by one that empties the account. [That is fixed](late-expiry-evades-fee-reservation.md).

## Charging unpaid transfers to the origin's quota

This was the planned fix for 0.6.0. It and four variants were examined by reasoning, and none was built, because each gives a sender more power than the bug does. Today a sender
with the capital for *k* fees takes *k* slots for one fee, within its origin's fair share of a block, and adds nothing to the log or the state. A *sweep* below is a transfer
that empties the account through another node.

| Variant | Counterexample |
| --- | --- |
| After a commit, a lane pays for its skipped transfers with its quota | An honest origin cannot foresee a sweep. For one fee, *k* = 1,000 limits all of its clients to the quota, 53 transfers/s with 150 validators, for 19 s |
| The proposer reserves against the committed balance, as the origin does | It passes the test, whose sender has one fee. The same sender with *k* fees, which it gets back, still takes *k* slots |
| The proposer also counts the debits in uncommitted blocks and drops the rest. The origin evicts by the same rule | Their committed heads differ. A sender that moves *x* out and in with each block keeps the proposer's sum above its balance and the origin's below it, and the origins complain about honest leaders |
| The origin instead evicts once the committed debits since the admission exceed the balance at the admission | That closes the previous case. But a sweep that expires just before its block counts at the proposer and never commits, so the complaints return. If the origin counts skipped transfers too, a leader censors a sender by replaying its old ones |
| The proposer defers instead of dropping, and the origin evicts | The evicted transfers stay in the proposer's lane, ahead of the origin's live ones, which then miss the inclusion bound. The proposer would have to tell a resend from a first copy |

The cause is that a block is ordered before its ancestors execute, while a transfer may spend the whole balance. So the fix belongs in execution: a reserve, which a transfer
may not spend while its sender has others in the last few blocks, and against which proposers count only fees. That changes which transfers succeed, so it needs a protocol version and
its own design.

## The fix

That conclusion was wrong. Execution cannot know what a proposer will add after a sweep, so every rule of execution still needs the proposer to count and to omit.

| Rule of execution | Why it was not built |
| --- | --- |
| A debt | An empty account is abandoned, and never pays it |
| All fees of a block before its amounts | It does nothing for the next dozen blocks, and a checker would need the block boundaries, which the log lacks |
| A reserve | A sender with 10,000 transfers a second has 4,000 in flight. A reserve of that many fees exceeds most balances, so the exception for a whole balance becomes the rule, and the proposer counts amounts anyway |
| A sweep that waits for some blocks | The same, and it delays the sweep |

So the fourth variant above was completed instead, and execution is unchanged. [The manual](../../docs/protocol/flow-control.md#paid-blocks) has the rules. Each counterexample has a scenario in
`crates/simulator/tests/scenarios/unpaid_transfers.rs` or a test of the mempool.

| Counterexample | Answer |
| --- | --- |
| *k* fees take *k* slots | The proposer counts amounts, also those of an earlier leader's blocks |
| The balance moves out and in | The origin counts all logged debits since it sent the transfer, whatever was credited |
| A sweep counts at the proposer, and expires | The proposer omits what expires within 125 ms. Short lifetimes were a further way to unpaid slots |
| A sweep counts at the proposer, and is rejected | The origin counts the amount of a rejected entry |
| A leader replays old transfers | Only new log entries count |
| The transfers fill an honest origin's credit | The notice frees it after one commit. Without notices, the scenario with a second client at 1,000 transfers/s fails |
| Evicted transfers stay in the lane | The proposer drops all of the sender's, and the origin waits for the notice or for its resend time. On the log's evidence alone, one overdraft in each block would let a sender overfill an honest lane |
| A batch of overdrafts takes one commit each | A transfer counts only with its fee if the uncommitted credits cannot fund it |
| A stake change lowers the balance unseen | Both sides count stake changes |

Without the origin's evidence, four scenarios fail, three of them with 29 to 71 complaints and inclusion requests. On four processes, ten senders that spent their balance on every node
put 2,220 transfers into blocks for 20 entries. In ten runs with the fix, blocks held exactly the log's entries.

**Cost.** A throwaway program filled blocks of 10,000 transfers from distinct senders among a million accounts, with 12 blocks uncommitted. The figures are the ns of the leader's payload thread for each transfer.

| Version | Host | Receive | Fill | Commit |
| --- | --- | --- | --- | --- |
| Without the rule | Busy | 1,330 to 1,530 | 160 to 200 | 35 |
| One transfer at a time | Busy | 1,480 to 1,580 | 2,360 to 2,400 | 240 to 280 |
| Batches of 64 with a prefetch, and credits summed only for an overdraft | Busy | 1,770 to 1,920 | 1,340 to 1,470 | 160 |
| The same | Idle | 860 to 960 | 670 to 820, and 120 to 160 without the rule | 70 to 100 |
| Without the rule | Busier | 1,770 to 1,930 | 170 to 240 | 20 |
| **No second check on receipt from a validator** | Busier | 430 to 510 | 1,600 to 1,650 | 150 |
| The same with an account fee, which also reads the recipient | Busier | 460 to 510 | 2,170 to 2,470 | 160 |

The thread thus works about 8% more, or 40% more with an account fee. The look-ups have moved into the building of the payload, which takes about 6 ms longer for 10,000 transfers on the idle host. A chain without a fee
skips all of it. No run at the peak rate had a fee.

## Review

A model that wrote none of this code tried to refute the proof. The earlier counterexamples stay closed, but the proof had five gaps.

| Claim | Finding | Evidence | State |
| --- | --- | --- | --- |
| Every proposed transfer is paid | A new leader counted its predecessor's blocks once, by the rule for its own payload. If it had not yet executed a sender's credit, it never counted that sender's sweep | With three of seven executors up to 75 ms late, 16 unpaid transfers in 6 s, and none without that delay | Fixed: an ancestor's transfers always count. `a_sweep_at_the_end_of_a_term_is_counted_by_the_next_leader` |
| No other client is slowed | Barriers have no fee, and 4,096 of them displaced all notices of a block | A test of the mempool. One such peer in the simulator did not slow the other client | Fixed: streams get 3,072 barriers |
| An omission causes no complaint | A standby drops what a notice names, without the log's evidence. An origin that has resent under the Byzantine leader resends again at 2/3 *T* of the next term, and complains at *T*, before a distant leader can answer | `an_invented_notice_causes_no_complaint_about_the_next_leader`, which drives two mempools. It was not run in the simulator | [Fixed](invented-notice-blames-successor.md) |
| A leader cannot censor | Each entry of a sender whose balance is below the account fee restarts the clocks of all its transfers | Reading only | The manual states it |
| Late expiries take only their validator's share | The payload is filled before its timestamp is chosen, so an uncounted sweep can execute | Reading only | The manual and the README state it |

The test of the remainder checks the 16 stake changes and the edges of both expiry margins. No test bounds a late validator's share, the return of unbonded stake or a late proposal.
The review found no wrong answer, and no way to lose a funded transfer whose lifetime is at least a second: its origin keeps and resends it.

**The account fee on processes.** Four validators had a transaction fee of 3 and an account fee of 50. `handoff pay` paid 1,600 rows, 1,200 of them to new accounts and 300 to those accounts again, from exactly the
dry run's total. It and one node were killed during the payment, and a second node afterwards. Each row was paid once, and the balance ended at 0. On each node, the log had the account fee for exactly the first credit of each account,
and explained the 15 balances that were compared. A creation that lacked one unit paid only 3. Two receipts verified, and one with another `account_fee` did not.
