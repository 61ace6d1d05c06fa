# When a store counts as a copy

**Problem.** Model testers lost acknowledged entries in eight ways, each because something counted as a copy without evidence: a subtree that could never be published, an object that the server could not read, the directory below a mount point, a gap that no store had confirmed, a btrfs subvolume, a second name of one bucket, a file in the page cache of an aborted file system, and old subtrees that no scrubber would visit again.

**Decision.** Each of the three properties is decided by one function, which pruning, `unpublished_entry_count`, `wait --disk-removable` and `recover report` share.

| Property | Where | Rule |
| --- | --- | --- |
| Readable and durable | `Bucket::scan_durable_subtree` | Sync, discard the cached pages, read and verify, sync. Every error counts, and two failures beside a readable `identity` are damage |
| Still the same store | `identify_store`, `check_identity` | The identity is read after the requests that count under it. A directory may change its identity or its mount, not both, and a new identity is provisional |
| Independent | `FailureDomain`, `find_shared_reason` | No common disk, pool or server. An overlay or a missing mount overlaps every disk |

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
| Count it only for subtrees that an established store has verified too | Chosen. Whatever a mount hides is in that store, from which the scrubber repairs it |

An identity is provisional if the node has never published under it, and the directory had another or the node had used any store before this start. A marker file records that before the first publication, and only the operator deletes it. Buckets and all other directories are established. The same identity is also refused on the file system below its former mount point, where an old copy of the store may be.

**What remains open.** These are bugs, and no proof covers them:

- A node that has no record of any store, as on a new data disk, takes an unmounted mount point for a new store. Only the table's first option closes that. After the mount, the node reports the store as down, and names the mount on which the objects are.
- An old copy of a store, with its `identity`, counts if it is below a file server's export or a container's volume, or at the first start after 0.6.0.

## Disks and servers

`st_dev` differs for each partition, logical volume, subvolume and overlay. The node now finds the mount by its id in `/proc/self/fdinfo`, which needs no matching of escaped paths, and follows `partition` and `slaves` in sysfs. `statx` has the id only since Linux 5.8. I rejected the `device` link of an NVMe namespace: some clouds attach independent disks as namespaces of one controller.

A loop device and a FUSE file system count as disks of their own. Following a loop device to its file is possible, and is not done: the reproduction of the aborted file system, like other fault tests, uses two of them as independent disks. That is a choice and no proof.

Two buckets at one endpoint are one copy, except at those of Amazon S3, which is no server. My first rule exempted all of `amazonaws.com`, which includes EC2's machines. The names of the loopback address are one endpoint. For two endpoints I considered comparing their addresses. Round-robin DNS makes that unstable, and a proxy defeats it. Instead, stores with one bucket name and two prefixes are one copy until a server responds that it lacks the other's `identity`. The request uses the credentials of the server that gets it, since another provider must not see a session token. For different bucket names the node sends no such request, because a stranger may own that name at the other provider.

**What is unavoidable.** Take two buckets, or two virtual disks, behind an interface that hides their hardware. Move one of them to another machine, and forward its requests: every response stays the same. So no rule can count the second layout and refuse the first.

**What remains open.** That proof covers only hardware that no response shows. The node ignores some evidence that exists: two host names with one address, MinIO's `x-amz-id-2` header, a loop device's file, and the source directory of a FUSE mount such as bindfs. A file system of an unknown type without a block device, such as Ceph's, also counts as a disk of its own. The fault tests use loop devices and bindfs as independent disks, so following them needs other fixtures first.

## The count of unpublished entries

It was the publisher's queue. It is now the set of positions that the node or its other stores hold, minus the subtrees that the node has written or has found, plus known damage. Another store that has failed since the start may hold every subtree. A node that keeps the whole log also downloads each subtree before it counts, since an object of the right length may be altered and that node never verifies it otherwise. Its records from 0.6.0 therefore do not count. Doing so on every node would double a pruning node's 24 TB a year of downloads from each store, for no gain: it verifies before it deletes.

## Costs

- An archive downloads each subtree once from each store: 24 TB a year at 4,000 transfers/s, by calculation. After an upgrade, that includes the existing log.
- Each verification and each batch of publications reads `identity` once more. A directory's object is read from the disk, and is synced twice.
- Pruning is suspended, with a reason, for stores that 0.6.0 counted: on an overlay, on a partition or volume of a counted disk, or at a counted endpoint. `archives = []` then requires every store.
- A directory that moves to another mount without its `identity` needs one file deleted on each node. So does an emptied or added directory that has no established store beside it. A restart and a remount need nothing.
- Nothing changes on the commit path.
