# A catch-up sends fingerprints of its pages, and a joiner loads no genesis

## Problem

With uniform traffic every chunk differs after a few seconds, so a catch-up fetched the whole state and held it beside the old one. A download that outlasted a peer's pin kept only the unchanged chunks, which were none,
so it could never finish on a slow link. A joiner first loaded the opening balances, for 125 s at 100 million accounts, and then replaced them.

## What the server knows

| Option | Verdict |
| --- | --- |
| It serves its increments from disk | They begin at its own heights, reach back only to its base, and cannot be verified until the last one is applied |
| It keeps the height of each item's last change | 200 MB or more, lost at a restart, and useless for a state from a store or a half-finished download |
| The client descends the Merkle tree | Three further round trips, and 32 bytes for each node |
| **The client sends a short fingerprint of each page** | Chosen. The server keeps nothing, any two versions work, and each response is verified alone |

Fingerprints have 3 bytes, which is 75 MB for 200 million accounts. With 2 bytes, 0.8% of the fully changed chunks would fail, and an honest failure could not be told from a lie. They are salted,
since an account's owner could otherwise search for two balances whose pages collide, in 2^12 steps. A failed difference skips its peer briefly, and that chunk is fetched whole.

I first designed fingerprints for byte columns, so that no account id would be sent, and a protocol by which every actor releases the old state before the new one is built. Both became unnecessary when the
table got one column of ids for all versions: its differences omit the ids, and a second version costs 14 bytes for each account.

## Convergence

A pin costs the server the pages that later transfers replace, so it ends after 2 million transactions. The client then takes a newer offer, and what it has becomes the other version. It requests absent chunks first and then the
oldest versions. In order of id, it would refresh the same first chunks with each offer. `a_download_converges_although_each_snapshot_is_served_only_for_a_fifth_of_it` tests that.

Peers outside the sets have three pins on each server, and up to twenty nodes join at once. A fourth would get only the four recent checkpoints, or 4 s for each pass. So a server without a free slot offers its newest pinned state.

After a download the node needs the blocks since that state. The journal kept 250,000 to 1 million transfers, or as little as 21 s at 12,000/s. It now keeps one for each 64 accounts. The same blocks serve a node that is slightly behind.

## Without the opening balances

The engine needs a state from its start, for the epoch's keys and peers. Downloading before the engine starts would have needed a second network and a second copy of the trust rules. Instead the node starts with a
*placeholder*: genesis with an application that was given no rows. It executes nothing and answers `stale`. A file of up to 16 MiB is still loaded, so that a small network's observers execute from the first block as before.

## From a store

A store's snapshot is a day old, so a node must fetch differences from its peers in any case. Verifying and installing it first would add a trust path, and write a base that is outdated at once. Instead its chunks are unverified
other versions. The store is read from the last chunk and the peers from the first, which needs no timeout and no choice between them. A store alone therefore starts no node.

To publish a change, a node needs the version in the store. Its own increments would be three times a state each day, and fingerprints do not help when nearly every page has changed. So it downloads that version, which
also finds damage. Uploads and stored bytes fall to at most 10 of 48 bytes for each account when every balance changes, and the downloads remain one state a day for one node.

`recover report` lists the pruned subtrees, since a request for each would take hours for a year's 1.9 million. A name has the subtree's root, so a listed object is of this history. Listed but unread ones are `unverified_positions`, as on a disk.

## Measurements

`docs/protocol/catch-up.md` has the two runs with 200 million accounts. In the first, the node was killed 30 s after its download, before the shared disk had taken its base, and so fetched 9.7 GB again in 32 s.

While three validators served the download, the medians of the p50 and the p99 in windows of 100 ms were 40 and 59 ms in the first run, and 36 and 52 ms in the second. Afterwards they were 37 and 54 ms, and 34 and 50 ms. The longest p99 during
the download was 152 ms in the second run. In the first it was 6.9 s, with stalls as in the seconds before, when the validators' [first bases](incremental-snapshots.md) were due.

These are from a host with a load average of 70 to 130:

| Case | Result |
| --- | --- |
| 10 million accounts, an empty disk | Serving after 1.9 s, with 481 MB from three peers |
| The same with a directory store | 1.9 s, with 1,636 of 2,454 chunks from the store and 167 MB from the peers |
| 10 million accounts, 1 million missed transfers | 2.0 s, with 125 MB, which include the replay window |
| `scenarios/catch_up.toml` at 4,000/s: before; after | 503 and 612 ms; 616 and 538 ms |
| The same at 20,000/s | 569 and 1,346 ms; 949 and 1,045 ms |

The last two rows alternated, and their differences are within that host's noise.
