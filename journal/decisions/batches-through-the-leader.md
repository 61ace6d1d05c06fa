# Batches through the leader

## Problem

Offered 100,000 transfers/s, 150 two-core validators of 0.5.0 committed half. The plan was that an origin compresses a batch once, the leader forwards
those bytes unchanged, and lanes, credits and resends hold batches. I measured first, and built something smaller.

## What the leader spent

[The first run](../measurements/peaks-on-separate-machines.md) already had the first three changes below. Its leader had no idle time, and its payload thread took 4.7 µs of each
transfer, against 0.2 on a follower. Compression and hashing were 0.6 of that. The rest was cache misses: a box and a table entry for each item, which
were cold when the block was filled, the allocator, and vectors that grew by copying. A payload of 9,000 transfers took 60 to 80 ms from its request to its proposal.

That time also fell out of the size limit, which covered only the time from the previous *proposal* to the next *request*. So blocks alternated between 9,000 and 3,000 transfers
while 30,000 waited. The limit also took three seconds to reach the offered rate, and the backlog of those seconds never drained.

## Forwarding the origins' bytes

These are sizes and times for each transfer with zstd at level 1, on synthetic transfers with the capacity scenario's distribution of accounts, or a uniform one.

| Transfers in a frame | Bytes, hot accounts | Bytes, uniform | Compression, ns | Decompression, ns |
| --- | --- | --- | --- | --- |
| 10 | 131 | 145 | 840 | 170 |
| 100, a request | 111 | 140 | 460 | 100 |
| 2,500, a block | 100 | 139 | 450 | 70 |

Forwarding frames would save the leader 0.45 µs. But a block would be 11 bytes larger for each transfer, or 31 with single submissions, and every node receives one and a half
times that with the parity. At the test hosts' 10 ns for a byte, each follower pays 0.17 to 0.47 µs, each relay twice that, and the leader gets the same back on its link. Frames also need the
present path beside them, for invalid items and small batches. So the leader still compresses its block, and only the gateways' messages became compressed.

## Changes

| Change | Effect |
| --- | --- |
| A payload keeps its hash, size and digests | A follower hashed each transfer's body three times, and now once. The leader encodes a payload once instead of twice |
| Each uncommitted block has its own table of ids | On four local validators, inserting and removing ids in one large table had cost each node 0.3 µs |
| The verifier's cache maps a digest to its signature | It needs no hash of its own, which had cost 0.26 µs on average in the same profile |
| A gateway compresses its batch | By the table above, the leader receives 111 bytes instead of 165, and spends 0.1 µs |
| Lanes hold the items themselves, and duplicates are dropped when a block is filled | No allocation and no table for each item |
| A limit covers the time since the previous limit, and follows the rate of a third of a second | In its unit test, a burst reaches 100,000/s within a second |

The first four figures are shares of a profile or calculations, and no run isolates one change.

## Not built

- **Credits and resends by batch.** An origin among 150 has a 150th of the transfers, and its payload thread took 0.2 µs for each transfer of the chain.
- **Checks on the verifier's threads.** On two cores, only the sum counts.
- **Dropping a second copy at once.** A Byzantine gateway could then bury an item in its own lane, and have the honest copies dropped.
