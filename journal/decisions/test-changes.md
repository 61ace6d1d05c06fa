# Changes to fault tests

A fault test may be replaced only by one that is as strict. A model that wrote none of these changes compared each with
release 0.3.0, or with the test's first version. The verdicts are model-written.

| Change | Verdict | Reason |
| --- | --- | --- |
| Three scenarios wait the 30 s resume delay | As strict, under the new rule | Each has over 10% of stake down, where the product now waits 30 s by design. The limit after the delay is still 30 s, and the assertions are the same. They no longer show a recovery within the first 30 s, which the product gave up |
| The 8 h clock scenario enables the clock filter | As strict | Every real node has the filter, and chain time cannot go back without it. The skew, its duration, the seed and the 2 s bound are the same. The campaign still gives consensus raw skews |
| `HonestSigning` forgets a lost disk's votes in terms that no certificate has reached | Weaker than needed, fixed | The exemption follows from `docs/protocol/safety.md` and concerns prepare votes, but the code forgot commit votes too. It now keeps them |
| Batch scenarios became shard scenarios | One was weaker, fixed | They now require every transfer instead of 85%, with bursts of 400 instead of 60, and end with the liveness check. But the follower forged only shards of unknown blocks, where it had forged the leader's batches. It now also forges shards of the blocks in flight |
| The locality scenario commits 600 transfers instead of 4,000 | As strict | With 4,000, it counts 96 shards between regions even without strangers, since the leader then delegates to its neighbors by design. The attack and the limit of 0 are the same |
| The scenario for early messages has ordered links | As strict | With reordering, it counts one fetch even without the flood. The flood and the limit of 0 are the same |
| The leaver scenario waits 600 s instead of 30 s for its precondition | As strict | It drops the final votes until the leaver leads. The limits after that are the same |
| The DKG's rate limit counts candidates for each attester | As strict | The limit is each attester's own. All four are counted, and the maximum must be exactly 2 |
| The competing-transcripts scenario delays `Ready` | As strict | The delay restores its precondition, and it still requires more than one valid transcript |
| An absent joiner stalls the handoff in `frozen` instead of `key_committed` | Stricter | The old key must not have endorsed anything. The commits meanwhile and the 5 s limit after the return are the same |
| The joiner that missed the DKG waits for its set instead of one handoff | As strict | It is still down for the whole DKG, and its shares are still needed afterwards |
| The promise checker accepts `unknown_account` | As strict | Only if the id is not in the final log, and the sender had no credit below the request's watermark |
| The upgrade check repeats a command of 0.3.0 | As strict | Only after the exit code for unavailable nodes, and only if churn removed one of the nodes that it was given |
| The harness's `clock_skew` under 10 s ended at the clock filter | Weaker, fixed | Every skew in the scenarios lasts 6 s or less, so none reached consensus, and each still counted as effective. The injector now gives the skewed time to the actors |
| `handoff_p99_ms` ignores an event before the load | As strict | Every freeze and switch under load still counts. A run that begins at a switch no longer reports that switch's last 2 s, which are its warm-up |

Another model, which wrote none of them, checked the next three. The two scenarios failed when the genesis, and with it the
rotation, changed.

| Change | Verdict | Reason |
| --- | --- | --- |
| The scenario for a term's time limit requires a handover within each 12 s, until the leader differs | As strict on the limit | The term ended after 10.1 s, and the rotation selected the same validator again. The old test was wrong, since that happens to one of four validators a quarter of the time. Each term still has 12 s. A leader that always names itself fails only at the eighth term, instead of the first |
| `run_with_misbehaviors` allows 120 epochs instead of 40 to reach its count of forgeries | As strict | The two faulty validators led 4 terms in 40 epochs. The limit bounds only the wait for the precondition. The count, the 30 s for each handoff and the checks are the same |
| The upgrade test has 13 validators instead of 7 | As strict | A fault takes every validator that fits below 30% of stake, so a larger set fills that budget about as well: 23% against 29% at equal stakes. With 7, the churn of 0.3.0 shrank the set until no validator fitted. The kill points, the load and the checks are the same. No test now upgrades a set that is too small for the stake limits to admit a joiner |

The relayer test's gas check failed once at 253,287 gas, since it counted only the new handoffs of a batch. It now allows 35,000 for each one
that a competitor had relayed. A second model found the old check wrong, and the new one as strict for a single handoff and about 3,000 gas looser
for such a batch. The cause is inferred from the figure: the failing transaction was not kept.

The nginx test sent its first probe while its 34 reservations were still arriving. If the probe held its 1 MB at that moment, the node
admitted 32 reservations instead of 33, and the test waited forever for a 429. That happened in both CI tests and in 1 of 12 local
runs at a load average of 50. Now each reservation waits for `100 Continue` before any probe, and must itself end with 400. It still
requires 429 for all 200 refused bodies, and 0.3.0 still fails it with 502.
A model that wrote neither version found it stricter: each of the 20 batches in each round must get 429 with no wait before it, where the old
probe accepted any status but 400. The body size, the 200 batches and both nginx configurations are the same. In its own runs, `4a8be64` passed
and 0.3.0 failed with 502.

Beside Byzantine nodes or lost disks, the campaign now counts a validator whose new key has not recovered against
its budget of 1/3. Without such nodes, rotations are unlimited as before. A rotation that would exceed the budget waits up to four blocks
for its key. [Campaign failures](../bugs/campaign-failures.md#a-halt-after-a-key-rotation) has the reason.

A model that wrote none of it read the change, and ran no seeds. **It is narrower than before, and justified.** The old budget required progress
while 1/3 of the stake could not vote, which `docs/protocol/safety.md` already excluded. No check, timeout or latency bound changed. For safety, a key that
signs nothing is like a crash, and crashes are still unlimited. Two things are lost:

- The budget also counts a new key that no set names yet, although its node still votes with the old one. So it omits some legal runs.
- The rule that a new key counts as a fault entered `docs/operators/operations.md` in the same commit. It is a real limit of the product: a rotation
  and a lost disk can together stop a chain on which every node runs.

The same reviewer read the other changes to the simulator and the checker since `4815d50`. The invalid relay plans replace the invalid duties
case for case, the three planted bugs changed only in their context lines, and the checker gained one rejection rule. All are as strict.

In the 15% of seeds with a pruning node, the campaign skips a fault that would destroy the last copy of the log.
[Campaign failures](../bugs/campaign-failures.md#a-log-that-no-node-held) has the seed. The check of the history is unchanged.
The same reviewer read it and ran no seeds. **It is narrower than before, and justified:** no system can restore entries that no disk holds, and seeds
without a pruning node are unaffected. It also skips a rollback or a corruption of the last copy, which might have left the entries intact. A stopped node
counts as a copy even if it has a gap, which can only cause a false failure. The seed shows a real limit: a wiped node stops counting as a fault before it
has backfilled, so wipes in quick succession can lose acknowledged entries if every other node prunes.

The scenario for silent voters across a switch now drops only their votes instead of pausing them, and requires the first round's commit votes before any
later round's, instead of 13 commit voters. It is not comparable: the fault is milder and the order is a new condition. By its commit message, the old version
passed without the code that it tests. The reviewer did not repeat that experiment.
The old version is restored unchanged beside the new one, as `validators_that_stopped_before_a_switch_do_not_delay_the_next_epoch`, and passes.

## From `f6db812` to `2e3731e`

A model that wrote none of these changes read them, and ran only the tests that it restored or added. The table omits new tests,
removed `should_panic` markers, and constants that follow a new route, field or protocol version.

| Change | Verdict | Reason |
| --- | --- | --- |
| The intake's pause is bounded by 1 s instead of 50 ms (earlier, in `b927a13`) | Weaker, partly restored | The product changed: a refused batch of 100 now pauses for 990 ms, so the old bound cannot hold. But the test took its bound from the product's constant, and no longer reached the cap. `a_pause_lasts_10_ms_for_each_transaction_after_the_first_and_at_most_1_s` now checks the documented durations as literals, without a clock. It keeps 50 ms for a batch of 6 |
| The test of a lost handoff reloads the state from JSON | Narrower, covered since | The assertion is the same, but a state now contains the history, so the handoff is no longer outside it. `2974b63` added tests for a state without one, and an expected failure for the case that remains |
| The tests of two chains with one name add the name's suffix | Weaker, restored since | They passed only for new chains, and hid that older ones still have the bug. `6d8b8f1` brought the old inputs back as expected failures |
| `plan_recovery` writes the intact reports last | Narrower, under the new rule | The runbook now requires that order, so a lossless plan from any order is no longer promised. The order changes in four tests. `an_intact_report_must_follow_those_without_a_vote_counter` checks both orders. In the test of an outdated report, the new order is stricter, since only that report can now be discounted |
| The diagnosis test reads `/v1/epochs/0/start` of a stopped chain instead of `/v1/status/epoch` | Narrower, and justified | The old route served an ended epoch as current, and now needs a quorum. The stake is still checked, and another test requires the refusal |
| The TypeScript test of a silent node no longer requires a prompt `not_found` | The old test was wrong | It required an unproven denial to override a slow honest node. Another test requires the error, after the wait |
| Two TypeScript mocks answer `/v1/status` | As strict | The client now checks the chain first. The counts of submissions are the same |
| `trusted-hash` from only a stale node must exit with 4 | Stricter | The old success is checked with `--allow-not-ready`. The proxy test uses that flag too, and its checks of credentials are the same |
| The test of a changed owner and keys requires a named reason and no retirement for two more epochs | Stricter | It required only that the node not retire |
| The relayer's test of an address without code mines two blocks | Stricter | It now checks both sides of the 600 s limit, and that nothing was sent |
| A fork is reported between failures of `eth_getLogs` too, and a lost log in the same epoch must halt the contract | Stricter | The old cases remain, the second with an older contract |
| The simulator's check of commit votes, and its scenario for a snapshot at an epoch boundary | Stricter | Each gained a condition and lost none |
| Three planted bugs have other seeds | As strict | Each seed only records where the campaign finds the bug |
| Five scripts in `known_issues/` became Rust tests | As strict on the cause, narrower on the environment | A pipe replaces the hung mount, a silent listener the packet filter, and a mempool test the late expiry on real processes. The slow disk and the batch's 5 s limit still run on processes, and the slow node must now stay unready for 13 s |

## After `2e3731e`

Four other models each reviewed changes that they had not written, by reading the tests. One also repeated the ledger's cases on real processes.

| Change | Verdict | Reason |
| --- | --- | --- |
| The test of a crash at every operation ends with a sync | As strict | The last operations now write a backup, whose failure is tolerated, and the sync only surfaces the injected error |
| The randomized test of corruption removes the index backups | As strict on the rebuild, with a gap, fixed | No seed began with backups or damaged one. A second test now runs the same 200 seeds with them |
| The test of a lost index removes its backup too | Nearly as strict | Rewriting either copy would pass. The scrubber's test requires each |
| The test of a transient read error makes both copies unreadable | As strict | The assertions are the same, and `index_backups.rs` has the case of one copy |
| The test of unreadable pages has a third case | Stricter | Both old cases remain |
| The test of the batches' allowance was deleted with that mechanism | Weaker, fixed | Nothing then bounded the verification during a pause. `the_remainder_of_a_refused_batch_is_not_verified_during_a_pause` now requires that only 5 of 200 transactions are verified |
| The test of an inactive member's change lets it block a join for one freeze | The old test was wrong | It required a set in which 38% of the stake was unproven. The new one is necessarily weaker in time, and covers more kinds of change. It missed that a repeated change still blocked a larger join, which `acde85e` addresses |
| The test of free accounts requires a bound instead of a cost | Weaker, and exact for the documented rule | The old limit of 1,000 accounts was in no document. Growth is still free up to the bound: real nodes accepted exactly 1,100,000 transfers of one unit. The test reaches only the minimums 1, 2 and 4, and no chain with many accounts at the upgrade |
| The light client's test of a replayed checkpoint uses a true prefix | The old test was wrong, and the new one is as strict | The old fixture was a fork, which the client had to miss. That input is now an expected failure. As before, the provider answers with an empty proof instead of `pruned`, and the resulting state is not checked |
| The test of exports after a kill accepts one refusal | The old test was wrong, and the new one is as strict on loss | A commit vote needs only a certificate, so a killed node may hold a lock without its blocks. The highest successful export must still have every acknowledged transfer. After a view change, every node that has it might refuse, which would fail the test and not pass it wrongly |
| A recovery plan's limit on terms is 100,005 instead of 100,000 | As strict | That is the fixture's new limit, and a new test checks the boundary |
| Three expected failures of inactivity and of the trusted hash lost their markers | Stricter | Their bodies are the same. The reviewer found two cases that they omitted and that failed on real processes: a handoff after the inactivity began, and a new epoch with at most 1/3 of the stake |

The model that reviewed the earlier range also read these two.

| Change | Verdict | Reason |
| --- | --- | --- |
| Two tests expect 6 `handoff-` headers instead of 5 | As strict | The genesis hash is the sixth, and the count is still exact |
| An inactive member's repeated change to 74 must be rejected, unless the set has room | Stricter | The old test accepted that change, which blocked larger joins. The rejection is no longer checked for 80, which lies between the two tested stakes |

Another model, which wrote none of them, read the remaining changes up to `69f902f`. It ran no test.

| Change | Verdict | Reason |
| --- | --- | --- |
| Two tests of the status page omit the disk warning | The old tests were wrong, and the new ones are as strict | They required "Ready" on a host that may have under 10% of its disk free, where the warning is correct. Every other warning still reaches the page |
| The test of a lost handoff no longer requires evidence beside a node of the lost history (`5430333`) | Weaker, and justified | After a trusted hash, the assertion was wrong: the same input is a lost history that resumed, which must not stop the client. After an upgrade it was right, and is now an expected failure, which allows two updates instead of one |
| The TypeScript test of a replaced handoff at a trusted hash has a checkpoint older than the fork (`5430333`) | Narrower, under the new rule | A fork that precedes a trusted checkpoint is now skipped by design. The required error is the same, but the state is assembled instead of saved by an update |
| The relayer's case of a 7 gwei base fee became two tests (`922f19b`) | The old test was wrong, and the new ones are weaker on the outcome | It required a rising tip while no block was mined, which overpays in an outage. Both directions are now checked, but only on refused offers. Nothing requires that a replacement with a tip above a tenth of the limit is accepted and mined, although that could have stayed |
| The checker's test of a drop of every member names the zero account (`e32a53b`) | Narrower without need | The assertions are the same, but the explicit list of all members is still valid, and this test no longer replays it |
| The governance model and the simulator's model permit a replacement of the frozen set (`9c3c145`) | As strict, under the new rule | P4 compares with the replaced set, and the conservation of stake counts the new bonds exactly. The model gains a property and its counterexample. It explores one replacement in each run |
| Mock pongs have `can_sign`, equal to `can_lead` (`333aef8`) | Nearly as strict | The assertions are the same. In the test of many small validators, the peers now count as overdue, so up to one sampled ping in ten goes unanswered |
| The test of an absent joiner also tries `--all-members`, and the plan's test of short terms lost its early return | Stricter | Each keeps its assertions |
| The renewal test reaches the EVM chain through a proxy (`70c0d31`) | As strict | The proxy alters nothing in the old case. The other changes in `contracts/test` add tests |
| The tests of the chain check share helpers, and a mock can send headers (`0620b73`) | As strict | No input or assertion changed. `896a1ff` and `00f07b9` only add tests |
| The harnesses of the relay, the DKG, sync, large packets and the light client have new options, and several tests moved into helpers | As strict | The existing tests keep their inputs, seeds and assertions |
| Two planted bugs have new context lines | As strict | The mutations are the same |

After that review, the relayer's test again requires the mined replacement, and the checker's test replays both forms of the drop. `5430333` was undone, which restores the two tests that it had changed.

## After `ecb9fca`

The model testers of these fixes read the changed tests. None of them wrote a change.

| Change | Verdict | Outcome |
| --- | --- | --- |
| A replacement of `a_replayed_checkpoint_does_not_block_updates_from_a_pruning_provider` (`6b1ee0d`) | Weaker | The original is back as an expected failure. The fix stays, because the wrong answer that it prevents is worse than the failed updates that it causes |
| The relayer's test "between failures of eth_getLogs" (`1df89f4`) | Weaker, since a new retry absorbed the fault | `e417f39` fails every such request of the step |
| A replacement of `pending_transfers_leave_a_paused_node_and_commit_once` (`7f665a2`) | Weaker | [Undone](../bugs/paused-node-test-on-a-starved-host.md) |
| Several tests lost `should_panic`, two simulator tests share helpers, and a planted bug has new context | As strict | The assertions are the same |

Three new tests changed before their first commit. The window of the validator's slow-link test went from 5 to 10 s, and the test of a recovered disk from syncs of 2,000 ms, of which none was
sampled, to 1,237 ms. Both still fail without their fixes. The test of small blocks on a slow link allows three times the transmission time instead of two, after a measurement of 2.6.

## Restored cases

Each row only adds cases. Each mutation of the product was temporary, and made the added test fail.

| Weaker test | Addition | Mutation |
| --- | --- | --- |
| Free accounts | The original is back as an expected failure. Another test spends a whole balance through 20 minimums, after an upgrade with 5,010 accounts | No limit; a minimum that stops at 4, which the replacement missed; a count that ignores the accounts at the upgrade |
| The displacement of the smallest member lost that member's change of address | That input runs under revisions 3 and 4 | A join displaces a larger member that has no change. Otherwise only the replay of recorded blocks caught it |
| An inactive member's change may block a join for one freeze | The join must succeed at once if less than 1/3 of the stake is then unproven, checked on both sides of that limit. The stake of 80 is back | An inactive member with a change is not displaced without an admission |

The old input of the last row cannot return: it requires a set with 38% of unproven stake.

## Timeouts under honest leaders

The simulator's check [missed an adversary that led without a commit](../bugs/check-missed-a-leading-adversary.md). It now also counts an honest leader's handover to that adversary.

## The term of the higher fork

`create_reported_forks` assumed that one further restart gives its higher fork the higher term. In 1 of 96 runs under load, the lower fork had timed out to term 4 and the higher one was in
term 3, so `recover plan` rightly refused the reports. The set-up now restarts until that term is higher. No assertion changed, and its four tests passed 50 runs each.
