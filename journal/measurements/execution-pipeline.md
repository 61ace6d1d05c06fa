# From the journal to the disk: each stage against its floor

## Problem

After its block's verification, a transfer of 165 bytes cost each node 3.5 to 4.0 µs and 575 written bytes. The targets were 2.5 µs, with no thread above 1.5, and 400 bytes.
Under overload, a node had over 300 MiB against a target of 250.

## Stages

Four validators with three cores each committed 100,000 transfers/s for 16 s, between 100,000 accounts with a Zipf exponent of 1. The host has AMD EPYC (Zen 4) cores with AVX-512, and was
busy: its load average was 65 to 200. Commit `58baac8f` and the new build alternated three times. The times are from each thread's `schedstat`, and the bytes are its `write_bytes`.
`scripts/benchmark-http.sh scenarios/http/sustained.toml` prints the times and the sum of the bytes.

The floors are calculated, with 22 ns for a SHA-256 block, 25 ns for an overlapped cache miss and 0.5 ns for a byte into the page cache.

| Thread | Necessary work | Floor, ns | Before, ns | After, ns | Bytes before | Bytes after |
| --- | --- | --- | --- | --- | --- | --- |
| Executor | Six blocks for the leaf and a node, three look-ups, one encoding | 255 | 1,733, 1,741, 2,000 | 875, 878, 975 | | |
| Archive | One encoding, its checksum and its write | 130 | 469, 380, 413 | 439, 444, 482 | 220 | 178 |
| Indexer | Two keys, a sort and a write | 85 | 713, 711, 791 | 133, 129, 143 | 46 | 14 |
| Journal | The write of 100 compressed bytes | 50 | 350, 266, 308 | 226, 244, 259 | 176 | 119 |
| Keys | Two blocks for the replay window and the balances | 45 | 298, 302, 335 | 177, 180, 189 | | |
| Spiller | The write of an id and its position | 20 | 34, 27, 29 | 29, 30, 32 | 34 | 39 |
| Snapshots | The same | 20 | 204, 96, 117 | 45, 48, 44 | 91 to 99 | 40 |
| **Sum** | | **605** | 3,799, 3,523, 3,994 | **1,925, 1,953, 2,124** | 576, 569, 575 | **390** |

The archive now hashes the indexer's keys. The executor no longer computes ids, which the verifier has. The gains of the snapshots, and most of those of the keys thread, are due to
incremental snapshots and the new balance table. **The sum is still three times its floor.** The profile is flat, apart from hashing and the cache misses of the look-ups.

| Other runs of the new build | Sum, ns | Bytes |
| --- | --- | --- |
| 72 s, with a second level of merges and expired ids | 2,112 | 391 |
| `HANDOFF_SIMD=avx2` | 2,219 | 394 |
| `HANDOFF_SIMD=off`, which committed only 62,500/s | 2,260 | 393 |
| 4,000/s in single requests, against 13,978, 15,242 and 16,501 before | 13,027, 14,222, 14,472 | 428, against 468 |

At 4,000/s, each thread has as many wake-ups as before, and the journal's syncs dominate. Uniform accounts were not measured on a cluster. By calculation they add 40 bytes to the journal and 20 or more to
the account index, and so **miss** the 400 bytes. In another run of 72 s, at a load average of 64, the p99 was 18 s and the gate 5.7 s. Its logs were not kept, and the cause is unknown.

## Each change

Each row compares single runs or shares of their profiles, unless it says otherwise.

| Change | Gain for each transfer |
| --- | --- |
| SHA-256 of 16 messages at a time | See the next table. Leaves and nodes take about 210 ns in the executor |
| The replay index uses one table for each bucket, multiply-shift fingerprints, and insertion in runs. A bit filter finds repetitions within a batch | About 450 ns. An atomic operation after each insertion had waited for that insertion's cache miss |
| Both, and ids from the verifier | The executor went from 1,775 to 1,245 ns |
| An append hands its accounts' keys to the indexer, which sorts by distribution, merges whole keys, and reads and writes 16 frames at a time | The indexer went from 727 to 138 ns, and the archive from 424 to 546 |
| The account index stores differences of keys and positions | 47 to 14 bytes |
| A short form of a successful transfer | 222 to 180 bytes |
| A block's balances are rows with a table of offsets, and changed balances are read in a loop of their own | In three alternating runs of `ledger_benchmark`: 1,194–1,446 to 1,140–1,155 ns with hot accounts, 2,053–2,118 to 1,865–1,914 at 4,000/s, and 2,424–2,520 to 1,600–2,088 with 4 million uniform ones |
| The journal stores the compressed bytes in which a block traveled | 178 to 123 bytes |
| A journal segment that repeats large blocks is up to four times as long | 123 to 118 bytes |

| Message, bytes | `sha2`, ns | `tape-sha256` 0.2 | AVX-512 | SHA extensions, two at a time |
| --- | --- | --- | --- | --- |
| 65, a node | 89 | 108 | 50 | 42 to 53 |
| 191, a leaf | 155 | 146 | 93 | 81 to 99 |
| 1,281, a page of the replay window | 757 | 431 | 464 | 404 to 503 |

These are the minima of 200 batches of 1,024, including the copy of each message. The library gains nothing on short messages, so the two kernels are this project's own.
I expected AVX-512 to be twice as fast as the SHA extensions. Zen 4 executes it in two halves, and they are equal. It stays first for processors with full-width units or
without the SHA extensions, on which nothing was measured.

## Memory

Under overload, `heaptrack` found a peak of 152 MB in a node with 290 MB resident. The rest is the program's 25 MB, and free memory in the threads' arenas.

| Owner | MB | Remedy |
| --- | --- | --- |
| The logs of changed balances | 41 | Each retained checkpoint had kept its log. An applied one now releases it |
| The replay window's resident items | 22 | A window above 16 MiB is spilled twice a second. Before, it waited for another 16 MiB |
| A merge's buffers | 7 | 16 frames instead of 64 |

The largest node then had 243 MiB instead of 302, both at 132,000/s. At 100,000/s it has 198 to 205 MiB, against 248 to 273 in the old build. The replay index takes 5 bytes for each unexpired id,
so 400,000/s with lifetimes of 30 s would need 40 MB more.

## Not built

- **Log hashing on another thread.** The executor is far below 1.5 µs, and an epoch's transitions need the frontier.
- **Handing the executor's bytes and nodes to the archive.** It would save about 70 ns. The short form needs its own encoding, and the history would no longer compute its own tree.
- **Reading spilled ids from the snapshots.** It would save 39 bytes. A damaged snapshot would then stop a running node.
- **Compressing groups of entries.** One damaged byte would cost a group even in a scattered read, and a repair could not return an entry to its offset.
- **A balance cache across blocks.** It would help only while the hot accounts fit it.
- **Evicting written pages.** It would spare a new virtual machine's first touch of its memory, but make queries of recent entries read the disk.
