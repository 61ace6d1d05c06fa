# A review of the changed tests, and the promise check before 0.6.0

The reviewer is a model that wrote none of these changes. It read the diff of each existing test that changed between `bae53684` and `7e3a3df0`, and then ran the release
build of `590be767` on small networks. Other jobs kept the load average between 20 and 300 on 32 cores. The fixes after that commit were not run on real processes.

**No run lost data or gave a wrong answer. Three known issues had left the README although they were fixed only in part, and are listed again.**

## The three issues

**A slow relay.** Its test had changed from one queue to the relay's weighted classes, and passed at 500 messages a second. Of the rates from 100 to 800 in steps of 50, it fails at 400 and at
300 and below. The filter omits the probes of the routes, which a real relay serves first, and has one queue for each class, where the relay has one for each origin and class.

On real processes, two halves of ten validators shared one link. A preloaded library limited both relay threads to a fraction of the 0.18 cores that they used without a limit.
Each row has one run of 20 s with one transfer for each node. Both builds recovered once the limit was removed.

| Fraction | `bae53684` | `590be767` |
| --- | --- | --- |
| No limit | 20 acknowledged, 223 blocks | 20 acknowledged, 222 blocks |
| 0.75 | Not run | 15 acknowledged, 111 blocks |
| 0.5 | No block | No block |
| 0.3 | No block | No block |

So the gain that the simulator shows was not seen on real relays. The cause was not traced. The probes are a candidate.

**A leaver that is the only relay.** Five real validators kept committing after their only relay had left. They also survived the restart of one node of a group, and restarts without a
snapshot. With a snapshot, the chain stopped once both nodes of one group had restarted, although the former validator still ran. The simulator shows the same.

**A leader that pads.** The test passes with a block every 500 ms. With 750 ms, the p99 still exceeds 2 s, as [the entry of that bug](../bugs/padding-delays-transfers.md) had said.

## The other changed tests

| Test | Verdict |
| --- | --- |
| Four former expected failures of clocks; the distant quorum; the link of 5.5 Mbit/s; submissions with a slow disk | Inputs and limits are unchanged |
| The three tests in which a handoff waits for a slow clock, or its validator becomes inactive | That validator now votes, and the replacements assert progress. See the limit below |
| `fast_clocks_that_are_corrected…` | The replacement is stricter: chain time leads by at most 650 ms instead of an hour |
| `a_vote_to_freeze…` | A restart now moves chain time. The assertions are unchanged |
| `crates/cli/tests/clocks.rs` | It is stricter about handoffs, but no longer covers commits and receipts while chain time is ahead. A new simulator test covers commits and checkpoints then |
| Leaders with wrong timestamps, and admission | `NetworkTimeSkew` equals the former unfiltered skew, and the limits are unchanged |
| The campaign | Half of the clock faults are now 100 times larger skews of the system clock. The prolonged slow clock now requires a handoff |
| The observer that every validator refuses | It also drops the new backup subscriptions, which its premise needs |
| The feed's rate limit | The replacement checks the same 300 ms and the same expiry, with one source instead of five |
| Transfers in the shards of a failed leader | It still waits for a shard, and then for all of twice as many transfers |
| The store metrics that `operations.rs` exempts | `api/stores.rs` reads both |
| The unit tests of the leader monitor | The tables in `policy/tests.rs` and `backoff.rs` cover their cases. A full window extends the commit deadline by 256 ms instead of 768 |
| `submit_until_refusal` | It repeats the same transfer within the same timeout, and still requires the final refusal |

A simulated validator whose *network* time stays 60 s behind was not inactive after two minutes. Within the stated assumption about clocks, an honest validator does not stay in that state.

## The promise check

The [second checker](second-checker-on-0.5.0.md) ran ten validators with churn and up to 18 kinds of fault. Its stored model of the ledger was still the old one, so the reviewer updated it again,
this time after reading the ledger's code. The removed route `/v1/status/epoch` became `/v1/epoch`. Every run detected all 33 corruptions of its history.

| Seed | Variation | Requests | Faults | Handoffs | Log entries | Longest commit gap with a quorum | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8101 | Three regions | 56,290 | 21 | 48 | 11,024 | 3.8 s | 0 |
| 8102 | `shared_cores`, 21 bursts of at least 10,000 transfers | 63,732 | 20 | 83 | 208,114 | 3.7 s | 0, at first 50 |
| 8103 | Three regions, 21 bursts, an unbonding period of 40 s | 63,393 | 20 | 67 | 224,000 | 3.6 s | 0, at first 1 |

All 51 reports were `stale` for an item that the node had, from a node that began with an empty directory and whose nonce had not committed. `docs/integrators/api.md` documents that answer,
and `bae53684` has the same rule. The checker now accepts it, and checked the same histories again. No run had an object store or a Byzantine node.

## Earlier reproductions

All nine passed in one run each: the probe budget of relays, the evicted candidate, the slow disk, the slow full restart, the stale sync delay, the trusted hash, and three with wrong clocks.

## Indices that peers supply

After the fix of a gateway's crash on an invalid routing, the reviewer read the new uses of peers' values in the fanout, the relay plan, resignation, vote audits, upstreams and network time.
It found no further unchecked index or overflow. That was a reading, with no test.
