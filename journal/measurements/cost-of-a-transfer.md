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

## The replica's thread

A follower that receives a parity shard among its first decodes the block. The library then evaluates the erasure locator at all 65,536 field elements, which was 0.9% of the profile, although
a block has at most 12 shards. The locator is now evaluated at those alone, and a test decodes every subset of every layout. The shards are unchanged. In the same build, the mailboxes stopped
reading each log entry of an executed block to estimate its size, which was 0.3% of the profile on this thread and 0.3% on others.

| Hot, three more rounds | Before any change | With the three above | With these two |
| --- | --- | --- | --- |
| Replica | 1,398, 1,374, 1,406 | 1,442, 1,402, 1,396 | 1,174, 1,178, 1,216 |
| Indexer, as a control | 154, 151, 156 | 160, 158, 153 | 151, 140, 140 |
| **The node** | 10,500, 10,100, 10,500 | 9,700, 9,300, 9,500 | **8,900, 8,600, 9,000** |

The last build also has other commits, and threads that neither change touches gained 3 to 8%. So only about half of the node's last step is due to these two.

**No higher peak is shown.** In one pair of `batches.toml`, at load averages of 196 and 287, the old program committed 179,701/s at 9.9 µs, and the new one 180,534/s at 8.9.

## Single requests

At 30,000/s, a request takes 62 to 70 µs of an HTTP thread, before and after these changes. Of that, 22% are signatures in batches of a few, 21% HTTP/2 and its headers, 18% the kernel, 10% tokio
and 9% the allocator. No function outside the signatures has over 2.5%. The harness takes 76 to 90 µs, more than the node, and under this load it offered only 40,000/s on 16 cores.

The harness woke a worker for each request. It now hands over those of a timer tick together, which took its generator's thread from 3,671 and 4,247 ns for a request to 2,817 and 3,206.
Whether that thread was the limit on an idle machine, where a wake-up costs more, is not measured.

## What did not help

| Attempt | Measure | Without | With |
| --- | --- | --- | --- |
| Huge pages for the heap (`glibc.malloc.hugetlb=1`) | The node, hot | 10,500, 10,300 | 10,500, 10,300 |
| mimalloc 2.0 | The node at 30,000 single requests/s | 31,600, 32,300 | 33,800, 32,400 |
| glibc without fast bins | The same | | 32,000, 31,200 |
| That, and 1,000 chunks in each thread's cache | The same | | 32,700, 32,900, and 80 MiB more |
| glibc with fixed thresholds of 1 MiB for `mmap` and 2 MiB for trimming | MiB, and the node's ns, at 150,000 of 450,000 offered transfers/s. One run | 241; 10,500 | 212; 11,700 |
| The same with 4 MiB for both | The same | | 236; 10,900 |
| `vpmullq` in place, against a false dependency on Intel's cores | µs for a signature in batches of 1,024 | 2.4, 2.6, 3.1 | 2.3, 2.9, 3.6 |
| A shift and three additions instead of `vpmullq` | The same | | 2.3, 2.9, 3.4 |

Three arenas gave 226 MiB at no cost in CPU time. They are still not the default, since a thread of low priority could be preempted with an arena's lock.

## Not built

- **Keeping the short interval after a small block among full ones.** It might steady the block sizes at the peak. The peak rate of equal runs varied from 150,000 to 175,000/s, which hides any gain.
- **A leader that collects a whole job before it verifies.** A signature costs about 4.5 µs in a batch of 100 and 2.6 in one of 1,024. A leader that lacks CPU time already has large batches, and four
  validators send them anyway, so only a run on separate machines could show a gain.
- **Hashing a payload's received bytes.** It would save a follower 0.6%, but safety would then depend on every accepted encoding being canonical.
