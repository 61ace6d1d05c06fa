# Latency through a handoff on one machine

## Roofline

150 validators, 4,000 transfers/s and a block every 30 ms, so 120 transfers and 19 KB in a block. Unit costs are
from the microbenchmarks in the other entries, with warm caches, on this machine (Zen 5, 32 virtual cores).

| Work | For each validator | In all |
| --- | --- | --- |
| A certificate check and a vote | 0.42 + 0.14 ms per block | 2.8 cores |
| Transfer signatures, batched | 2.0 µs each | 1.2 cores |
| Execution, id and leaf hash | 2.7 µs each | 1.6 cores |
| Proposal and vote on TLS | 30 ms per round for the cluster | 1.0 core |
| State root and checkpoint | 6 ms per second | 0.9 core |
| History | 0.5 µs per entry | 0.3 core |
| **Steady total** | | **7.8 cores** |
| One DKG, Zipf stakes | 21 ms to verify, 42 ms with dealing | 4 CPU-seconds |
| Syncs | 33 per second | 5,000 per second; 7 to 10 ms at the median |
| Disk | Each transfer twice: journal and history | 240 MB/s of data, 290 MB/s at the device |
| The leader's link | 19 KB to 149 peers | 750 Mbit/s |

A transfer waits half an interval for a proposal, one interval for the next, and then for that block's certificate:
15 + 30 + about 15 ms, so **60 ms** at the median and 75 ms at the 99th percentile. Measured on a quiet machine:
66 to 69 and 92 to 99 ms, on 17 to 18 cores. The CPU is 2.2 times the roofline. The profile is flat (its top symbol,
`blst`'s field multiplication, has 3.4%), and each process runs for 2 ms at a time on cold caches, 158 processes to
one 32 MiB L3.

## Method

`rivermark` shortened to three epochs of 7 s. Times are in ms; the list has the p99 of each handoff. Most rows are
one run, and repeating a row on the quiet machine moved a handoff's p99 by 50 ms or more, so only differences that
a trace also explained were acted on. `RUST_LOG=handoff_engine=trace` gives the steps of each round.

## Wrong guesses

- **The disk.** The first traces showed `fdatasync` stalls of 100 to 280 ms, and the same run on `tmpfs` had none.
  Most of them were not the product's: compilers were writing and deleting gigabytes on the same disk. Giving the
  benchmark's scheduling group the highest priority to shield it from them probably made it worse, since the kernel's
  own I/O workers then wait behind the nodes. On an idle machine the stalls were mostly gone.
- **`SCHED_IDLE` for the DKG thread**, so that waking threads would treat its cores as free: handoff p99
  [473, 306, 312] against [330, 195, 216], and a gate twice as long. `SCHED_BATCH` for the foreground threads, so that
  a woken follower would not preempt the sending leader: [513, 335, 223]. Both were set from outside by a polling
  script, which cost some CPU itself. Niceness 19 instead of 10: [154, 201, 218] against [216, 179, 99]. None was kept.

## What helped

| Change | Before | After |
| --- | --- | --- |
| The nodes run at a lower priority than the load generator | [330, 195, 216], steady p99 132 | [143, 165, 130], steady p99 99 |
| The transcript's verification is spread over time (700 ms here, 600 ms kept) | [143, 165, 130], gate 516 | [201, 126, 124] and [101, 156, 97], gate 913 |
| The leader announces a certificate without waiting for the next proposal | p50 88, p99 118, [149, 194, 151] | p50 66, p99 92, [101, 156, 97] |
| Sets and transcripts are synced some blocks after the switch | Worst window 705, 749, 1,301 | 663, 680, 749 |

The first row is a fix to the measurement, not to the product. The generator's threads got one share of the CPU
among 300 runnable threads and sent up to 149 ms late, which counts as latency. The last row was timed alternately
on a machine without AVX-512, and is within its noise.

With those changes, two of three handoffs were invisible (101 and 97 against a steady p99 of 92). Traces of the slow
ones showed a change of leader at the switch: the new leader took 46 to 71 ms to send its first block, against
10 ms. It changed because the switch carried only the first 2/3 of `Ready` signatures, often not the leader's own.
Now the proposer stays whenever it is in the next set with the same keys.

## Block interval

| Interval | Steady p50 | Steady p99 | Handoffs | Cores |
| --- | --- | --- | --- | --- |
| 30 ms | 66 | 92 | [101, 156, 97] | 16.8 |
| 40 ms | 81 | 121 | [131, 156, 127] | 14.7 |

40 ms has the better *ratio* of handoff to steady p99, only because its steady p99 is worse. 30 ms stays. Pacing
the two rounds after a switch's first as usual made no difference at 40 ms ([134, 172, 114]).

## Without AVX-512

The first run on an older EPYC had a median of 250 to 400 ms: 20 of its cores were in the replica threads, most of
that in the Ed25519 library. That is why there is an AVX2 backend
([ed25519-batch-verification.md](../decisions/ed25519-batch-verification.md)).

## The spike after a switch

At this point (`5e91c91`) the full `rivermark` scenario had a worst handoff of 170 to 445 ms, at 1.7 to 3.0 times the
steady p99. I first blamed the host, and then the amount of work at a switch. Both were mostly wrong. A `perf` profile cut
into 50 ms intervals, by thread and aligned with the round trace, showed separate causes that an average over the run
had hidden. From here on, rows are `rivermark` with four epochs of 5 s, one run each, unless they say otherwise.

| Cause | Evidence | Change | Effect |
| --- | --- | --- | --- |
| The Reed-Solomon library builds 8 MiB of tables on first use, and the first block above 64 KiB is usually the one after a switch | 24 cores in the replica threads for 400 ms, a round of 555 ms, two timeouts and a handoff p99 of 1,561 ms. Over a whole run the symbol had 0.9% | The keys thread builds them at start | No such round in any later trace |
| Every node computed the switch's state root at once, and the deferred transcript verifications lost their delay | 12 cores in the keys threads for 100 ms, and the leader took 129 ms to send a block | Both start by descending stake, and the delay survives the switch | 3 to 6 cores. With the first row: [278, 1561, 328] to [230, 193, 186], with epochs of 7 s |
| The harness forked itself for each joiner, to set the child's death signal | TLB shootdowns in the generator. On `tmpfs`, rounds 2 and 3 of an epoch held 3 and 1 transfers, and round 4 held 301 | `posix_spawn`, through `setpriv` | Those rounds hold their share. This fixes the measurement, not the product |
| An observer never syncs its journal, so a joiner's first vote synced about 3 MB | Round 1 of every epoch waited 20 to 30 ms for the disk, against 3 to 6 ms without joins. Block-layer events named six journal threads | The journal starts writeback after 256 KiB without a sync | Round 1 takes 13 to 31 ms, not 29 to 45 |
| History writeback started 15 ms after a commit, which had been right until leaders began to announce commits | The delay now moved it *into* the next round's syncs | No delay, and no writeback thread | The 100th vote of a median round: 18 to 20 ms before, 14 ms after |
| Each node redialed each stopped leaver about five times | 4 to 7 cores in the network threads for 500 ms | A refused dial backs off for 1 s | Peaks of 5 to 6 cores for 100 ms remain: removing 1,200 connections |
| The last 90 verifications ran during the new epoch's first rounds | Slow transfers from 100 to 400 ms after the switch | Their delays are four times as long after the switch | Full scenario, one seed: [120, 168, 142, 135] to [120, 147, 127, 147], which is within the noise |

A vote's hash to the curve is now reused for that vote's certificate. By calculation that saves 0.3 cores. It was not
measured by itself.

The stagger costs the gate about 0.1 s. Descending stake is what keeps that small: 60 of 150 validators hold 2/3.

Not kept:

| Attempt | Result |
| --- | --- |
| `SCHED_BATCH` with a 20 ms slice for the nodes | The leader's 99th percentile for sending a block fell from 35 to 20 ms, but its followers then waited instead: [212, 183, 292, 173]. On `tmpfs`, [163, 163, 223, 155] against [138, 167, 143, 124] |
| `SCHED_IDLE` for the keys thread, this time set once by the node | [216, 356, 259, 210] against [227, 271, 271, 213], with more steal time and a longer gate |
| Evicting written pages, since this virtual machine pays for each new page of the cache | 19.1 cores against 19.8, but joiners then read their blocks from the disk |
| Inline payloads up to 8 MiB in all, at a 50 ms interval | The same median, 115 against 114 ms |

### The block interval again

The earlier comparison had all of those causes in it. After the fixes, with the same seed:

| Interval | Steady p50 | Steady p99 | Handoffs | Cores |
| --- | --- | --- | --- | --- |
| 30 ms | 71 | 108 | [93, 112, 169, 136] | 21.2 |
| 40 ms | 87 | 121 | [118, 125, 138, 134] | 18.2 |
| 50 ms | 109 | 151 | [148, 148, 162, 145] | 17.7 |
| 30 ms, full scenario, two seeds | 69, 69 | 102, 106 | Worst 154, 164 | 19.5, 19.4 |
| 40 ms, alternating with those | 86, 88 | 122, 126 | Worst 139, 168 | 17.3, 17.8 |

About half of the CPU time is a fixed cost of each round, so a longer interval leaves idle time in which a handoff's work
fits, and the unpaced rounds of a switch catch up. **The default is now 40 ms.** It costs 18 ms of median latency. The worst
handoff is no better in absolute terms on this machine, so most of the better ratio comes from the higher steady p99. What
decided it is the two spare cores, which a slower or busier host needs. A network that wants the lower median can set 30.

The first version of that change also changed the hash of a genesis file that omits the parameter. A test of the TypeScript
client caught it. An omitted value is now 30, as the format defined it, and only a new genesis gets 40.

### What limits the ratio

Five fresh seeds of the full scenario gave 1.17 to 1.29 times the steady p99 (`docs/performance.md`). The two above 1.25
are the two in which the host withheld 23 and 36 s of CPU time. What is left:

- **The statistic.** It is the worst of eight windows over a pooled p99. The same windows placed 7 s earlier, where there
  is no handoff, gave 1.04, 1.05, 1.13, 1.05 and 1.05.
- **Four rounds for two.** A transfer that just misses the switch block waits for that block's round, the empty round and
  two rounds of the new epoch. Unpaced, they take about 20, 40, 20 and 25 ms, and the announcement 10, so about 115 ms
  against the steady 120. The empty round is the long one, since its leader broadcasts twice. Sending the commit proof to
  a quorum first would save about 8 ms by my estimate, and was not built. Overlapping the rounds gained nothing
  ([switch.md](../decisions/switch.md)).
- **Joiners and leavers on the same cores.** They load genesis, make 158 handshakes or close as many connections, mostly just
  after a switch. With stake changes only, at a 30 ms interval, three of four handoffs had 107 to 123 ms against a steady
  p99 of 130. The fourth had 277, in a run with 64 s of steal.

On the Zen 3 machine without AVX-512, the nodes take 23 of 32 virtual cores on average, and a handoff's work does not fit in the
rest: the transcript alone takes 0.6 to 1.0 s, against 0.3 s here, and the handoff p99 is 313 to 367 ms. I did not trace that
machine. Spreading the work further would trade that p99 against a gate that already misses, at 1.9 s: the stagger of the
state root adds about 0.2 s to it. What should help both is an AVX2 backend for the BLS12-381 arithmetic, which is not built.

## The highest rate

Three epochs of 7 s with churn, one run each.

| Offered | For each request | Committed | Steady p50 | Steady p99 | Handoff p99 | Gate | Largest node | Cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8,000/s | 1 | 7,963/s | 119 ms | 318 ms | 733 ms | 1.7 s | 85 MiB | 24 |
| 12,000/s | 1 | 11,823/s | 321 ms | 792 ms | 1.6 s | 3.3 s | 110 MiB | 26 |
| 14,000/s | 1 | 11,471/s | 3.1 s | 11 s | 11 s | 9.1 s | 217 MiB | 29 |
| 16,000/s | 1 | 9,770/s | 7.8 s | 38 s | 40 s | 8.8 s | 225 MiB | All |
| 17,000/s | 20 | 9,329/s | 6.9 s | 46 s | 44 s | 11 s | 298 MiB | All |

The limit is the CPU: the step from 4,000 to 8,000/s adds 6 cores, at which 32 cores are used up near 13,000/s. Past it the
committed rate falls instead of staying level. The generator shares the cores, retries, and ran 16 s late in the last two
rows, and the rate includes the final drain with its backoffs. I did not separate these. The last three rows had 204,000,
554,000 and 13,000 answers of 429, completed every handoff and acknowledged every transfer.

## Overload

`scenarios/overload.toml` sends 50,000 transfers/s for 3 s over a handoff, and got no 429: the SDK keeps at most 2,048
requests open for each node, and held the backlog itself. So it showed a gate of 1.4 s and 124 MiB, but no refusal.
`scenarios/overload_batches.toml` puts 20 transfers in a request. The nodes answered 1,548 requests with 429, the largest had
152 MiB, and every transfer was acknowledged within 13.5 s. The gate took 6.6 s, with up to 0.9 s between commits: a
handoff needs five or six rounds, however full they are.
A second run, at `ff0afd8`, had a gate of 4.3 s and a largest node of 304 MiB. I did not find out which queues held that.
