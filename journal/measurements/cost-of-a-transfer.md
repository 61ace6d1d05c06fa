# A node's CPU time for each transfer

## Problem

[Whole batches](../decisions/whole-batches.md) left four validators at 207,000 to 235,000 transfers/s, and each node at 9.6 to 11.3 µs for a transfer. The targets are 400,000/s and 7 µs.
Signatures were a third of the profile and the payload thread a quarter. The leader's payload thread is the first to saturate.

## Method

`scripts/benchmark-http.sh` ran the old and the new program alternately, at a fixed rate so that both had blocks of the same size. The host has 32 virtual Intel Xeon cores with AVX-512 IFMA,
no performance counters, and had a load average of 160 to 260. The nodes had a higher priority than that load. Equal runs differed by 2%. The times are in ns for each transfer and node.

- *Hot* is `batches.toml` at 120,000/s: 100,000 accounts with a Zipf exponent of 1.
- *Uniform* has 2 million accounts and exponents of 0, so a sender almost never repeats. The harness then derives a key for each transfer, and reached only 76,000/s.

## Each change

The three changes are in one build, and mostly affect different threads.

| Change | Thread | Hot, before | Hot, after | Uniform, before | Uniform, after |
| --- | --- | --- | --- | --- | --- |
| A cache of the public keys' square roots | HTTP batches | 1,135, 1,152 | 1,055, 1,038 | 1,379, 1,430 | 1,439, 1,498 |
| That, and an origin's verifier remembers its clients' signatures | Verifier | 2,816, 2,900 | 2,288, 2,267 | 3,008, 3,265 | 2,754, 2,867 |
| Items in their order of arrival, and look-ups in passes | Payload | 2,425, 2,463 | 2,263, 2,214 | 3,006, 3,308 | 2,647, 2,759 |
| None, as a control | Executor | 1,213, 1,226 | 1,207, 1,189 | 2,028, 2,136 | 2,117, 2,251 |
| | **The node** | 11,500, 11,700 | **10,500, 10,300** | 15,400, 16,600 | **14,800, 15,800** |

- **Square roots.** Decompressing a key takes one, and checking a known root takes three multiplications. A cached value is only a hint, so a wrong one changes no result. With uniform senders the
  cache gains nothing, and its cost is within the control's change of 5%.
- **Own signatures.** A follower verified its clients' transfers at their submission, and again in their block. Among four validators that is a quarter of a block. Above 32 validators the look-ups
  would cost more than they save, so this **gains nothing at 150**. No result leaves the process.
- **The payload thread.** Its time is mostly cache misses. A stream's entries were separate allocations, and a lane was one ring that grew by copying. A lock or an atomic operation between two
  look-ups made each wait for the previous miss.

## What did not help

| Attempt | Measure | Without | With |
| --- | --- | --- | --- |
| Huge pages for the heap (`glibc.malloc.hugetlb=1`) | The node, hot | 10,500, 10,300 | 10,500, 10,300 |
| mimalloc 2.0 | The node at 30,000 single requests/s | 31,600, 32,300 | 33,800, 32,400 |
| glibc without fast bins | The same | | 32,000, 31,200 |
| That, and 1,000 chunks in each thread's cache | The same | | 32,700, 32,900, and 80 MiB more |
