# The old log in untrusted object stores

## Problem

A default node grew by 84 GB a day at 4,000 transfers/s, and could prune only behind two whole archive nodes. A pruned node could not answer for old entries.
Five years are 9.6 million subtrees, so nothing may list them. [The measurements](../measurements/object-stores.md) have the figures.

## What an object is

| Option | Verdict |
| --- | --- |
| The sealed segment files | Their boundaries are random on each node, so two publishers never write the same object, and finding a position needs a listing or a manifest |
| A manifest that publishers update | It needs compare-and-swap, and it is one more thing that the store could falsify |
| **One object for each subtree of 65,536 entries, named by its index and root** | Chosen. Every node already keeps those roots, so it computes the name and has the hash that verifies the content. A replaced history has other roots, and needs no generation in the name |

The header has the roots of the 1,024 groups, so a receipt reads 49 kB and not 12.5 MB. The price is that up to 65,535 of the newest entries are in no store, and that a node with stores prunes whole subtrees.

No root covers the groups' offsets. A header with a wrong offset verifies, so a cached one from a bad store would make every group of a good store look altered. A failed group therefore reads the header again from the same store.

## Indexes

A found entry proves itself. An absence does not: a store that drops one record hides a deposit, or turns a committed transfer into `expired`.

| Option | Verdict |
| --- | --- |
| Trust the store's index | A wrong answer |
| Commit to the indexes in the state | It changes the protocol and the commit path, and cannot cover the past |
| The publisher signs the index | Each reader must choose whose key to trust, across validators that leave |
| Ask more than 1/3 of the stake for the hash | Present validators did not see the old entries either |
| **Each node keeps the hash of each index that it built itself** | Chosen. It takes 128 bytes for each subtree, 246 MB a year |

The weakness is a node that joins late. It downloads a subtree the first time that a look-up needs it. A look-up by id needs about 19 subtrees at 4,000 transfers/s. The whole history of an account needs all of them, so an operator copies the catalog from a node
that it trusts. Each record names its root, so a catalog of another history is ignored. Fetching the catalog from the listed archives would automate that.

One index for each subtree would make an account's history linear: 1.9 million requests for each year. So each 64 indexes have a merged one, which maps an account to its children. These sizes are calculated:

| Fan-out | Levels above a subtree in five years | Most indexes for an idle account | Most bytes for each entry in merged indexes |
| --- | --- | --- | --- |
| 16 | 5 | 84 | 100 |
| **64** | 3 | 225 | 60 |
| 256 | 2 | 656 | 40 |

Ids need no merged index, since an id begins with its expiry time and timestamps do not decrease.

## What counts as a copy

A node counts a store only if it has just downloaded the subtree itself. A check at the time of publishing would be a day old when the node prunes. An `ETag` or a checksum header is the store's own claim.
So each pruning node downloads the whole log once from each store, 24 TB a year, which is the main cost of distrust. Unchanged metadata only extends a verification while the other copy is late.

No node reports a store's content to a peer, so 150 nodes cannot turn one bucket into 150 copies. Within one configuration, two stores are one copy if they have one bucket, one file system or one `identity` object.

The first version missed a case: a directory on an archive's disk, which a validator mounts, counted beside that archive. The archive's confirmation now lists the stores on its disk. The validator then omits the archive and not the store, so a false claim cannot suspend pruning that two stores permit.

## The library

Three assumptions about `object_store` 0.14 were checked in its source.

- Its directory store does not sync by default. `with_fsync(true)` syncs the file, the rename and new directories. That does not cover a writer that was killed after its rename, or `cp`, so the verifier syncs each object and its directories again before it counts. `strace` shows both sequences. The simulated power losses cover only the node's own files, since the library bypasses `Disk`.
- Without keys, its S3 client asks the instance metadata service. The node always passes static keys, and fails without them. Its HTTP client follows no redirect either.
- It copies an error response into its error, and a server may quote the session token there. The node removes the credentials from every cause.

The feature `aws-core` does not compile alone, so the build has `aws-base` with `ring`.

## Wrong guesses

- Every node was to publish the day's snapshot unless one was listed. An upload of 10 GB takes minutes, and the nodes' snapshots differ in height, so 150 nodes would each have left most of one behind. One node now claims the hour with a conditional write.
- The account search ended a gap one position after its start if no later entry was local, and used up its budget of 512 indexes on one subtree. Four tests with a wholly pruned log found it.
- A real-process test took 24 s or 88 s. The scrubber had read an object just before its truncation, and its success then erased the damage that a client's read had recorded, until the next scrub a minute later. A check now clears only damage that was found before it began.
- A verifier that reached a new subtree before the publisher counted its first upload as a repair.
