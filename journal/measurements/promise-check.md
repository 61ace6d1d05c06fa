# An independent check of the promises

## Problem

The benchmark's history checker uses the product's own types, SDK and verifier. A wrong encoding, or a promise that
the documents make and the authors forgot, would pass it. [`checker/`](../../checker/README.md) was therefore written in
Python from the documents and `/openapi.json`, with arkworks in place of `blst`. The source was read only afterwards,
to locate failures and to fill the gaps in the specification.

## Design

- **Record first, check later.** A verified final chain is the reference, so no node is trusted and a saved record can
  be checked again. No linearizability search is needed: the log is the order, and each response only has to be at or
  above the highest state that any earlier response showed.
- **Probe when a node is stale.** A resumed node is behind for milliseconds, which random reads rarely hit. Requests are
  queued in a paused node's sockets before SIGCONT, and sent to a restarted one as soon as it listens.
- **Expiries at both limits.** A fifth of the transfers expire within 300 ms, and a tenth 2 s short of the maximum.
- **Unit tests edit a real record**, so its signatures are valid and each test changes one fact.

## Findings

| Finding | Evidence | Result |
| --- | --- | --- |
| A node resumed from SIGSTOP answered a valid transfer with the non-retryable `expiry_too_far`, from its old chain time | Seeds 2, 3 and 4; in seed 3, 298.1 s ahead with a limit of 300 s | Fixed |
| `expired` came with a `handoff-timestamp-ms` up to 3.0 s before the expiry: the headers were published after the answer | Seeds 2, 3 and 4 | Fixed |
| The devnet deleted the data directory of a leaver that another program had restarted | Seed 1: the devnet exited. Seed 2: 12 responses with `internal` | Fixed |
| A node that has yet to join reports `has_retired` and `is_disk_removable` | Seed 5 | Fixed for a node in the pending set. Before its join it is an observer, and may stop |
| The specification lacked `balances_hash`, key proofs, the layout of a contribution and `owner.key` | The checker could not verify them | Specified, and the checker now follows that text |

No run violated P1 to P5.

## The checker's own errors

- It first counted a restart of all nodes as "in phase X" only if the first node came back in X. A node's disk lags its
  status by a block, so eight attempts in a row missed in seeds 2 and 3. The timestamp of the block that ends the
  phase was then accepted as evidence too. A review reverted that: see [below](#review-of-changed-fault-tests).
- After its devnet exited, it kept sending requests to ports that another cluster had taken. It now aborts when the
  devnet exits or a response has another chain id.
- It stopped a joiner because of `has_retired`. With 29.7% of stake already killed, the chain correctly stopped. It now
  stops only nodes that it has seen as members.
- It did not resolve batch transactions whose single resubmission had failed, and reported them as never final (seed 4).
- Unexplained: in one run of seed 5, six paused nodes died at the same moment, which was about when the shell that had
  started the run exited. Exit codes were not recorded then; they are now. It did not recur in the runs below.

## Runs after the fixes

All ten fault kinds took effect in each run. The machine's load average was 150 to 220 on 32 cores.

| Seed | Validators | Churn | Handoffs | Log entries | Requests | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 7 | 1 | 23 | 11,905 | 7,869 | 0 |
| 2 | 13 | 2 | 24 | 16,049 | 11,756 | 0 |
| 3 | 7 | 0 | 28 | 11,380 | 7,847 | 0 |
| 4 | 7, at 4,000 transfers/s | 0 | 15 | 424,118 | 17,275 | 0 |
| 5 | 20 | 2 | 26 | 50,364 | 12,801 | 0 |

Checking seed 4 took 11 s.
Replaying 1,000,000 synthetic transfers took 19 s of CPU, with a peak of 1.1 GB that includes the input. Checking the
43,073 responses of a real run took 3.1 s of CPU. Transfer signatures are sampled after the first 20,000 entries,
since they would otherwise dominate; the signed log root still covers every one.

## At 150 validators, for 0.2.0

Commit `5e91c91`, seed 1, 1,500 transfers/s, 6 s epochs, 8 joins and leaves in each, with the strict `restart_all`
criterion. Every fault kind took effect, most on 46 to 49 nodes at once. There was no violation in 18 handoffs, 226,759 log
entries and 36,030 recorded requests.

An attempt at 4,000 transfers/s completed its faults, then filled the disk (about 60 GB in four minutes) during the final
audit, and gave no verdict.

## Review of changed fault tests

The author of none of these changes reviewed every commit that modified a fault test.

**`restart_all` was not as strict as the original.** The original required that a node restarts with the phase on its
disk. The change also accepted an attempt if the block that ends the phase was later than the last SIGKILL. That proves
when the nodes died, but a node writes a commit only with its next vote, so every disk could still be in the previous
phase: a start from a `frozen` or `key_committed` disk was no longer certain to be tested. The original criterion is
back. The first attempt still kills at once, and a retry after a miss kills one block later. With four idle validators
(seed 2), `key_committed` missed once and took effect on the retry, the other two phases took effect at once, and there
was no violation. The runs in the table above used the weaker criterion.

| Change | Verdict |
| --- | --- |
| `scenarios/small/partitions.toml` went from 2 of 7 validators cut off to 2 of 10 | The original was wrong: after a leave, 2 of 6 is a third. But 20% is weaker than 28.6%. It is now 4 of 14, which is 28.6%, and 30.8% after a leave |
| The test of competing transcripts delays candidates instead of steps | As strict. It still requires two distinct certified transcripts, and the final check is unchanged |
| The simulator checks a step's executions before its other outputs | As strict for P1 to P5, since a step is atomic. It does not test the order of notifications within a step |
| Equivocation and forks became two simulator tests | Each keeps its seed and count. Only the seeded campaign can now combine them |
| The client's failover test refuses with `pruned` instead of `expiry_too_far` | Weaker: the client still fails over on both. It now tests both |
| The test of absent incoming stake waits for its join to commit before it kills the joiner | As strict: it adds an assertion and removes none |
| Corruption aims at file headers half of the time; the ledger test varies its mix of changes | Both add cases |

## Release 0.3.0

The reviewer wrote none of the changes since `413ac32`. The checker's promises still match the documents.

### Review

| Finding | Evidence | Result |
| --- | --- | --- |
| A leader whose key was removed from its key file panicked when it had to sign a batch. Consensus keeps the key until the epoch ends | Simulator test | Fixed in `a612cb2`: it sends the payload inline |
| The size limit of an assembled payload left out the remainder, so a Byzantine leader could make voters store and journal 4 MiB before they refused it | Unit test | Fixed in `66dd3c7` |
| The fuzz targets did not compile against the new messages | | Fixed. `replica_messages` then ran 2,500 inputs in 241 s without a failure |
| The planted bug `journal-without-sync` no longer applied | `git apply --check` | Fixed, and caught at seed 1. `no-batch-signature-check` is caught at seed 115 |

No path skips a signature: a voter omits only the transactions of batches that it has verified itself, and only after
their concatenation matched the header's payload hash.

Four nodes of 0.2.0 were killed with 13,499 entries in epoch 9, two with a snapshot and two with only a journal. Under the
new program each served the same entries, epochs and 26 sampled balances, and the checker verified the chain from genesis
after further handoffs.

| Changed test | Verdict |
| --- | --- |
| `scenarios/large_data.toml` | Stricter: 12 kills instead of none, 29.1 million transfers in the burst instead of 28.8, and 110 handoffs instead of 54 |
| The tests of shards and assemblies | As strict, with more sizes and invalid manifests. One assertion went with its constant, `MAX_SHARD_BYTES` |
| The test of withheld shards, the consensus test committee and the mock node | As strict: a new pattern, an extracted function and a counter |
| The planted bug `no-signature-check` | The same bug in the moved code |
| The simulator's campaign | Adds bursts and a misbehavior, and removes no fault. Seeds have new meanings |
| The test vectors name `block_interval_ms` | As strict: the vectors are unchanged |
| The devnet's test of a missing program | Weaker, because `setpriv` now reports it: a failed exit and the name in the log, instead of an exact error. It is not a fault test. The error and the original test have since been restored |

### At 150 validators

Commit `ff0afd8`, seed 8317, 4,000 transfers/s, 6 s epochs, 8 joins and leaves in each, one run. Every fault kind took
effect: most on 45 to 48 nodes or on all, and `rollback` on 7. Two restarts of all nodes missed their phase and were repeated.
There was no violation in 22 handoffs, 765,985 log entries, 640 stake changes and 44,960 recorded requests.

The data, 64 GiB, was on tmpfs, so a sync cost nothing. The checker's faults never lose unsynced writes on a disk either.
All nodes were on one machine, so the run is no evidence for batches sent ahead of a proposal.

The node logs had 372 warnings of an invalid log page, although every peer was honest. A peer that is backfilling can have
the requested entry and lack its proof. It then answers an exact request with a later page, which the requester discards
before it asks another peer. That code is as in 0.2.0, and no promise depends on it. Since that run, the server refuses such
requests. With 13 validators and repeated wipes (seed 8318), there were 247 warnings before that fix and none after it,
and no violation.

## After the rewrite of consensus

A model that wrote none of the product compared the checker with the README, the API and the architecture. It changed
neither the checker nor its limits.

| Promise | Coverage |
| --- | --- |
| P1, P2, P3 | Checked as documented, under crashes, pauses and lost or restored disks |
| P4 | Checked for joins, leaves and stake changes. The replay has the exception for a dropped member, but no run drops one |
| P5 | Checked for restarted and paused nodes. The only partition is one node whose peers are all paused |
| Read barriers, resubmission, expiry, receipts and error codes | Checked |
| The entries, past balances and balance proofs of an account; `min_position`; `/v1/status/epoch` and `/v1/governance` | Never requested |
| Safety with Byzantine stake; replacing a slow or censoring leader | Not checked: every node is honest |
| Aggregators and relayed proposals | Not reached, because the devnet sets `shared_cores`. See the third run |

The checker's [README](../../checker/README.md#not-checked) has the full list.

### Runs

Each was run once, on a release build, with its data on tmpfs. All ten fault kinds took effect in each.

```sh
python -m promise_checker devnet handoff --validators 150 --epoch-seconds 6 --rate 4000 --churn 8 --seed 38251 --directory run150
```

| Commit | Seed | Validators | Transfers/s | Handoffs | Log entries | Stake changes | Requests | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `535013e` | 38251 | 150 | 4,000 | 25 | 958,958 | 721 | 49,913 | 0 |
| `e3f067e` | 41 | 13 | 300 | 17 | 23,010 | 128 | 16,984 | 0 |
| `8a713af` | 5209 | 24, with aggregators | 1,000 | 36 | 186,855 | 323 | 40,567 | 0 |

At 150 validators, the faults took 44 to 47 nodes or all of them, and `rollback` took 10, with `--restored`. Two restarts of all
nodes missed their phase and were repeated. 167,066 entries committed between a freeze and its switch. The run took five
minutes and 89 GiB, at a load average of up to 223 on 32 cores, so it is no measurement of latency. A sync cost nothing, and
no fault loses unsynced writes.

For the third run, a wrapper set `shared_cores = false` in each node that the checker restarted, which was every node after
23 s. A joiner kept `true` until its first restart. The debug logs show that leaders named aggregators 95 times and replaced
one 33 times. All nodes were on one machine, so nothing here is evidence for distant localities.

### Findings

Neither violates a promise. Both were open at `535013e`.

| Finding | Evidence |
| --- | --- |
| A node that is 10 s behind the chain logs `clock fault` as an error, although all nodes share one clock | 15 times at 150 validators, around `rollback` and the end of `long_pause`. 5 times with 24, for at most 0.5 s each |
| A warning contradicts itself: "the handoff is late, and still waits for the freeze, at the end of the epoch 10 s after its freeze" | 177 times at 150 validators |

Both were fixed later. Chain time now counts as behind only after 10 s of old commits outside a catch-up. The second warning came from a DKG
status that lagged the replica, and now names that thread.

## Release 0.4.0

A model that wrote none of the product ran the unchanged checker on a release build of `4a8be64`, with its data on tmpfs.
Since `4815d50`, P1 to P5 are the same, and these mechanisms are new:

| Mechanism | Promise | Coverage |
| --- | --- | --- |
| The replay window spills to disk | A resubmission returns the original position | Checked in the run with 24 validators |
| Compressed shards and relay plans | P1 and P2 with large blocks | Reached in that run, with one locality and honest relays |
| The remote signer | P1 to P5 while its node is killed, wiped or restored | Three in that run. No signer was killed, and no node asked for conflicting votes |
| Abstentions | Liveness after a restart | Only through the recovery timeout. The 2 s handover was not measured |
| Observers' gaps and appeals | P5, and a final status for each transaction | Only for joiners and leavers |
| Admission under overload | `overloaded` is retryable and loses nothing | Barely reached: 9 responses, all with seed 66288. No run exceeded the capacity on purpose |

### Runs

| Seed | Validators | Transfers/s | Fault kinds | Handoffs | Log entries | Stake changes | Requests | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 92230 | 150 | 4,000 | Five | 7 | 259,405 | 221 | 20,871 | 0 |
| 81200 | 150 | 4,000 | The other five | 9 | 281,287 | 263 | 21,720 | 0 |
| 66288 | 150 | 4,000 | All ten | 20 | 639,925 | 546 | 37,111 | 0 |
| 78289 | 24 | 14,000 | All ten | 36 | 2,800,582 | 182 | 50,205 | 1, the wrapper's |
| 78289 | 24 | 14,000 | All ten | 37 | 2,921,550 | 193 | 53,376 | 0 |

The first two runs divided the faults to save memory, and took 22 GiB at most. The third took 60 GiB and under four minutes.
Every planned fault took effect in every run. A sync cost nothing, no fault loses unsynced writes, and every node was honest.

With 24 validators, a wrapper around the checker added `--remote-signers 3`, and set `shared_cores = false` at a restart of all nodes after 2 s.
It also read the devnet's transfers from the log and resubmitted them at least 5 s later: at random, and to nodes that had just restarted or resumed.
In the last run, 4,259 of these got their original position and none got another. For 2,813 of them the node held a spill file, of about 15 to 25 MiB.
The others got `history_unavailable`, `stale` or no response. Leaders named aggregators 69 times and replaced one 6 times. Of 7,323 proposals,
4,468 had over 400 transfers, which is above the size for shards. No log line counts shards, so their use is inferred from that.

**The one violation was the wrapper's error.** The checker reported transactions without a final status. The wrapper had not registered its
resubmissions for the final audit, so nothing repeated those that got a 503 or no response. The record has 437 such ids, and each had been read from
the log before its first submission. With that registration added, the same seed and limits passed.

### Upgrade

`scripts/test-upgrade.sh` passed at all five points with seed 70431 and the 0.3.0 binary, including the old clients and the old contract.
It took five attempts to stop in `key_committed`, and two at `switch`.

## Release 0.5.0

The rest of this entry is from [an unmerged branch](../decisions/unmerged-speed-work.md), which was not released. Its additions to the checker and to the commands are not in the product.

A model that wrote none of the product listed the promises again. P1 to P5 are unchanged. The checker had never run with a fee, a killed signer or
pruning, and it accepted every `pruned` answer. These promises of the docs now have checks:

| Promise | Check |
| --- | --- |
| Every entry pays the fee, and a sender that can pay is not refused | The owners vote for a fee under load. The replay charges it, and compares each `unknown_account` with the sender's balances during the request |
| P1 to P5 hold while signers fail, and peers name a validator without its signer | `kill_signer`. Full restarts and upgrades kill the signers too |
| A node keeps its last `retained_log_entries`, and whatever an archive lacks | `RETENTION` and `kill_archive` |
| The gate and P4 apply to `freeze-now` | `emergency_handoff` removes a killed validator while up to 30% of stake is down |
| Participation figures from blocks are equal on all nodes, and no proof accuses an honest validator | `PARTICIPATION` |

The checker sets the fee by vote and the retention by editing `config.toml`, as operators do. Options of the devnet would have been simpler, but the
0.4.0 program lacks them. The inclusion bound, takeover and Byzantine faults remain with the simulator.

### Findings

| Finding | Found by | State |
| --- | --- | --- |
| A pruning node that was milliseconds behind answered the permanent error `pruned` for a transaction that another node had just acknowledged | `RETENTION`, 19 times in a run of 7 validators | Fixed: the read barrier comes first |
| `governance show` listed the voters of a proposal, but not the proposal | Following the runbook | Fixed |
| `--dry-run` accepted `freeze-now` for a wrong epoch | The same | Fixed, also for a mistyped account |
| `light-client` takes 15 s for an update while one provider is paused | The same | Kept, since a fast provider could otherwise exclude a distant one from the comparison |
| Just after a launch or a switch, `wait` can print an outdated list of missing validators beside `is_ready` | The same | Open |

The first new checks had two errors of their own: they took an account that was only read for a funded one, and they rejected `pruned` for an id
that had not committed yet, which a pruning node cannot rule out.

### Rehearsals

| Commit | Seed | Validators | Transfers/s | Fault kinds | Handoffs | Log entries | Requests | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `6d5550b` | 7301 | 150 | 4,000 | Three planned | 7 | | | **Unfinished** |
| `d78bc82` | 7302 | 22 | 1,500 | All 13 | 23 | 176,118 | 30,298 | 0 |
| `03b3b78` | 7303 | 150 | 1,000 | Two | 5 | 46,244 | 20,769 | 0 |

The first shared 32 cores with compilers at a load average of up to 587, and was stopped unchecked after five minutes. Handoffs took up to 47 s and
the checker's batches of votes about 3 s, but the devnet's own load fell from 300 to under 20 transfers/s and stayed there. The cause was not traced.

Of two more runs with 22 validators, seed 7305 on `809a23b` violated `PARTICIPATION`. After a crash and before its next commit, a node served 21 of an
ended epoch's 105 blocks with `has_all_blocks`. `032aad8` fixed that.

### Closing runs

Both started 150 validators on tmpfs with 30 remote signers, a fee of 40 and a retention of 100,000 entries, and offered 4,000 transfers/s.
All 13 fault kinds took effect in each. Other jobs shared the machine at times. The second run followed the last fix.

| Commit | Seed | Epoch | Handoffs | Log entries | Paid entries | Nodes that pruned | Requests | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `9d3040b` | 50817 | 8 s | 32 | 1,358,455 | 1,329,736 | 317 | 75,471 | 0 |
| `6264856` | 50819 | 6 s | 31 | 114,026 | 85,401 | 68 | 52,372 | 0 |

**In the second run the load collapsed, so it is no evidence for 4,000 transfers/s.** The devnet's client was behind from its first seconds and then met
two full restarts. For five minutes it got mostly under 250 acknowledgements a second at a median of 30 to 80 s, also after the last fault. The set
shrank to 107. The checker's own batches had a median of 0.1 to 0.6 s throughout. That suggests the Rust SDK's backlog and retries, as in the first
rehearsal, but the cause has not been traced.

These ran on `9d3040b`:

| Check | Result |
| --- | --- |
| `scripts/test-upgrade.sh` at all five points from 0.3.0, and from 0.4.0 with five signers and a fee; seed 50818 | No violation in ten runs |
| Each release's contract on anvil, light client and TypeScript SDK, running across the upgrade | All followed, with the new relayer and with that of 0.4.0. No transfer failed |
| Two-hour epochs, ten validators, 4,000 transfers/s: a killed validator is identified from its record and removed | The new key signed 136 ms after the last vote. The relayer sent the handoff after 2.4 s, and the light client had it after 4.6 s |
| `cargo run --release -- devnet` in a fresh clone, also on two cores | Transfers committed through six and three handoffs |
| `cargo test --workspace` in that clone | **Failed** in `slow_leader_is_replaced`, beside the upgrade runs |

In that test, a leader that became slow at a freeze kept the lead for the whole 4 s of the fault. The cause has not been traced.
A second run, with `--no-fail-fast`, ended with 1088 tests passed and 0 failed, so the failure is intermittent.
