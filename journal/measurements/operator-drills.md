# Operator drills

Can a new operator end each incident that 0.3.0 had no way out of? A model caused each one on local processes, and used only the
runbook, the pages that it links and the product's output.

## Method

- The networks came from `handoff-bench generate` and `install`, with epochs of 5 to 20 s. The nodes and commands were a release build.
- `handoff-bench drive` offered 100 to 1,500 transfers/s and checked P1 to P5. `handoff audit` then verified every handoff.
  The two genesis incidents start at height 0, so their load began after the recovery.
- Each time is from one run, from the first corrective command, with one script acting for all operators. Real operators add their
  coordination. The 32 cores were shared with builds, at a load average of up to 835, so the times are not benchmarks.

## Results

P1 to P5 held in each row, with every valid transfer acknowledged, except where the row states a loss. Networks had four
validators unless stated.

| Incident | What the product said | Way out | Time | Entries checked |
| --- | --- | --- | --- | --- |
| A joiner with 1/3 of the stake and no node | Exit 4, nothing submitted. Without the reachability check: `too_much_unproven_stake`. After an `admit` vote: "the handoff is late", with its account, stake and address | `validator withdraw` | 1.0 s | 17,868 |
| The same with 55.7% | The same warning. `epoch 5` "has not started", and a light client stayed in the old epoch | Three `drop` votes | 0.6 s | The same run |
| One validator loses its key, then a healthy one leaves | Late, with 33.3% of the incoming stake `unreachable` | Three `drop` votes, by the leaver too | 0.9 s | The same run |
| 996 joins of stake 1 | All rejected: "below 1% of the mean stake". A join of 10^12 then succeeded | None needed | | 14,269 |
| The same with `has_stake_limits = false` | All accepted. In the set of 1,000, the join of 10^12 printed `displaced` | None needed | The next epoch | 11,308 |
| A dead validator, one of seven | Listed as `unreachable` | Five `remove` votes | 1.5 s, then the next epoch | 34,179 |
| A stolen owner key | After `set-owner`, the old key's `leave` got `not_validator` | `set-owner`, then a transfer | The next epoch | The same run |
| The thief changed the owner first | A `remove` of the old account got `no_effect` | `remove` of the new account | The next epoch | The same run |
| A lost node key | | `set-address` and `rotate-keys` to a new node | At most 13 s | The same run |
| A fee and a new epoch duration | `vote: passed`, with the effective epoch | Four `set-parameters` votes of five | The next epoch | The same run |
| `--restored` on two intact disks | "A third or more awaits a nonce, so no restart helps", with the runbook's section. Dropping the flag changed nothing | `recover`, lossless | 20 s | 26,270 |
| Two disks lost | The same | `recover`, lossless | 4 s | The same run |
| Half of the stake stopped | Both validators, with stakes and addresses | `export`: balances and stakes summed to the supply. Then a restart | 4 s | The same run |
| All nodes restored from backups | The plan said that positions from 638 on may be lost, and that the vote counters had reached epoch 6 | `recover` with `--accept-loss` | 60 s | 5,112 before, 8,798 after |
| A rehearsal genesis on two nodes | The log: "the genesis files differ", with both hashes. `config check` refused the old data directory | `recover`, lossless | 15 s | 3,642 |
| Only `node.key` deployed on two nodes | "A third or more awaits a nonce" | `recover`, lossless | 4 s | 4,253 |
| A data directory on a full tmpfs | The node exited with "No space left on device", and the others named it | A larger file system, and a restart | 0.4 s | 27,957 |
| A disk with 8% free | A warning within 1 s: "enlarge it or set retained_log_entries" | Not needed | | 1,762 |
| A pruning leaver, among five validators of which four prune | `wait --disk-removable` returned | | 4 s | 77,472, before the leave |
| A leaver with the whole log, and two of three others prune | Exit 4: "this node may have the last copy", with both options | Not tried | 3 s | 1,762, before the leave |
| A new node after 150 handoffs of 1 s epochs | `missing_blob_count` fell from 152 to 0 | | 1.3 s | 8,506, before its start |

The restore of all nodes lost the entries from position 638 to 5,111, as its plan warned. The two histories were checked
separately. A light client of the lost history exited with code 7, and a new one followed the chain.

At 390 px in Chromium, the status page of a stopped chain said "Chain stopped", named the validators and showed the group key.
It had no horizontal overflow, and only the key was broken across lines.

## 150 processes

Zipf stakes, 200 transfers/s, 20 s epochs, 300 ms blocks, a 3 s round timeout, and data on a tmpfs.

| Step | Result |
| --- | --- |
| An absent joiner with 40% of the resulting stake | Rejected, then admitted by vote. The handoff became late |
| All 150 owners vote `drop` at once | The 71st vote passed, and the other 79 got `no_effect`. The new epoch was verified 10 s after the first vote |
| It joins again with 29.6%, and 24 validators with 5.3% are killed | The status named the killed validators, and said that the handoff waited for readiness |
| `validator withdraw` | The new epoch was verified 13 s later, with the 24 still down |
| The 24 restart | P1 to P5 held over 34,211 entries and 5 handoffs, with none unacknowledged and a longest commit gap of 1.7 s. All 150 nodes returned identical bytes for each of epochs 1 to 5 |

Two earlier attempts were abandoned before the incident. With 25 ms blocks and 500 or 1,000 transfers/s, the nodes got about six
cores, and a handoff without any fault took 41 and 78 s.

## Corrected

| Miss | Change |
| --- | --- |
| On a stopped chain, `waiting_for` said "start or reconnect the missing_validators", also below "no restart helps" and when none was missing | It names the runbook's section, which now has a table of signs |
| The status of a late handoff did not mention dropping a member | It names that section |
| The absent joiner's `leave` printed `success` and did not end the delay | The runbook says so |
| A stake increase during a late handoff was rejected, and the runbook's row did not mention the drop | Added, with a row for the minimum stake |
| `governance show` once exited with code 4 under load, so the runbook's `EPOCH` was empty | The runbook gives the value |
| The runbook did not explain `awaiting_nonce_or_quorum`, `no_effect`, or the light client's error after a loss | Added |
| A wrong genesis appeared only in the log | The dialer keeps each validator's last refusal, which the status shows. That also covers another chain name or wire version |
| A thief who changed the owner during every vote was never removed | The owner is fixed for 7 days after a change. Blocking a change while a vote is open would have let any validator lock the others' owners. Votes that follow the validator need a stable name for it, which no set has |
| `config check` passed a genesis validator that had only `node.key` | It fails, unless the vote counter or `--restored` shows that the chain has started. A first version ignored the counter, and broke the documented start after a lost disk |
| `handoff status` printed 1,013 lines with 995 absent members | Each list has at most 10 rows, after the node's own state |

## Open

- `handoff epoch` fails on a stopped chain, and `export` needs a stopped node.
- A tmpfs with 600 KB free filled up without a warning that half-second status polls saw.

## Not tried

- A 55% joiner that runs and forges a checkpoint, since the product has no command for that.
- A recovery in which a validator takes no part, and `recover` at 150 processes.
- The alert rules, the forecast of a full disk, and the status page's late handoff, copying and change of chain.
- The Python checker.

The first run of the three late handoffs has no check, because its script stopped the nodes before the driver ended. The first run
of `--restored` restarted a node before the old process had exited. Both were repeated, and the table gives the repetitions.
