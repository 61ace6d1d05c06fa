# The state stays in memory, with balances apart from their accounts

## Problem

A node must hold 200 million accounts in 16 GiB, also during a catch-up. Release 0.5.0 took 11.9 GiB for 100 million. Its vector had 64 bytes for each account and its index 12, and
uniform traffic replaces every page, so a catch-up or a long-held snapshot was a whole second state. Loading used one thread, because glibc would not let another thread reuse the
memory of pages that it replaces (see [the earlier entry](../measurements/large-data.md)). Roots and proofs had to keep their values.

## In memory or paged

`benchmarks/state-comparison` runs the same transfers on the table and on the same Merkle tree in LMDB (heed 0.22) and in fjall 3.1, and checks that the hashes agree. The engines get every advantage: their
hashes and the last second's pages stay in memory, and they keep one version. The table existed before this comparison, so it tested a choice that I had already made.

The figures are for each transfer, with 20 million accounts, one thread and a root each second at 12,000 transfers/s. The host's load average was 70 or more. `Evicted` starts with an empty page cache.

| Two runs | Traffic | Execution, µs | Root and commit, µs | Bytes written | Execution when evicted, µs |
| --- | --- | --- | --- | --- | --- |
| Memory | Zipf | 1.5, 2.0 | 4.8, 5.4 | Its snapshots take about 120 | |
| | Uniform | 1.9, 2.5 | 8.0, 9.0 | | |
| LMDB | Zipf | 11, 12 | 23, 29 | 5,100 | 189, 243 |
| | Uniform | 15, 19 | 36, 52 | 8,200 | 298, 321 |
| fjall | Zipf | 32, 40 | 6.9, 8.6 | 490 | 234, 300 |
| | Uniform | 63, 69 | 12, 13 | 820 to 1,800 | 355, 486 |

The executor has 10 µs for a transfer at a peak of 100,000/s, and 83 µs at 12,000/s. An engine misses the first figure even when all of it is cached, and then it saves no memory. Once it is not cached,
which is the only reason to use it, it misses the second. Parallel reads could hide some of that latency, and I did not build them. LMDB writes two pages of 4 KiB for each uniform transfer, or 2.8 TB
a day at 4,000/s, and fjall 280 GB or more, against a target of 100 GB. LMDB's bytes are from its evicted phases. The cached ones reported 36 to 73 KB, which I take for the kernel's accounting of large folios, and did not confirm.

An engine would win in restart time, and beyond the memory of one machine. At 58 bytes for each account, that is billions of accounts. The state stays in memory.

## The layout

The first three options were calculated and not built.

| Option | 200 million accounts; a second version | Verdict |
| --- | --- | --- |
| The vector of 0.5.0 | 14.1 GiB; 11.9 GiB | Every holder of the old state would have to drop it before a catch-up |
| One array, changed in place, with undo records for each live version | 12 GiB; what changed | The executor would read under a lock that the low-priority hashing thread takes for each write |
| Immutable chunks with a sorted overlay | Over 12 GiB; all of it after 4 minutes at 12,000/s | Uniform traffic fills all overlays at once |
| **Ids in one array for each chunk, and balances in leaves of 64** | 10.9 GiB, measured; 2.6 GiB | Chosen. It has no lock for readers |

An id never changes, so all versions share two thirds of the data by construction. A leaf has the low words of its balances, and allocates the high words only if one needs them: 14 bytes for each account instead of 22.
It also holds its eight page hashes, which removes one level of pointers. Without those hashes it would be 4.5 bytes smaller, and a change would hash 71 blocks instead of 22.

**Dropped leaves go to a pool.** Loading on all cores puts the leaves into the arenas of temporary threads, and the hashing thread would never reuse their memory. A pool that gives up when its lock is
taken would lose leaves to those arenas over days, so it waits. Its lock is held for one push or pop.

**Changed paths are hashed while they are in the cache**, 64 rows at a time and level by level, which fills the lanes of `hash_messages`.

`ledger_benchmark` alternated the vector and the table, with the system allocator and four retained checkpoints. The root includes the release of the oldest.

| | Vector | Table |
| --- | --- | --- |
| 100,000 accounts at 200,000/s: execution, ns | 1,899, 2,008, 2,016 | 2,009, 2,016, 1,982 |
| The same: root, ms | 38, 36, 37 | 32, 29, 29 |
| 100,000 accounts at 4,000/s: resident MiB | 30.3, 30.3 | 25.6, 25.6 |
| 20 million, uniform at 12,000/s: execution, ns | 3,277, 2,795, 3,381 | 2,750, 2,924, 2,939 |
| The same: root, ms | 137, 129, 141 | 89, 85, 89 |
| The same: resident MiB | 1,628 | 1,324 |

## Loading

| Change | Gain by itself, with 20 million accounts |
| --- | --- |
| The balances file is parsed in blocks on all cores, straight into the table | No copy of the rows, which was 48 bytes for each account |
| The index sorts blocks of entries by shard, and then fills one shard at a time | Two builds took 5.3 to 6.6 s less CPU time. The wall time on 32 busy cores was unchanged. It needs 8 bytes for each account meanwhile |
| A row's separator is found by three searches for one character | 41 to 126 ns instead of 292 to 300 for each row, in isolation. The search had been 40% of a genesis load's CPU time |

A search for bytes instead of characters saved only 7% of the load. So the cost was not the decoding of UTF-8, and was probably a branch that random hexadecimal digits mispredict.

The index is built after a download and not during it. That takes 3.5 s with 200 million accounts, so an overlap could save no more. A smaller index would save up to 1.2 GiB:
the replay window's compact one has only 4 bits of fingerprint left at this size, so most look-ups would read a wrong row.

The harness derived each account's key in 30 µs, twice in a run, and its checker held every row in a hash map. The later keys now form an arithmetic progression, and the checker keeps 8 bytes of each unchanged account.
