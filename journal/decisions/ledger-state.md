# The ledger's state: persistent Merkle vectors

## Problem

Every validator executes every transfer, and signs a state root once a second. With 150 processes on one machine, each
microsecond per transfer costs 0.6 cores at 4,000 transfers/s. Reads, state roots, snapshot files and catch-up all need a
fixed state while execution continues, with up to 10 million accounts.

## Decision

Accounts are stored in order of creation in a persistent trie (fan-out 8, pages of 8) whose nodes cache their hashes. A
snapshot is a clone of the root. The replay window, the unbonding queue and the epoch summaries use the same structure.
A subtree of 4,096 accounts is a chunk, and the state root is the hash of the list of chunk hashes.

The hash index stores a 32-bit fingerprint and a 32-bit item index, and only suggests candidates. So all snapshots share
one index, its seed cannot affect a result, and a catch-up extends the old index instead of building one. It grows by
splitting one shard of about 6,800 entries at a time.

Rejected by reasoning, not built:

| Option | Why not |
| --- | --- |
| A sparse Merkle tree keyed by account | About 17 hashes for each changed account at 100,000 accounts, and nothing needs proofs of single accounts |
| A hash map, copied at each checkpoint | 480 MB a second at 10 million accounts |
| An incremental multiset hash | Chunks cannot be verified one by one, so one lying peer spoils a whole download |
| One replay map for all expiries | Each id needs its own removal, which dirties old pages. A bucket for each second is dropped whole |
| An unbonding list for each epoch | 120,000 lists with 15 s epochs. Effective epochs never decrease, so one queue suffices |

## Roofline

A transfer needs 9 SHA-256 blocks: 3 for its id, 4 for its leaf and 2 for an inner node. `openssl speed` gave 1.09 GB/s
on this AMD EPYC virtual machine, so the floor is 0.53 µs. The goal was 1.5 µs, and it is missed.

## Measurements

`ledger_benchmark`, on a machine that other builds were using (load average 7 for the first three rows, about 200 for the
last two). Variants ran alternately, or side by side for 10 million accounts. Each cell lists three runs.

| | First version (`13aed42`) | With mimalloc | And prefetching (current) | And siblings (`4776a50`) |
| --- | --- | --- | --- | --- |
| µs per transfer, 100,000 accounts | 2.2, 3.5, 3.3 | 2.3, 3.8, 2.3 | 2.7, 2.8, 2.5 | 3.8, 2.9, 2.8 |
| The same, caches evicted before each block | 5.6, 5.3, 4.7 | 4.2, 3.7, 3.7 | 2.6, 3.6, 2.7 | 3.6, 4.1, 2.8 |
| The same, and a snapshot held during each block | 4.9, 5.5, 6.4 | 5.5, 5.4, 5.3 | 3.4, 5.0, 5.0 | 5.2, 5.5, 5.4 |
| µs per transfer, 10 million accounts, 20,000/s | | 7.2, 6.5, 6.9 | 4.8, 4.7, 4.6 | |
| Seconds to load 10 million accounts | | 4.1, 4.3, 4.4 | 3.4, 3.5, 2.8 | |

A state root took 3.2 to 4.2 ms a second at 100,000 accounts, and 53 to 56 ms at 10 million and 20,000 transfers/s. The
slowest block of 800 transfers at 10 million accounts took 18 ms.

- **Wrong guess: hashing dominates.** In the first profile, SHA-256 was 26% of the whole run at 100,000 accounts and 13% at
  10 million. The index probe and the trie walk were 22% and 24%: dependent cache misses.
- **Prefetching** reads the index entries of 128 transfers, then their paths one level at a time, so that the misses
  overlap. It gains about 1 µs with evicted caches and 2 µs at 10 million accounts, and nothing with warm caches.
- **Prefetching siblings** ("Prefetch account pages and their siblings, and build indexes by shard") should have hidden
  the 8 reference counts that a branch copy writes. It was slower in all nine pairs, probably because most branches are
  already unshared when a block reaches them. It was removed.
- **Building the index one shard at a time** is the gain in loading, since prefetching does not apply there. The one run
  at load average 7 took 1.3 s, against 2.9 s before.

What remains is the copy of each page that a checkpoint shares, and the misses of the replay index.
