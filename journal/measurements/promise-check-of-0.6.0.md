# The promise check of 0.6.0

The tester is a model that wrote none of the product. It listed the promises of the brief and the manual, extended the [checker](../../checker/README.md), recorded runs under faults, and
reviewed the changed tests. Other jobs kept the load average between 15 and 530 on 32 cores. Every run had its data on tmpfs.

**No run lost data or gave a wrong answer.** Five runs failed for another reason, and each is traced below.

## The promises and their rules

Bold rules are new. All of them but `VERSION` need `--all-routes`, which CI covers only through the unit tests on a saved record. The workload of CI's live run is unchanged.

| Promise | Source | Rule |
| --- | --- | --- |
| One set and one key for each epoch | [Guarantees](../../docs/guarantees.md) | `P1`, **also for `/start` and the genesis header** |
| An acknowledged transfer keeps its position | Guarantees | `P2` |
| The new set acts only after a transcript of enough dealers. The old set commits until then, and no epoch is skipped | Guarantees | `P3` |
| Stake changes take effect in e+1 or e+2. Votes, parameters and displacements follow the log | Guarantees, [ledger](../../docs/protocol/ledger.md) | `P4`, **also for the parameters in `/v1/governance`** |
| A restarted or cut-off node is current or refuses. Reads of the present follow a barrier | Guarantees, [API](../../docs/integrators/api.md#consistency) | `P5`, `NOT_FOUND`, **also for profiles, governance and balances** |
| A half-finished DKG survives a restart in any phase. A node that missed handoffs, or has an old or empty disk, catches up and backfills | The brief, [catch-up](../../docs/protocol/catch-up.md) | `LIVENESS`, `FAULT` |
| A resubmission returns the original position. `expired` is final | API | `IDEMPOTENCE`, `EXPIRY`, **also with `wait=false` and bound signatures** |
| Errors have their code, status and `retryable` | API | `ERRORS` |
| Balances follow the log and sum to the supply | Ledger | `SUPPLY`, **also with a fee, for each entry's `fee`, and for past and proved balances** |
| Handoffs, checkpoints and receipts verify from genesis | [Specification](../../docs/integrators/specification.md) | `PROOF`, **also for balance and consistency proofs** |
| A version rises by one, and only with 5/6 of the incoming stake. The chain runs throughout | [Versions](../../docs/protocol/versions.md) | **`VERSION`**, with **`--upgrade-at rolling`** |
| A chain of an earlier release continues with every position, key and receipt | [Changelog](../../CHANGELOG.md) | All rules, with `--upgrade-from` |
| An operator acts for its owner only, needs no balance, and has 32 free entries. Profiles are current | [Validators](../../docs/operators/validator.md), [fees](../../docs/operators/parameters.md#fees) | `P4`, `SUPPLY`, **`OPERATOR`** |
| A dead validator is suspended within the limits, keeps its stake and keys, and resumes | [Ledger](../../docs/protocol/ledger.md#suspensions) | `P4`, `FAULT`, **`SUSPENSION`** |
| Binary batches and pages equal the JSON ones | [API](../../docs/integrators/api.md#binary-bodies) | **`BINARY`** |
| One multiproof verifies a page | [API](../../docs/integrators/api.md#proved-pages) | **`MULTIPROOF`** |
| An account's pages have no gaps. A response includes `min_position` | API | **`STREAM`**, **`MIN_POSITION`** |
| An archive keeps everything, another node keeps `retained_log_entries`, and the log survives | [Retention](../../docs/operators/retention.md) | **`RETENTION`**. Before, the checker accepted every `pruned` |
| Half of the stake cannot sign, and more than 2/3 can | [Cryptography](../../docs/protocol/cryptography.md) | **`WEIGHTS`** |

These promises remain **unchecked by the checker**.

| Area | Promises |
| --- | --- |
| Scale | 150 validators at 4,000 transfers/s, slow dealers, the transcript's size, and every latency bound. These runs had 4 to 14 validators at genesis |
| Faults | Byzantine nodes, censorship, wrong clocks, lost unsynced writes, damaged or full disks, and relays. Partitions between running nodes ran only under the benchmark's own check |
| Ledger | Drops, withdrawals, key rotations, owner changes, `account_fee`, the release of unbondings, other applications, and the evidence for a suspension |
| Storage | Object stores, the two copies before a deletion, `is_disk_removable`, and the trusting period |
| API | Long polls, heartbeats, generations, overload and size limits, HTTP/2, diagnostics and health |
| Clients | The SDKs, `handoff pay`, exit codes, light clients with conflicting providers, the contract and the relayer |
| Operators | `recover`, `export`, the genesis ceremony, key files, remote signers, standby nodes, alerts, and going back to an earlier program |

## The runs

These used the release build of `2c37040b`. "Mixed" faults are kills, pauses, empty and old disks, isolation, restarts of all nodes and lost witnesses. The fee is 3.

| Seed | Variation | Requests | Faults | Handoffs | Log entries | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 9101 | Fee, suspension, churn | 22,662 | 1 | 31 | 13,382 | No suspension; two errors of the new rules |
| 9102 | Fee, pruning, mixed, 2,000 transfers/s | 68,497 | 17 | 89 | 834,744 | A backfill exceeded 120 s |
| 9103 | Fee, suspension, churn | 51,752 | 3 | 50 | 38,052 | No suspension |
| 9105 | Fee, suspension, no churn | 53,757 | 8 | 30 | 24,683 | Passed |
| 9107 | Fee, pruning, mixed, 1,000 transfers/s | 61,251 | 24 | 51 | 239,756 | 197 ids ended at `pruned` |
| 9109 | Fee, pruning, no churn | 42,829 | 0 | 39 | 272,480 | No node pruned |
| 9113 | As 9107 | 73,156 | 28 | 41 | 185,524 | Passed |
| 9114 | As 9109 | 74,439 | 33 | 56 | 391,318 | Passed |
| 9115 | As 9102 | 66,667 | 30 | 51 | 436,114 | Passed |
| 9117 | No fee, every default fault | 27,851 | 11 | 27 | 11,582 | Passed |
| 9106, 9116 | Rolling upgrade from protocol version 5, without and with churn | 20,238 | 19 | 24 | 11,709 | Passed |
| 9110 to 9112 | Upgrades from 0.3.0, 0.5.0 and 0.4.0 | 14,614 | 6 | 20 | 12,467 | Passed |

`handoff-bench` ran `scenarios/small/partitions.toml` with seed 9108, and P1 to P5 held over 4,306 entries.

| Failure | Cause | Change |
| --- | --- | --- |
| A slow backfill | A joiner's backfill advanced by about 4,600 entries/s, and two others' by 5,000 and 6,400, at a load average of 130 to 300 with over 20 nodes. The restore's window can shrink to 512 entries when the queue delay exceeds 10 ms, which scheduling delays probably caused. That was not confirmed. Seed 9115 passed at a lower load, which does not refute it | None. **A host without idle cores may backfill barely faster than 4,000 transfers/s extend the log** |
| No suspension | In one locality, more than 2/3 of the stake must have missed the validator for 30 s. The churn replaced a seventh of the nodes every 3 or 6 s, which probably explains why no absence was counted. Without churn, the count rose after 37 s. The workload's stake changes then postponed the suspension, as documented | The checker's README names the conditions |
| No node pruned | Retention counts back from the newest snapshot, and the default interval is 500,000 entries | The manual says so. The fault sets a shorter interval |
| Ids that ended at `pruned` | The final audit did not ask another node, as the manual tells clients to | It does now |
| The new rules | One expected `fee` in a receipt, whose schema omits it. One expected no hash in the multiproof of an empty log, where the specification has one | Both follow the documents now |

### After the last fix

These used the release build of `30ae8e5f`, and found no violation. Nor did `partitions.toml` with seed 9204, over 4,103 entries.

| Seed | Variation | Requests | Faults | Handoffs | Log entries |
| --- | --- | --- | --- | --- | --- |
| 9201 | Fee, pruning, mixed, 1,000 transfers/s | 97,247 | 37 | 50 | 227,116 |
| 9202 | Fee, suspension, no churn | 23,961 | 3 | 14 | 9,392 |
| 9203 | Rolling upgrade from protocol version 5 | 12,005 | 10 | 15 | 7,435 |

## The changed tests

The review covers `c0aa443e..30ae8e5f`.

| Commit | Change | Verdict |
| --- | --- | --- |
| `602842e5` | An expected failure passes | Stricter. It keeps the network, the filter and the 400 s, and also requires a handover to the candidate |
| `38ebe54d` | An expected failure passes | As strict. Only the attribute is gone, and two tests are new |
| `067fae27` | Scenarios replace the recorded seeds of planted bugs | Stricter for the rules: 36 bugs instead of 34, and each test must also pass without its bug. Weaker for the campaign: CI no longer shows that random seeds find them. The new loop limit of 2 s is above the asserted 1 s |
| `ff9fd92a` | `dying_stake` accepts three or four suspensions, and its deaths have moved | **Weaker.** Nothing required a suspension after a time without an absence. `f20e8b97` requires exactly four again, within 28 handoffs. Six runs of its scenario on the release build of `2c37040b` each had four, the last by epoch 22 |
| `22a1515d` | `is_lossless` accepts two unread copies | `dc2435dc` has restored the earlier rule and its assertions |
| `0d84a955` | Longer epochs in the simulator's suspensions | The checks are the same, and more runs reach a suspension |
| `94d8c384`, `849fc57f` | The simulator's model knows suspensions and operators | It predicts more outcomes. The wire fixtures keep their bytes |
| `45e4f4e1`, `589e5796`, `0c3676eb` | A snapshot replaces a direct decoding; two added waits; a shared helper | As strict |
| `3a9500ac`, `dff1b1c6`, and four renamings | Moves and names | The counts of each assertion macro, comparison, attribute and number are equal before and after |

### Attempts to refute two fixes

This was a reading, without a test. It refuted neither claim.

**Presence proofs (`602842e5`).** These do not cause a dispute of an honest handover: a proof that arrives during a renewal or after the candidates have changed, a brief connection, and a voter that exhausts the
signing budget. An index outside the set is never used, since no list contains it. The argument needs the leader's commit timeout to cover a voter's half timeout and their round trip. Each node computes
its own timeout, so that is an assumption about timing. A candidate that the leader finds slow now gets the term if it signs a proof.

**Resends in each term (`38ebe54d`).** A complaint needs a resend in the present term, and `is_dropped` causes one early resend in a term, not a loop. Two limits remain:

- Only the oldest item of a queue is assessed. A dropped transfer behind another item is resent once it is the oldest, not when the term begins. That causes no complaint.
- A standby that takes over the Byzantine leader's *own* term has dropped the copies too, and the clock continues. It can get the complaints, which costs the view change that the leader could have caused anyway.
