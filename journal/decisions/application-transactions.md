# An application transaction declares its work, and large ones have their own class

## Problem

An application's data had to pose as a transfer of 112 bytes, and execution returned nothing. Opaque data of 64 KiB makes a transaction 400 times as large as a transfer, whereas most limits counted transactions.

## Bounding execution

A block is ordered before its ancestors execute, so its limit must not depend on the state.

| Option | Verdict |
| --- | --- |
| Only the payload's bytes | A short transaction can be expensive |
| Metering during execution, and skipping the rest of a block | A skipped transaction has used its space and pays nothing, and origins would complain about the leader |
| Voters ask the application for a cost | The verifier and the mempool would need the application's type |
| **A signed `work` in the action** | Chosen. Voters sum it, and the chain refuses less than the application computes from the data |

Work has the unit of a block's bytes, so credits, lanes and the block's limit charge one number.

## The leader's queue

A lane's turn is about 850 bytes with 150 validators, and takes at least one item. With items of 64 KiB, 49 Byzantine lanes would fill 25 of the smallest blocks in each round. Honest origins would then miss
their quota, and replace an honest leader. Deficit round robin has the same delay when the deficits mature together. So items above 1 KiB have a class of their own, and a block with one still has 128 KiB for the others. The quota of
transfers is unchanged. The price is a slow resend: a block may hold only one large item, so one is owed only after 4*n* blocks.

## Limits that counted entries

| Where | With entries of 64 KiB | Now |
| --- | --- | --- |
| A page of receipts | 650 MB of JSON, which no client accepts | It ends at 4 MiB of entries |
| A subtree in a store | One large group could never be published. A subtree took up to 8 GiB of memory, and its offsets overflowed | Above 32 MiB it moves in parts of 8 MiB, and the offsets wrap. Smaller objects keep their bytes |
| A restore from peers | Eight parts of 4 GiB | Backfill takes a part above 32 MiB |
| The verification for an archive report | 8 GB for each second of its interval | It charges each 512 bytes |
| A stream message, a relayed batch, a verification job | 32 MiB, which a peer drops | Each KiB counts as an item |
| A node's pending transactions; the backlog of the storage | 1.3 GB; not counted | 32 MiB; counted |

Three estimates still assume transfers, and cost only time: whether a node that is behind fetches blocks or a snapshot, when backfill begins a new directory of segments, and the batch after which `recover report` checks its 5 s.

## The ledger's speed

A transaction still has 192 bytes in memory and an entry 272, which a test asserts. `Outcome` is no longer `Copy`.

`ledger_benchmark 100000 50000 10` ran alternately before and after each change, three times, on a host with a load of 150. The table has the CPU time of the whole run, in ms.

| Change | Before | After |
| --- | --- | --- |
| The staking module and the split of the trait | 1,707, 1,559, 1,468 | 1,427, 1,528, 1,532 |
| Application transactions, after other changes to the ledger | 1,056, 950, 982 | 1,031, 894, 953 |

Neither differs by more than the noise.
