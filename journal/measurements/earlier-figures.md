# Figures of releases 0.3.0 and 0.4.0

This entry is from [an unmerged branch](../decisions/unmerged-speed-work.md), which moved these measurements out of the manual.

## Against Simplex

The pipelined Simplex of `commonware-consensus` 2026.10 ran beside release 0.4.0 on machines of this kind, with empty blocks and leaders in the same regions.
[Its benchmark](../../benchmarks/consensus-comparison/README.md) has the method. Each row is one run. The measures differ: a transfer also
travels to the leader and waits for a block.

| | Block interval | Blocks a second | Measure | p50 | p99 | Cores for each node |
| --- | --- | --- | --- | --- | --- | --- |
| Simplex, Ed25519 | 25 | 12 | Proposal to finality | 845 | 9,121 | 0.43 |
| Simplex, threshold BLS | 25 | 18 | The same | 1,596 | 7,638 | 0.62 |
| Simplex, Ed25519, with 134 of 150 running | 125 | 8 | The same | 280 | 501 | 0.33 |
| `handoff` 0.4.0, with 4,000 transfers/s and handoffs | 25 | 40 | Request to answer | 384 | 467 | 0.25 |
| The same | 135 | 7 | The same | 431 | 566 | 0.14 |

Simplex sends each vote to everyone, and cannot hold a 25 ms interval on two cores. Where it keeps up, its median finality is probably
shorter than this protocol's, which was not measured apart from the transfer's latency.

## The DKG

Release 0.4.0 ran on one thread of an AMD EPYC (Zen 5) machine under other load, with equal stakes, alternating with release 0.3.0. A validator's time
covers all of its work in one handoff. About half of it is its dealing, which only the larger validators make.

```sh
handoff-bench dkg --validators 150 --total-weight 270 --report dkg.json
cargo run --release --manifest-path benchmarks/dkg-comparison/Cargo.toml
```

| | Validator | Aggregator | On the log | Target |
| --- | --- | --- | --- | --- |
| 150 validators, 270 shares | 20, **27**, 21, 23 ms. 0.3.0: 25, 28, 21, 32 | 33 ms | 28 KB | 25 ms, 28 KB |
| The same on Zen 3, without AVX-512, one run | **71 ms**. 0.3.0: 88 | 47 ms | 28 KB | |
| 1,000 validators, 2,000 shares, one run | **207 ms**. 0.3.0: 175 | 1,133 ms | 194 KB | 200 ms |
| 150 validators, 150 shares, release 0.3.0 on an idle machine | 21 to 25 ms | | 22 KB | |
| The same with `commonware-cryptography` 2026.10, in the same run | 2,434 to 3,546 ms | | 2.46 MB | |

## Light clients

| | Measured | Target |
| --- | --- | --- |
| A handoff's statement and signature | 444 bytes | 512 |
| A year of 4,380 handoffs, 8 threads, on the Zen 5 machine under other load | 0.66 to 0.77 s | 1 s |
| One handoff in the EVM, whole transaction (`npm run gas`) | 221,044 gas | 300,000 |

## Large states and logs

The first table is of release 0.4.0. The rest of this section was measured with release 0.3.0 on an idle machine.

A node's memory depends on the number of accounts and on the transfer rate, and not on the length of the log. Its disk
grows by 235 bytes for each transfer. With 10 million accounts and 29 million transfers, it restarts in about 2 s.

The figures come from 4 validators on a 32-core AMD EPYC virtual machine that ran nothing else, over loopback. Ranges
include every run. [Scenarios](#scenarios) has the commands.

### Restart and catch-up

From the start of the process until it answers `/v1/epoch`, under load. A restart follows SIGKILL. Both releases ran side by side on a
Zen 5 machine with a load average of 55 to 110, with their data in memory-backed files. Times are in seconds.

| Case | Transfers/s | 0.3.0 | 0.4.0 | Target |
| --- | --- | --- | --- | --- |
| Restart: 10 million accounts, a log of under a million | 4,000 | 5.1, 3.7, 3.0 | 3.4, 3.0, 1.9 | 5 |
| Five epochs offline: 100,000 accounts | 4,000 | 0.79, 0.60, 0.47 | 0.67, 0.59, 0.43 | 1 |
| | 20,000 | 1.55, 1.01, 0.82 | **1.03**, 0.75, 0.81 | 1 |
| Five epochs offline: 10 million accounts | 4,000 | 6.8, 4.7 | 5.0, 6.6 | 8 |

With 10 million accounts, a node of either release took about 1,260 MiB, and 1,450 to 1,470 MiB with a catch-up. With longer logs, release 0.3.0 had:

| Case | Transfers/s | Transfers missed | Samples | Median | Range | Target |
| --- | --- | --- | --- | --- | --- | --- |
| Restart: 10 million accounts, a log of 29 million | 4,000 | | 11 | 2.2 s | 1.7 to 3.0 s | 5 s |
| The same, with a log of 3 to 28 million | 52,000 | | 6 | 3.4 s | 2.9 to 4.4 s | 5 s |
| Five epochs offline: 100,000 accounts | 4,000 | 85,000 | 7 | 0.40 s | 0.36 to 0.41 s | 2 s |
| | 4,000 | 330,000 | 3 | 0.57 s | 0.57 to 0.60 s | 2 s |
| | 20,000 | 420,000 | 7 | 0.67 s | 0.44 to 0.87 s | 2 s |
| Five epochs offline: 10 million accounts | 4,000 | 110,000 or more | 2 | | 3.6 and 4.2 s | 20 s |
| | 52,000 | 1.4 million or more | 4 | 5.5 s | 4.6 to 7.2 s | 20 s |
| An empty disk: 10 million accounts | 4,000 | All | 3 | 7.2 s | 7.2 to 9.1 s | |

A catch-up loads the node's own state and then fetches a snapshot, so it executes none of the transfers that it missed.
With 100,000 accounts, the part after loading took 0.17 to 0.27 s in all three rows. The rest depends on the node's own
journal, which `limits.snapshot_interval` bounds. The rate adds the unexpired transfers to the snapshot, and the blocks
that commit during the download. On one link of 1 Gbit/s, the snapshot of 10 million accounts needs at least 3.9 s.

Backfill then restores up to 55,000 entries a second, so 29 million take 9 minutes.

A start uses up to 8 cores, and opens one index file for each 125,000 entries of history. These times are with the files
in the page cache. Logs beyond 36 million entries were not measured.

### Memory

Resident size in MiB with 10 million accounts, over three nodes that never restarted.

| Log, in millions | 4 | 12 | 20 | 27 | 29.5 |
| --- | --- | --- | --- | --- | --- |
| Transfers/s | 52,000 | 52,000 | 52,000 | 52,000 | 4,000 |
| First run | 1,070 to 1,076 | 1,130 to 1,137 | 1,135 to 1,151 | 1,171 to 1,185 | 1,206 to 1,226 |
| Second run | 1,150 to 1,178 | 1,165 to 1,209 | 1,244 to 1,271 | 1,216 to 1,235 | 1,218 to 1,237 |

The size follows the highest demand so far, since the allocator keeps freed pages. The log itself costs almost none:

| Accounts | State | Resident size |
| --- | --- | --- |
| 10 million | After a start with an empty log | 780 MiB |
| 10 million | After a restart with a log of 29.5 million | 820 MiB |
| 10 million | After a catch-up, which holds two states | 1,420 MiB at 4,000/s, 1,800 MiB at 52,000/s |
| 100,000 | 4,000/s, with the SDK's expiry of 60 s | 59 to 65 MiB at the peak |
| 100,000 | 4,000/s, with an expiry of 298 s (the limit is 300 s) | 123 MiB at the peak, on a busy machine |

Since 0.4.0, a node remembers each transaction until it expires, in 5 to 12 bytes of memory and 40 of disk. Clients
can multiply that by `rate × max_expiry_ms`, so lower `max_expiry_ms` in genesis where it is too much. Four overloaded validators that committed 59,000
transfers/s for a minute took 237 to **260** MiB each: see [the journal](after-commit.md). With many accounts, provide for the size after a catch-up.

### Latency

With 10 million accounts, in both runs. Each figure is a median over intervals of 100 ms, and includes the client's wait
to fill a batch of 50.

| Load | p50 | p99 |
| --- | --- | --- |
| 4,000/s, an empty log | 64 ms | 82 to 83 ms |
| 4,000/s, a log of 29 million | 60 to 65 ms | 79 to 85 ms |
| 52,000/s, no snapshot being written | 151 and 176 ms | 195 and 225 ms |
| 52,000/s, while any node writes a snapshot | 186 and 213 ms | 235 and 269 ms |

52,000/s is near this network's limit. The p50 rose to 0.75 s for 15 s of one run, and to 1.0 to 1.4 s for 130 s of the
other, most of it at the start. A third run, with a block interval of 40 ms, had a p99 of 21 s in its worst handoff. No
transfer went unacknowledged.

Writing a snapshot took 1.1 s at the median of 580, and 0.5 to 3.0 s in all. The writer has a low priority, so it takes
longer on a machine with no idle core.

Requests at random positions of a log of 29 million, 300 in turn, under 4,000 transfers/s. The cells are the worse run's
median and 99th percentile in ms. For the second column, the history was evicted from the page cache before each series.

| Request | Cached | Evicted |
| --- | --- | --- |
| `/v1/log/{position}` | 0.4, 2.6 | 0.6, 3.2 |
| `/v1/transactions/{id}` | 0.5, 3.4 | 0.7, 3.9 |
| `/v1/receipts/{position}` | 1.0, 3.8 | 1.3, 5.1 |
| `/v1/log`, 1,000 entries | 2.9, 6.2 | 3.4, 7.4 |

`/v1/accounts/{account}`, and a transaction that is not in the log, wait for a commit, so that their answer is current.

### Disk

| Part | Size |
| --- | --- |
| History, with its indexes | 211 bytes for each transfer without a reference: 6.1 GB for 29 million |
| [Account index](../../docs/protocol/storage.md) | 24 bytes for each transfer: 0.7 GB for 29 million |
| Growth at 4,000 transfers/s | 81 GB and about 5,500 files a day. `retained_log_entries` limits it |
| Snapshot | 48 bytes for each account and 40 for each unexpired transfer: 490 MB for 10 million accounts. Twice that while the next is written |
| Journal | 70 to 130 MB |

A snapshot is written after 250,000 to 500,000 transfers, where a block counts as 20. By calculation, 10 million accounts
at 4,000 transfers/s cause about 500 GB of snapshot writes a day. Doubling `limits.snapshot_interval` halves that, and
doubles the part of a restart that replays the journal, which is up to 1.6 s.

### Scenarios

```sh
handoff-bench run scenarios/large_data.toml --report large_data.json --seed 7101 --keep
handoff-bench run scenarios/catch_up.toml --report catch_up.json --seed 7111
handoff-bench run scenarios/long_expiry.toml --report long_expiry.json
```

The first takes 13 minutes and 30 GB of disk, and requires 50 GB free to start. It ran with seeds 7101 and 7201, and P1
to P5 held over 29.5 million entries each time. The shorter scenarios ran five or six at a time. The row with 330,000
missed transfers has epochs of 16 s, and the empty disk is a `wipe_disk` fault. `block_interval_ms` was 30. With an
interval of 40, a shorter run had a p50 of 82 ms at 4,000/s, and restart and catch-up times within the ranges above.

Times to serve are each fault's `time_to_serve_ms`, and latencies come from `latency_series`. Resident sizes are from
`/proc`, and snapshot times from the nodes' logs. `journal/measurements/large-data.md` has the single runs.
