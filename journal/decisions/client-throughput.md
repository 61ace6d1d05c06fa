# The throughput of one client process

## Problem

No documented loop verified deposits at even 4,000 a second: Rust did 800, TypeScript 385 and the CLI 35. Each deposit cost a request to every provider, and in the CLI
two processes. TypeScript signed 504 transfers a second and submitted 611.

## Deposits

A page of up to 5,000 entries now has one multiproof. The question was how often to compare the providers.

| Option | Result |
| --- | --- |
| Every provider sends the page, as with receipts | Not built. It multiplies the bytes and the hashing, and a long poll waits for the slowest provider |
| One sends the page, and each call compares all checkpoints | Built first in TypeScript. On a running chain each page then costs at least one pairing check, at 50 to 60 ms. A paused provider would cost the Rust client 5 s for each page |
| **Compare only when a page goes beyond the compared log** | Chosen. An entry below the trusted size, in a log that is consistent with the trusted one, is in the trusted log |

TypeScript does not even verify the signature of such a page's checkpoint, since the consistency proof authenticates the entries. An unsigned checkpoint proves no conflict, so
any failure on that path repeats the full verification. Rust verifies it, which keeps one path.

The CLI prints all pages up to the log's end in one process, since a start, the state file and a comparison for each page would dominate.

## TypeScript

| Change | Gain by itself, in CPU time on a busy machine |
| --- | --- |
| Web Crypto signs on its thread pool, with a key that is imported once. `signTransfer` derives the public key three times in JavaScript | 2,000 µs for a transfer became 107 |
| Flat hex strings, one buffer for the inputs of hashes, 32-bit steps instead of a `BigInt` for each byte, and 64 nonces for each call of the random generator | Signing 107 to 75 µs. Decoding an entry 27 to 16 µs. A node of the tree 2.9 to 1.4 µs. These were measured together, under the profiler |
| No signature for the pages of a backlog | 5.9 and 6.0 s for 100,000 deposits became 4.6 and 4.8 |
| `submitBatch` with eight batches in flight | 611 transfers a second became 23,000 to 42,000, in wall time |

`node:crypto` would save the dispatch to the thread pool, which is the largest item of the signing profile, but browsers lack it. A program can pass it as its own `Signer`.

## Results

`scripts/benchmark-clients.sh` runs four validators beside the client. Each deposit lies among three other entries. These five runs were on 32 cores at a load average of 70 to 180, so
the wall times are upper bounds, and no run on an idle machine exists yet. The first had an idle chain, and the first two precede the last change to TypeScript's deposits.

| 100,000 items | Wall time, s | The client's CPU time, s | Target, s |
| --- | --- | --- | --- |
| Deposits in Rust | 1.26, 1.77, 2.18, 2.63, 2.39 | 0.23 to 0.33 | 1: missed |
| Deposits in the CLI | 0.79, 1.10, 1.95, 1.71, 1.57 | 0.22 to 0.29 | 2 |
| Deposits in TypeScript | 4.9, 8.2, 6.6, 9.7, 6.7 | 3.8 to 5.9 | 5: met once |
| `handoff pay` with an encrypted key | 4.5, 7.2, 6.0, 11.4, 9.8 | 3.7 to 4.6 | 15 |
| Signed in TypeScript | 5.4, 9.3, 6.4, 8.2, 15.0 | | 6.7: met twice |
| Submitted in TypeScript | 2.5, 2.4, 3.2, 4.3, 3.0 | | 10 |

The Rust loop and the CLI run the same code, and the Rust loop ran first, just after the deposits were written. Both wait for the node, which took 30 to 69 ms for a page of 1.4 MB, while the
client needs 12. Requesting the next page during the verification would hide only those 12 ms, and was not built.
