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

## After the predicted freeze and the padded journal

This check covers `b3072264..f15a0109`. Its tester is another model, which wrote none of the product. It read the code of each change, and then combined the change with an ordinary fault on
processes. The promises and their rules are those of the first table. Other jobs kept the load average between 30 and 540, so no run measures latency, and all data was on tmpfs.

**No run lost data or gave a wrong answer.** The replay at a start had become [slower on a busy host](#a-slower-replay).

### The added faults

A script outside the repository added these faults to the checker, whose rules then judged every response. A preloaded library delayed `fsync` and `fdatasync`, or offset the system clock.

| Promise | Fault | Observed |
| --- | --- | --- |
| A [predicted freeze](../decisions/predicted-freeze.md) changes no result | SIGKILL or SIGSTOP of the leader, or SIGKILL of all nodes, after the first node has logged its prediction and before any has logged the commit. Stake changes are in flight, also unfunded ones of up to 2^64 − 1 | P1 to P5 held. The nodes of the runs below logged 25 wrong predictions |
| A read is current [without a commit](../bugs/slow-disk-in-the-quorum.md) | Syncs take 0.6 to 1.4 s on at least half of the nodes, while one is paused or killed | No read was outdated. In the last 25 s of three such faults, 1,214 of 1,265 reads succeeded, with medians of 0.02 to 0.29 s against 1.9 to 3.6 s for submissions |
| The [padding](../decisions/vote-sync.md) hides no loss | After SIGKILL, cut the padding, or cut or zero the last 30 to 5,000 synced bytes | The first starts, and the others refuse with `is corrupt` |
| | Copy an earlier version onto a running node's segment, also of equal length. Then restore a sparse archive | The node stops with `it was overwritten`, and recovers from the archive |
| | Fill a real file system | The node exits with the cause, and recovers once there is space |
| [Recovery](../../docs/operators/recovery.md) is lossless | Kill all nodes, empty two of five disks, and kill each `recover report` and `recover apply` within 0.2 s before repeating it | Each plan was lossless, and each acknowledged position held |
| An [export](../../docs/operators/export.md) has the disk's balances | Run `upgrade check` beside the node. Kill the node, then kill the first `export` | Eight balances equaled those of other nodes at the export's `log_size` |
| A restore and a replay survive a crash | SIGKILL while entries are missing, and eight times in a row during a start | Each node served the whole history afterwards |
| One [object store](../../docs/operators/object-stores.md) suffices | A node prunes into two MinIO servers, and one is killed | 40 of 40 reads of pruned entries succeeded |
| A [wrong clock](../../docs/operators/clocks.md) stops nothing | A minority's clocks are off by 20 s or an hour, also across a restart | Each reported `clock_fault`, and handoffs continued |
| The [SDKs](../../docs/integrators/sdks.md) return the log's result | Both submit single transfers and batches with a duplicate during the faults, and TypeScript verifies receipts | All 25,501 Rust and 2,302 TypeScript results equaled the final log. None was refused or unknown |

### The runs

Seeds 9301 to 9305 used a release build of `ea9336a0` with the HTTP change of `a2a36cde`, and the others one of `f15a0109`. All were limited to eight cores, and **all passed**.

| Seed | Faults | Validators | Requests | Fault count | Handoffs | Log entries |
| --- | --- | --- | --- | --- | --- | --- |
| 9301 | Mixed, with a fee, pruning and churn | 7 | 22,029 | 12 | 35 | 42,295 |
| 9302 | Predictions, clocks, kills, empty disks and isolation, with the SDKs | 5 | 15,761 | 12 | 26 | 34,629 |
| 9303 | The journal, full disks, recovery and export | 5 | 13,274 | 24 | 30 | 11,420 |
| 9304 | Slow syncs | 4 | 31,768 | 3 | 15 | 5,101 |
| 9305 | Restores, replays and stores, at 1,500 transfers/s | 5 | 8,288 | 4 | 15 | 103,025 |
| 9306 | Predictions, with churn | 7 | 15,794 | 10 | 27 | 7,137 |
| 9307 | As 9301, with clocks | 7 | 23,088 | 13 | 35 | 94,567 |
| 9308 | A rolling upgrade from `0a364a3b` | 7 | 10,361 | 10 | 16 | 8,511 |
| 9309 | Slow syncs, a prediction, a pause and a recovery, with the SDKs | 5 | 7,624 | 4 | 8 | 12,533 |

`handoff-bench` ran `scenarios/small/partitions.toml` with seed 9310, and P1 to P5 held over 5,559 entries.

Eleven earlier runs used `e9545f13` and `a395aa47`. Five passed, and two ended with an error in the added script. In one of the other four, the program of `0a364a3b` started three times on a padded
journal, as [going back](../../docs/operators/upgrades.md#going-back) promises.

| Report of those four | Cause |
| --- | --- |
| A node started after 20,000 bytes were cut | The node had restarted 2 s before, and had probably synced none of them. The fault now cuts below the length in `journal/bounds`, and every node has refused since |
| No pause preceded the commit | The script reacted too late on the busy host. The responses had no violation |
| `invalid_request` for valid transactions | The workload sent operators' actions to the old program, which lacks them |
| `too_large` for a past balance | The SDKs gave one account over 20,000 later entries. That limit is documented, but **the checker does not know it** |

Fourteen reproductions of earlier bugs of the journal, slow disks and recovery were tried. They predate the required `transaction_fee`, which a wrapper added. Ten passed, one of them at a second attempt after its set-up had
timed out. `journal_tail_accepted` reports a bug falsely: it measures the synced bytes by the file's length, and so zeroes none. The set-ups of `damaged_group_hides_segment` and `stale_sync_delay`
fail, also with a build from before these changes. `relay_budget_collapse` needs nftables, which was not installed.

On the vector backend, 139,464 products of `multiply_secret` and 23,236 results of `check_subgroup` equaled those of blst. They included the identity, 0 to 69, the powers of 2 and their neighbors, multiples of the
eigenvalue, all negations, the points with `x` below 4,096, and torsion of each combination of the cofactor's primes. By reading, each session samples a new dealing, so a wrong prediction reuses no secret.

### A slower replay

Since `88faeb61`, three threads replay the journal. Each build replayed the same 1,689 small blocks in turn, on four cores that other processes kept busy.

| Build | Seconds |
| --- | --- |
| `e9545f13`, with one thread | 0.11, 7.8, 1.6, 0.10, 0.26, 1.1, 2.6, 2.0 |
| With three threads | 4.0, 11.6, 23.8, 1.1, 0.14, 11.5, 0.14, 13.7 |

A ninth pair is omitted, because the script read the previous log. In one run, six nodes that restarted together replayed for 2 to 39 s. The probable cause is that each block crosses two queues of eight, so the
threads wait for a core hundreds of times. Since `e24069f8` they pass whole pages. In four pairs with 908 blocks on busy cores, the replay then took 1.0, 1.0, 0.5 and 1.1 s instead of 2.0, 1.7, 0.5 and 1.8.
That change came after this check. Another model read it, and found the same order and results.

### The changed tests

No limit, workload or seed was edited to be weaker, but these tests cover less.

| Commit | Test | Verdict |
| --- | --- | --- |
| `82ae654f` | Each scenario with a fault at the freeze's commit, such as `reference.toml`, and those of the simulator that stop nodes in `Frozen` | **Weaker without an edit.** The faulty validators have dealt by then. `19d50281` adds a reference run in which they never deal. `two_cores` and `faulty_dealers` act before the proposal, as they did |
| `0c58b8c7` | A test on processes replaces `a_former_validator_keeps_relaying_although_no_observer_is_admitted` | Stricter for restarts, but **at `f15a0109` it lacks `max_observers = 0`** |
| `2c5660a8` | The tables of the takeover policy keep a margin of 60 ms | As strict, but only `rules/takeover.rs` uses the default of 40 ms |

### Not covered

- The rows of the table of unchecked promises above, except for what this section names. No run had `shared_cores`, a remote signer, a Byzantine node, or more than seven validators at genesis under the checker.
- A loss of unsynced writes, which matters most for the padding. Only the storage tests and the simulator have one.
- Relays, which were only read. No checker's run cut a link, and none was shown to reach the refusal of a lagging node or the hedge of a batch.
- A slow state root, a recovery with a loss, a sealed export under load, a wrong clock on the majority, and a suspension.
- `recover report` with object stores, and its time limit. If that ends first, the report counts unlisted directories between two listed ones as present but unverified.
- The Rust light client, the contract and the relayer.
