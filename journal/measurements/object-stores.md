# Publishing to, reading from and restoring from an object store

## Method

`cargo run --release -p handoff-store --example store_scale -- DIRECTORY 64`. The log has the positions of five years at 4,000 transfers/s, 631 billion entries. Only its last 64 subtrees, 4.2 million entries, are real, and the rest are a frontier of
arbitrary hashes. So the roots, the catalog and the names have their real offsets, but only one merged index exists. Accounts are uniform among 200 million, and transfers have no reference.

The machine had 32 cores and a load average of 87 to 165 from other work, so wall times are noisy. Its disk wrote 310 MB/s with `dd`, which is 1.4 million entries/s. The store's files were in the page cache, and each query had an empty cache in the node.

## Results

| | Directory, three runs | MinIO over TLS on loopback, one run |
| --- | --- | --- |
| Publishing and one merge, entries/s | 409,000, 580,000, 619,000 | 519,000 |
| Its CPU time for each entry, µs | 2.4, 2.2, 2.2 | 2.3 |
| Opening the storage and reading a pruned entry, ms | 73, 79, 99 | 18 |
| Receipt, median ms; 49 kB read | 0.9, 0.5, 0.7 | 3.5 |
| Look-up by id, median ms; 241 kB read | 10, 6, 10 | 11 |
| An account's first page, median ms; 89 kB read | 1.6, 0.5, 1.8 | 13 |
| Restore with 8 threads, million entries/s | 1.32, 1.13, 1.03 | 2.08 |
| Its CPU time for each entry, µs | 1.7, 2.0, 1.7 | 3.0 |
| Peak memory of the whole run, MB | 548, 544, 619 | |

An entry takes 190.6 bytes in its subtree's object, 30 in the two indexes, and 20 in the first merged index. The year's table in the manual assumes 20 more for the second level, and 7.5 for the third, which has at most 200 million accounts for each child. A merge downloads its children, and its own result if another node has published that.

## The restore

The target is 2 million entries/s. The three runs on the shared disk missed it, at about that disk's rate. With 32 subtrees and all files in memory, 8 threads restored 2.26, 3.32 and 2.03 million/s, and one thread 0.72 million/s.
One run with 16 threads on the disk reached 2.17 million/s, but the load had also fallen, so the default stays at 8. The CPU time includes the publisher, which meanwhile builds the indexes of the restored subtrees for the catalog.

## Not measured

A real provider's latency, a merge above the first level at its real size, and the effect on the commit latency. By calculation, publishing and verifying take about 0.015 cores for each store at 4,000 transfers/s.
