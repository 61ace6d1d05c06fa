# One multiproof for each page

## Problem

A verified deposit cost one request, one inclusion proof and 3 KB of JSON. Rust verified 800 a second, TypeScript 385 and the CLI 35, while the chain carried 4,000.

## Decision

`/v1/receipts` and `/v1/accounts/{id}/receipts` return up to 5,000 leaves, one Merkle multiproof and one signed checkpoint.

| Question | Choice | Alternative, and why not |
| --- | --- | --- |
| Route | New routes | `proof=true` on the existing ones would give an operation two response types. A proved page also ends at a checkpoint, and a plain page does not |
| Entries | Only the hashed bytes, in hex | Readable copies more than double the size, and a client would have to compare them with the bytes |
| Order of the hashes | Depth first, from left to right | It is the recursion of RFC 6962, so a verifier has ten lines. The node reads each group of 64 entries once. An order by level needs a queue on both sides |
| An empty page | It has a checkpoint, and its proof is the root | An optional checkpoint would give each client a second path, and no bound on `next_position` |
| Storage | Unchanged | The history stores only the nodes above 64 entries. Storing the others would add 64 bytes to each entry on every node |

## What a page proves

Each leaf contains its position, so a page of the log proves that it is complete. A page of an account proves only inclusion, since nothing that the chain signs
lists an account's entries. A hash chain for each account in the state would prove completeness, at 32 bytes for each account and two hashes for each transfer on every
node. It was not built: a proved balance exposes an omission unless two of them cancel out, and the log's stream is complete. A verifier does refuse a
`next_position` beyond the signed log, so a node cannot move a cursor past entries that do not exist yet.

## The node's cost

One validator with 180,000 entries, a release build, and a machine at a load average above 150. The time is the CPU time of the HTTP threads, the median of 15 requests with `limit=5000`.

| Request | Entries | Hashes | Bytes for each entry | µs for each entry |
| --- | --- | --- | --- | --- |
| One receipt, on a new connection | 1 | 18 | 3,046 | 644 |
| The log | 5,000 | 11 | 383 | 1.1 |
| An account with one entry in 3 | 5,000 | 6,683 | 472 | 3.9 |
| One in 82 | 1,092 | 6,022 | 753 | 41 |
| One in 1,053 | 157 | 1,443 | 1,004 | 60 |

A scattered entry costs the hashes of its whole group. That matters little, because an account with 100,000 deposits a second has a large part of the log. A limit on
the proof's length bounds the work of a scattered page.

That limit was 8,192 hashes in the table, and a longer page was halved. So a page with one entry in four was read in full and sent in half. The limit is now 16,384, a page is cut in
proportion, and up to four jobs compute its hashes at once. With one entry in seven, an entry took 6.3, 5.8 and 5.3 µs of CPU time before, and 5.5, 4.9 and 5.3 after. The wall times, 6 to 15 µs at a
load average of 100, show no difference, so the gain of the concurrent jobs is not measured. The profile is flat: SHA-256 has 17% of it, and JSON's escaping 8%.
