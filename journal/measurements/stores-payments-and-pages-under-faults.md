# Object stores, `handoff pay` and verified pages under faults

The tester is a model that wrote none of this code. It read the code behind each documented promise, and then combined the documented procedure with a fault.
Unless a row says otherwise, that was on four validator processes with epochs of 5 s and two MinIO servers on loopback, once each, on a loaded machine.

## Bugs

| Procedure and fault | Result | Cause and fix |
| --- | --- | --- |
| Repeat `handoff pay` after one line in the middle of its journal was deleted, although "only the first line must survive" | **1,000 of 20,000 rows were paid twice**, with exit code 0 | The next record moved the cursor past the missing entries. Each record now names the cursor that it continues |
| Add stores to a node, and wait until `unpublished_entry_count` is 0, while the stores are down | It was 0 with 131,072 entries unpublished, as it is just after any start. An operator could then delete the archive | An unknown count was reported as 0. It is now null, and the metric is absent |
| Fetch a verified page from a mock node that names generation 99 | The client returned it as the next cursor, which every honest node refuses as `stale`. A node could also serve a replaced cursor, so that the caller reverses no lost deposit and skips the new ones | No proof covers the field, and neither SDK compared it. Both now compare it with the cursor and the verified handoffs |
| Replace the disk of a node with stores, and read position 0 once it is ready | `pruned` (410), which is not retryable, for 3 s | The node lacked the subtrees' roots, and fell back to the local error. It now answers `history_unavailable`. With one subtree the frontier has the root, so a cluster test would need two, and a unit test covers the rule instead |
| The only directory store, with `archives = []`, disappears while the nodes run and returns later. A rename stood for the unmount | The nodes created a new store at that path without a warning, counted it and pruned. **65,536 entries were then in no visible store** | A write created every missing directory. A node now never creates a store's own directory. A store that is itself the mount point still looks like a new empty one, so the manual says to use a subdirectory |
| A recovery discards more than one subtree boundary on a node that had published them (on a memory disk with a directory store) | The replaced subtree was not published, and not counted as unpublished, until the log regained its old length or the scrubber found it. Pruning still verified its copies | The record of the published subtrees was checked only by its last root. It now has its generation |

For the generation, the first idea was to keep the cursor's own number whenever the page's is unproven. The next request would then get `history_replaced`, and the caller would
reverse valid deposits. So the clients refuse the page, which costs the seconds until the recovered chain's first trusted handoff. They check only the newest recovery's `log_size`: after
two recoveries between two pages, a node can still hide the first one. Asking all nodes for a missing preimage at every first call made a TypeScript catch-up send three requests instead
of one, so only `fetchEntries` does that.

## Limits that remain

- A recovery of a chain with stores and no archive needs `--accept-loss`, also with four intact disks, because no report holds the pruned entries. It begins no generation, and the entries were
  served afterwards. Evidence without a request to the stores would be the nodes' catalogs, but a replaced disk has none. The message and the runbook now name the stores.
- After a lost bucket is created again, no status field shows when it is full again. `unpublished_entry_count` covers only the node's own entries. This is from reading the code.
- A node can omit an account's deposit, as documented, and the Rust client then keeps preferring that node. Only reconciliation shows it.

## What held

| Procedure and fault | Result |
| --- | --- |
| 140,000 rows, with the command and another node killed three times | 140,000 entries |
| The same journal cut to its first line, after every node has pruned 131,072 entries | The same results from the stores, and no payment |
| Two of four nodes paused during 100,000 rows | Exit code 6 after 98 s, with 9,000 `paid` and 91,000 `unknown`. The repeated command brought the total to 100,000. No test has this, since it takes 90 s |
| The funds are spent between the check and the submission | One `rejected` row, which neither the journal nor a copy pays again. This is now a test |
| Files with a byte order mark, `sep=;`, empty columns, CR alone, tabs, and the references `=SUM(A1;"x")`, `@cmd` and `-1+1` | Paid, with unchanged references |
| UTF-16, Latin-1, `1E+15`, `"1,000"`, `5,00`, a line break in a field, only a header | Exit code 3, with the cause |
| A replaced disk while one bucket is lost | The account's whole history, and look-ups by id. The new bucket was filled in 2 s |
| `history/store-catalog-*` copied into an empty data directory | The node started, and served the account's whole history |
| An archive from an empty disk, while the other server is paused and every peer has pruned | Restored from the refilled bucket. `verify-entries --deposits` listed every deposit |
| A recovery from backups that loses 130,000 published and pruned entries | `pay` paid the lost rows once. The stores had both histories, and the nodes served only the new one. The old cursor got exit code 9 |
| `wait --disk-removable` after both buckets have lost a subtree that only the leaver holds | It returned after 10 s, when both had it again |
| A restart with this release on directories of the previous layout, with 25,000 entries | The account's history was unchanged |

The division into shards needs more than 2,048 segments, which is over 30 GB, so it was only read, with the catalogs and the time limit of `recover report`. That found no bug.
Directory stores on separate disks were not run, because the machine has one file system.
