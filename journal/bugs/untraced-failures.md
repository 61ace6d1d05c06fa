# Failures and leads without a reproduction

Models saw each of these once, or suspect it from the code. None has a script or a test yet.

## From the [unmerged speed work](../decisions/unmerged-speed-work.md)

- The load of a 150-validator devnet collapsed twice and did not recover. The [fix of the overload collapse](overload-collapse.md) may cover it, but that run was not repeated.
- At 60,000 transfers/s with faults, commits stopped for 4.6 s. A run with 490 validators had one timeout. Stopped leaders caused gaps of 236 and 279 ms.
- A run of 0.4.0 reported violations of P2, probably because the next network replaced it during the check.
- Links that are too slow for the leader's traffic depose honest leaders. A switch at full load can lose shards.
- A leader that combines censorship with delays keeps its term at a p99 of 2.2 s.

## From earlier entries

- At 100,000 transfers/s offered, a node took 769 MiB and 30,567 transfers got no answer. That was not measured again.
- Many validators that return together stopped commits for 5 to 10 s on a machine that they starved ([mass restarts](../measurements/mass-restarts.md)). With their own simulated cores, the return of 88 of 150
  validators in five regions left a longest gap of 130 ms, in one run.
- A remote signer signs false checkpoints for a compromised node, and an application that omits `ProvenKeys::verify` exposes the group secret ([review](../decisions/dkg-proof-review.md)).

## From the code

- A Byzantine candidate that answers the voters and not the leader can [cost one view change](seed-569-disputed-handover.md).
- A symbolic link can hide a key file inside `data_directory` from the configuration check.
- `--restored` may open the storage before a full disk is pruned. `EROFS`, or `EIO` at the creation of a temporary file, may exit with 3 instead of 1.

## Seen by testers and fixers

- In 3 of 7 runs with a slow clock and an outage, a handoff stayed late although enough stake had signed `Ready`. Starting the absent joiner completed it in the one run that tried.
- The stake changes of 4 of 1,750 senders committed out of order while their first credit was pending. The probe's concurrent requests were not ruled out.
- `slow_leader_is_replaced` failed once at a load average of 120 on 32 cores. A slow pace deposes no leader while the nodes wake late, which is the likely cause.
- Seven overloaded validators on one core that other busy programs also used fell to about 3,000 entries/s, and most reads failed. That happened once with a release build and once with a development build.
  Beside one busy loop, two runs each before and after the admission of batches in parts kept 8,900 entries/s or more after their first 5 s.

## From the runs of release 0.6.0

- With a million segments, [look-ups over HTTP take 6 ms](../measurements/old-chains-and-restores.md#old-chains). With 200 million accounts, a report took 17 s, and one restart 93 s and 16.4 GiB.
- With 40 ms blocks, one [reference run](../measurements/release-runs.md#the-reference-run-beside-050) had a term timeout and a gap of 806 ms.
- At load averages of 90 to 550, five scenario tests failed once: `slow_leader_is_replaced`, `censoring_leader_is_replaced`, `promises_hold_under_overload`, `handoff_waits_for_absent_incoming_stake`, and the small `dying_stake`, which has changed since.
- At a load average of 400, one running upgrade of 40 validators left 31,839 transfers unacknowledged.
- With nodes that stay dead, the harness waited 33 and 77 s after the load, although every valid transfer was acknowledged.

## Ruled out by reading

| Lead | Reason |
| --- | --- |
| A validator whose nonce commits in an epoch's tail is ready although it cannot vote in the next | Such a nonce makes no node current, and readiness needs that. `a_node_whose_nonce_committed_in_the_tail_is_not_current_before_its_next_nonce` covers it |
| A `drop` vote just after a replacement gets `no_effect` | That is the answer in the deciding vote's block, as [the manual](../../docs/operators/governance.md#replacing-the-frozen-set) says. The test in the next row covers both answers |
| A departing member that has left gets `too_many_validators`, so a replacement vote fails | Its joiner has the slot, and its stake did not count toward the replacement before it left either. It bonds more, or a vote removes a member, as in `departing_member_that_has_left_enters_a_replacement_once_a_vote_frees_its_slot` |
| Three funded transfers got the retryable "can no longer pay the fee" from a node that had been paused | A node's state only advances, and it admits nothing during the replay at its start. So it drops a transfer only if a committed state after the one that admitted it refuses it. A later credit may already exist, but `commit_timeout` claims no outcome, and the same bytes can be sent again. The run was not repeated |
| A node stays ready after it logs that a damaged journal segment prevents its restart | That is intended: it has executed those blocks, and still votes and answers correctly. Pruning removes the segment |
| A double-signer can evade evidence | [The manual](../../docs/operators/participation.md#conflicting-votes) states that limit. A signer chooses who receives each vote, so no honest node need ever hold both |
| `Busy` blocks a snapshot's installation | It needs more than 1/3 of the stake to be connected and never answer |
| `wait --disk-removable` times out on a large log | It has no timeout by default |
| `journal/bounds` assumes that an overwrite needs no free space | A failed overwrite stops the node like any failed write, and the older value stays true. Every start also rewrites its unsynced data, so the runbook says that a copy-on-write file system needs free space |
| An intact boundary voter counts as `BeforeBoundary` after a snapshot, journal pruning and a second restart | A start takes the height of the journal's uncommitted blocks and highest commit, which every segment repeats. Only a commit at or above the boundary removes that block, and a snapshot removes none. `pruning_keeps_the_safety_record_and_the_uncommitted_blocks` covers both values |
| `export` without reports ignores a lost `journal/bounds` | That loss does not show that a block is missing, and such an export is never called lossless |
| `recover report` rewrites a lost `journal/bounds` | It first makes the safety record cover no key, so the node starts as restored |
| Observers behind one address share a sync budget | That is intended: identities are free, so only the address distinguishes unstaked peers. A refused peer asks another node, or the same one after 50 ms |
| The relayer exits once a halt is in one EVM block, which a reorganization may undo | That is intended: the exit tells the operator to stop the bridge, and the conflict stays real. Waiting for finality would delay that signal. The log has the report's call |
| `handoff transaction` does not name the node that answered `expired` | That answer follows a read barrier and the chain check, so every honest node of the chain agrees. One `--node` selects the source |
| `--dry-run` accepts a wrong `--chain-name`, and an expiry that is too far ahead | [The manual](../../docs/operators/cli.md#signing) promises those checks only for a submission, which then exits with 3 or 6. Both values are valid with `--output`, for another chain or a later submission, and the preview signs nothing |
| With `checkpoint_interval_ms = 60000`, TypeScript's default retries can end before the proof exists | The [documented](../../docs/integrators/sdks.md#typescript) 60 s have then passed, and the error is the retryable `history_unavailable`. A longer `retryTimeoutMs` covers that interval |
| Behind one load-balanced URL, a client stops retrying at one backend's `pruned` | A client cannot address or count the backends, and `pruned` says that another node may have the entries. List the archive under its own URL |
| A validator exhausts a shared sync budget | Each validator has its own |
| A second restart with the same `--trusted-hash` finds the trust expired | That is intended: a forgotten flag must not renew a later epoch. The runbook says to repeat both steps |

## Tests

- `a_leader_that_pauses_in_any_phase` once took 721 ms against its limit of 700, and `a_leader_cannot_take_the_next_term_as_the_standby_of_an_uninformed_successor` failed once. Both
  are deterministic, failed on trees that were not merged, and pass without a change. In the second, the faulty validator may have been the scheduled standby.
- `--reference --validators 20 --fault cpu-shortage` had one timeout in 2 of 64 seeds, so a changed message size can fail
  `honest_leaders_keep_their_terms_while_every_node_lacks_cpu_time`. In that study, the test build and the `memoize` build gave different trace hashes.
