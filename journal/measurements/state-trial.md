# A trial of snapshots, catch-up and stores

A model that wrote none of this code combined the documented procedures with faults, on real processes of one busy machine. The chain had four validators, two observers, 600,000 accounts,
one directory store and `limits.snapshot_interval = 4000`. It received 376,000 transfers, some to new accounts and some above 2^64. After each case, the model compared up to 30 balances and
two results of `verify-balance` with sums that it had computed from the payment files. None differed.

| Case | Result |
| --- | --- |
| SIGKILL while a snapshot had its temporary name, four times | The node restarted without a warning |
| An altered last increment, a missing or empty earlier one, an altered or missing base | The node warned, and replayed its journal from an earlier file or from genesis |
| An altered last byte of an earlier increment | The node loaded the newest snapshot without a warning. That byte is in the end frame, which holds no state |
| SIGKILL of the receiver during a catch-up by differences, and just after it | It repeated the download of 13.5 MB |
| SIGKILL of one serving peer, and of all four | The download finished. After the peers' restart, it requested only the remaining 54 of 169 chunks |
| A joiner without the opening balances, also killed during its download | It started from a peer's snapshot |
| The same with the store, and with 40% of its chunk objects missing or truncated | It read 139 and 64 chunks from the store |
| A missing base, a journal with the first block, and no `balances.csv` | The node refused to start until the file was back, as documented |
| `recover report` with a pruned subtree that was intact, altered, truncated or missing in the store | Only the first plan was lossless, and the others named the positions |
| The same with the store's directory missing | **The report printed no error**, because the listing was empty. The plan did name the loss. A listing now checks the directory |

The model did not try S3, a power loss, a store's snapshot of a second day, `recover apply`, or a damaged snapshot behind a pruned journal.

## The stall after a large genesis

All nodes write a base at height 1. Nothing limited its queued writeback, so on a shared disk the votes' syncs probably waited behind it: the stall needed a disk, and more syncs of the base removed it.
These runs had five validators, 5 or 8 million accounts and 12,000 transfers/s. The first term times out in every run, when the nodes resume.

| Program | File system | Runs in which the second term timed out too |
| --- | --- | --- |
| `58baac8`, before increments | ext4 | 0 of 4 |
| With increments | ext4 | 10 of 10 |
| With increments | tmpfs | 0 of 1 |
| From `a1e337c` on, with a sync after each 8 MiB | ext4 | 0 of 4 |

`58baac8` had the same unlimited writeback, but began its write 0.5 to 1.5 s after the first block instead of at once. The model did not establish that this is why it had no timeout.
In the last four pairs of runs, a base of 240 MB took 0.6 to 1.3 s with the syncs, and 0.5 to 1.0 s without.
