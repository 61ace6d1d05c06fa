# When a store counts as a copy

**Problem.** Model testers lost acknowledged entries in eight ways, each because something counted as a copy without evidence: a subtree that could never be published, an object that the server could not read, the directory below a mount point, a gap that no store had confirmed, a btrfs subvolume, a second name of one bucket, a file in the page cache of an aborted file system, and old subtrees that no scrubber would visit again.

**Decision.** Each of the three properties is decided by one function, which pruning, `unpublished_entry_count`, `wait --disk-removable` and `recover report` share.

| Property | Where | Rule |
| --- | --- | --- |
| Readable and durable | `Bucket::scan_durable_subtree` | Sync, discard the cached pages, read and verify, sync. Every error counts, and two failures beside a readable `identity` are damage |
| Still the same store | `identify_store`, `check_identity` | The identity is read after the requests that count under it. A directory may change its identity or its mount, not both, and an identity is provisional until the operator confirms it. A counter shows an old copy |
| Independent | `FailureDomain`, `find_shared_reason` | No common disk, pool or server. A mount that cannot be traced overlaps every disk |

## An unmounted directory

| Option | Result |
| --- | --- |
| Never create `identity` in a directory, and add a command that does | It closes the case completely, but every documented set-up of 0.6.0 (`mkdir` and start) stops working, and it is a feature |
| Record the identity, and refuse any other | An emptied directory would need an operator on each node that shares it. The manual promises that nodes fill it |
| Record the mount point | My first guess. A container's volume and systemd's `ReadWritePaths` are bind mounts, which keep their mount point when the disk below is absent |
| Record the source, the root and the mount point | Chosen. A bind mount of the bare mount point has another source and root |

The record is one more `history/store-progress-*` file, which 0.6.0 ignores.

### Provisional identities

I first claimed a proof that a node without this record "has no earlier observation". A second model tester refuted it: an upgraded node has 0.6.0's records of its publications. It also showed that the mount of a file server's client is unchanged when the server lacks its disk.

| Option | Result |
| --- | --- |
| Refuse a directory with a new identity | Nodes could neither fill nor read an emptied store without an operator |
| Count it once it again has all that the old one had | A node that has pruned nothing yet fills the bare directory from its own disk, and then prunes into it |
| Accept it for good once another store responds | Two exports that lose their disks one after the other would accept each other |
| Count it only for subtrees that an established store has verified too | Kept. Whatever a mount hides is in that store, from which the scrubber repairs it |

The first version marked an identity as provisional in a file of the data directory, and only if the node had used another store before. That left [four faults](../bugs/provisional-directories.md). The same identity is also refused on the file system below its former mount point, where an old copy of the store may be.

### The confirmation is in the store

A node without any record gets the same responses from an unmounted mount point as from a new store, so only the operator can tell them apart.

| Option | Result |
| --- | --- |
| Keep the marker in the data directory, as an empty file that fits on a full disk | It needs a second file for "the operator has deleted it", and an inode can be unavailable too. Each new node would need an operator |
| A marker `provisional` in the store, which the operator deletes | A node of 0.6.0 creates `identity` without it, and a failed write would establish the store |
| Exempt a directory that is the root of a mounted disk | Sound, but it is a special case that covers neither a container's volume nor a file server |
| Exempt a bucket at a node's first start, since someone has created it | Start-up scripts create buckets too, and then a new data disk loses entries in the same way |
| **An object `confirmed`, which only the operator creates** | Chosen. It vanishes with the disk, serves every node, and needs no space in the data directory |

Two exceptions keep the documented set-ups of 0.6.0 working. A store for which 0.6.0 left a record on the node is established, unless another identity has been established at its `url`. The records of every other identity have another key, so no marker has to be written first. And two independent stores support each other while both have the first identity that the node found there: hiding an entry then takes two simultaneous failures, which two copies never survive. A store that would be lost with the data disk supports no other.

## Old copies

A copy of a store has its `identity` and its `confirmed`. Behind a file server or an endpoint, the mount is unchanged too.

| Option | Result |
| --- | --- |
| Check that the newest published subtree exists | The scrubber repairs the copy, and ordinary damage would need an operator. It is used only once, at the first start after 0.6.0 |
| One marker object for each subtree, shared by all nodes | A lagging node writes the marker into the old copy |
| One counter for each node | A write that a hard mount repeats after the server's restart makes the old copy look current |
| **One counter for each node, in two objects that alternate** | Chosen. The node records a value only after it has found the previous one again |

A node increments it at its start and every 25 s. A node with `read_only` has none, and relies on the publishers, which write no subtree to an old copy.

### Damage, or an old copy

A third model tester showed [seven faults](../bugs/store-counter-misjudged-stores.md) in the first version. It took one missing write as proof of an old copy, and it tied the evidence to the identity, although the question is what is at a `url`.

| Option | Result |
| --- | --- |
| Judge a store by whether it holds what the node has pruned or verified, and repair the rest | Rejected by reasoning. In all four losses the copy held everything that was pruned before the switch. What is lost is pruned afterwards |
| Take a damaged counter for a current one | It does not cover a lost overwrite, which leaves an intact older value |
| Accept any value that is at most one behind | A write that a hard mount repeats into an old copy would pass |
| **Accept exactly the previous value in the other object, and repeat the last write** | Chosen. The interval fell from 60 s to 25 s, so that two increments still take under a minute |
| Keep the increment after each publication | Dropped. One power loss could take two writes that are 2 s apart |
| One counter for each `url`, across identities | A bare bucket could not be filled, or it would outdate the real one |
| **One for each `url` and identity, and a replaced identity is outdated** | Chosen. An identity is replaced by an established one, or by one that has its last counter |
| Put the identity into `confirmed` | The operator could not confirm a store before the first node starts |
| **The node that gives a copy its identity removes `confirmed`** | Chosen. A copy has counters and no identity. A restored store needs a new confirmation |

At the first start after 0.6.0, the same rule applies to the newest two subtrees and two objects of the newest epoch: one missing object is damage, and two are an old copy. A missing subtree that the node has pruned into its only store suffices too.

**What is unavoidable.** A copy that was made after a node's last write has the same bytes as the store, so if no request fails at the switch, every response is the same. One write earlier, it has the bytes of the store after a power loss. A shorter interval narrows that window and never closes it. It loses entries only if no independent copy has them, since the scrubber repairs what a mount hides.

**What is open.** I first claimed that a node which has never written to a store must count an old copy. The tester refuted that: the node could ask its peers for their counters, or the operator for a new confirmation. The same holds for a restored data directory, for a changed `url`, and for a switch during an outage. Neither remedy is built. The first needs a new message, and the second would suspend pruning after each restore or outage until an operator acts. These cases are [known issues](../../docs/known-issues.md#stores).

## Disks and servers

`st_dev` differs for each partition, logical volume, subvolume and overlay. The node now finds the mount by its id in `/proc/self/fdinfo`, which needs no matching of escaped paths, and follows `partition` and `slaves` in sysfs. `statx` has the id only since Linux 5.8. I rejected the `device` link of an NVMe namespace: some clouds attach independent disks as namespaces of one controller.

A mount counts only if it can be traced to a disk, a pool or another machine. A loop device, `nbd`, a FUSE mount, Ceph and this machine's own export overlap every disk. I rejected following a loop device's file or the source of bindfs: both are paths in another process's mount namespace, and a FUSE server chooses its source freely. An allow-list also covers the file systems that nobody has thought of.

Two buckets at one endpoint are one copy, except at those of Amazon S3, which is no server. My first rule exempted all of `amazonaws.com`, which includes EC2's machines. The names of the loopback address are one endpoint. Two host names are one server once they have had a common address and port. I first rejected that, because round-robin DNS makes one look-up unstable. The client's own resolver now keeps every address, which also needs no further query. NFS and SMB have the address in the mount table. A proxy defeats both, so stores with one bucket name and two prefixes are one copy until a server responds that it lacks the other's `identity`. The request uses the credentials of the server that gets it, since another provider must not see a session token. For different bucket names the node sends no such request, because a stranger may own that name at the other provider.

**What is unavoidable.** Take two buckets, or two virtual disks, behind an interface that hides their hardware. Move one of them to another machine, and forward its requests: every response stays the same. So no rule can count the second layout and refuse the first.

MinIO's `x-amz-id-2` header is no evidence: it is the hash of the server's own listening address, which separate machines share. Two ports of one address still count as two servers, as they are behind a load balancer or a tunnel, and so do two ZFS pools, whose disks are not in sysfs.

## The count of unpublished entries

It was the publisher's queue. It is now the set of positions that the node or its other stores hold, minus the subtrees that the node has written or has found, plus known damage. Another store that has failed since the start may hold every subtree. A node that keeps the whole log also downloads each subtree before it counts, since an object of the right length may be altered and that node never verifies it otherwise. Its records from 0.6.0 therefore do not count. Doing so on every node would double a pruning node's 24 TB a year of downloads from each store, for no gain: it verifies before it deletes.

## Costs

- An archive downloads each subtree once from each store: 24 TB a year at 4,000 transfers/s, by calculation. After an upgrade, that includes the existing log.
- Each verification and each batch of publications reads `identity` once more. A directory's object is read from the disk, and is synced twice.
- Pruning is suspended, with a reason, for stores that 0.6.0 counted: on an overlay, on a partition or volume of a counted disk, or at a counted endpoint. `archives = []` then requires every store.
- A new store that is alone, or that replaces another without an established one beside it, needs `confirmed` once. A directory that moves to another mount without its `identity` needs one file deleted on each node. A restart and a remount need nothing.
- A store that is restored from a backup needs its `identity` deleted, and then a new `confirmed`.
- Each refresh, every 2 s, reads the counter too, and a provisional store's `confirmed`. Each node writes one 8-byte object every 25 s to each store, over its previous ones.
- Directories on loop devices, FUSE mounts and cluster file systems no longer count as copies.
- Nothing changes on the commit path.
