# Account history and balance proofs

## Problem

Finding one account's deposits meant reading the whole log as JSON, and a balance was a node's word. The targets were a page
in under 10 ms at 29 million entries, and no silently omitted entry after a crash, a backfill, pruning or a late start.

## The index

| Option | Why not, or why |
| --- | --- |
| A section in each history segment's index file | Not built. It changes a released format, and a rare account costs one look-up in each of about 250 segments for every 29 million entries |
| An embedded key-value store | Not built. It bypasses `Disk`, so the crash tests could not cover it, and its state must be kept consistent with gaps and pruning |
| A back pointer in each entry | Not built. It needs a head for every account, cannot page forward, and breaks at a gap |
| Sorted immutable runs, merged eight at a time | Chosen. 29 million entries are 15 files and 699 MB |

The index states which positions it covers, and a query scans the history for the rest. That one rule handles a crash, a
corrupt run, a backfill and a late start: none needs recovery code, and no write order matters. A scan that finds nothing in
65,536 entries is an error and not an empty page, because clients read an empty page as "caught up".

Keys are 64 bits of a hash. With a prefix of the account, anyone could fill an exchange's key with look-alike recipients.

The indexer used 37 s of the node's 676 s of CPU time while one validator committed 29 million transfers: 5.5%, or 1.3 µs
each, on a low-priority thread, with one synced file for every 65,536 entries. The replica does no work for it. So it is on by
default, and `account_index = false` turns it off. Its effect on commit latency with 150 processes was not measured.

Long polls share one reader of new entries, which runs only while a poll waits. Otherwise 1,024 polls would each query the
index after every block.

## Reading the entries

The look-up was never the cost. The first version read each entry through the history's group reader, which opens two files
and verifies 64 checksums. `read_scattered` opens each segment once and verifies only the requested frames. Both versions were
run alternately on the same 29 million entries, at a load average of 36 to 48 on 32 cores. The cells are p50/p99 in ms.

| Page | Group reader | `read_scattered` |
| --- | --- | --- |
| 100 from position 0 | 2.2/11.7, 2.8/8.8, 3.6/10.9 | 5.6/17.2, 1.3/5.6, 1.5/8.9 |
| 100 from a random position | 3.5/13.1, 3.1/18.3, 2.1/10.0 | 1.3/9.3, 1.2/6.0, 0.9/6.8 |
| 1,000 | 429 twice with 64 requests in flight, 21.3/42.6; earlier 8.2/32, 12.9/36, 11.3/43 | 5.6/16.0, 7.9/38.5, 9.5/24.6 |

The guess was that the `dev` profile and the load caused the p99 of a page of 1,000. A release build showed otherwise: an account with
about four entries in each segment costs 10 to 12 ms of CPU time. The largest part is the kernel copying 1,000 groups of 11 KB, followed by opening
two files for each segment. Each pair below ran alternately, at a load average of 28 to 160.

| Release build | Runs | CPU time of that sparse page | Pages of 1,000: p50 | p99 |
| --- | --- | --- | --- | --- |
| Whole groups | 4 | 9.7 to 12.2 | 5.0 to 5.8 | 15 to 26 |
| Only the estimated prefix of each group, and one index read for each segment (kept) | 4 | 9.1 to 9.9 | 3.6 to 5.0 | 15 to 18 |
| The same | 3 | 8.1 to 9.6 | 3.6 to 5.3 | 12 to 16 |
| The same on up to four threads | 3 | Not measured | 3.5 to 4.0 | 11 to 26 |

The threads are in the commit "Read a sparse page of an account's entries on up to four threads". They gave the sparse page a median of
9.2, 9.6 and 25.8 ms, against 9.0 to 10.4, so the next commit removed them. They may help on an idle machine, which was not available.

A page of 100 meets the target, and the p99 of a page of 1,000 does not. An entry's byte offset in the index would avoid most of the
copying, at 2 more bytes for each record; it was not built. A cold page cache was not measured.

## Proofs

The state root already commits to the balance table, so a proof is a page, three branches and the manifest, and no signed
format changes. The manifest is a flat list with 37 bytes for each 4,096 accounts, and it also lists the replay window, which
is why a proof grows to 93 KB of JSON. A tree over the manifest would make it 2 KB, but would change every state root.

The table is ordered by creation, so absence has no short proof. The route answers `not_found` and not a balance of 0, so that
no client mistakes a node's word for a proof.

A checkpoint may be signed after its state is replaced by the next one. Keeping recent states would make every validator hold
copied pages, so the request itself holds each new state until a signature for one arrives.

## An earlier balance

A node keeps no earlier states, so it undoes the account's later entries. Unbonded stake returns without an entry, and an old
fee is not stored, so the node refuses wherever the entries do not determine the balance. Logging every balance change would
remove that limit, at the cost of a second history that a backfill cannot verify against the log.

| Request | 12,000 entries: p50, p99 | 29 million entries: p50 | p99 |
| --- | --- | --- | --- |
| `entries`, a page of 100 | 0.3, 4.1 | 0.9 to 1.3 | 2.6 to 7.5 |
| `entries`, a page of 1,000 | 0.4, 5.2 | 3.6 to 5.3 | **12 to 18** |
| `proof` with `min_position` | 0.2, 2.0 | 0.5 to 1.0 | 2.7 to 5.5 |
| `proof` without it, which waits for a commit | 49, 63 | 48 to 50 | 58 to 68 |
| `balance` up to 100,000 entries back, likewise | 51, 55 | 50 to 52 | 63 to 67 |

A page of 1,000 **misses** the target of 10 ms when its entries are spread over the whole log: that takes 8 to 10 ms of CPU time.

The index takes 24 bytes and 1.3 µs of a low-priority thread for each transfer. Rebuilding it for 29 million entries took
90 s. A proof is 5 KB of JSON on a small chain and up to 93 KB on this one, which had several million accounts.

```sh
cargo run --release -p handoff-devnet --example large_node -- target/release/handoff large 4 29000000   # prints URL
cargo run --release -p handoff-client --example endpoint_benchmark -- URL /v1/accounts
```

The table is in ms, over loopback with a warm page cache. It was measured on 32 AMD EPYC cores at a load average of 28 to 149, with recipients of a few entries to a million.
Its pages at 29 million entries are seven runs of a release build, and its other ranges three runs of the optimized `dev` profile.
