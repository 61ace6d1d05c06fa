# Submissions ahead of reads

## Problem

One thread served all HTTP in the order of arrival. A submission passes through that thread's queue five times, so a flood of balance reads raised the commit p99 from 40 ms to between
430 and 980. Reads and batches also shared three blocking threads and one limit on requests, and the payload actor copied the state once for each waiting read.
The remedy must cost nothing where 150 nodes share 32 cores.

## Options

| Option | Result |
| --- | --- |
| A multi-threaded runtime for everything | Not built. It has no priorities, and each task wakes an idle thread. The load driver shows that price: 142 to 160 µs for a request on eight threads, and 86 to 98 on one |
| 429 for reads above a rate | Not built. Most of a small read's cost is HTTP itself, so a refusal saves little, and the client repeats it at once |
| Handlers of reads on other threads | Not enough by itself, for the same reason |
| Time slices for reads on the one thread | Not built. The thread would still take a core from consensus, and reads could not use idle cores |
| A second port for reads | Not built. It changes every client, and a flood would use the first port |
| **Whole connections move between executors** | Chosen. A light load runs on one thread as before, and the kernel's priorities do the rest |

A connection's future is moved to another runtime, and its socket is registered there. Two pools start at their first use. One has a low priority, and takes frequent readers while reads
exceed a tenth of a core. The other takes the submissions once they need 80% of the main thread. That threshold was first a rate of 32,000 a second, which was wrong: at the 37 µs measured below, a
thread saturates before it reaches that rate. The thread now measures its cost.

A thread inherits its creator's niceness and cannot lower it. So a thread of the read pool never starts a thread for other work, and a connection returns through the main thread.

A thread of low priority may be preempted with a lock. The memory budget and the replica's status therefore need none now, and the reads of a flood share one barrier request every 2 ms.
Three remain: a look-up briefly takes the table of pending ids, a proof or an epoch briefly takes the newest checkpoint or snapshot, and a disk read takes the history's lock, for which the archive waits.

## Measurements

All are from release builds on a machine with 32 cores and a load average of 50 to 160, where the nodes had a lower priority than the other work. **CPU times are inflated, and no latency
here shows whether a target is met.** `scripts/benchmark-http.sh` repeats the runs with four validators.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| The executors and shares | Commit p99 in ms at 4,000 transfers and 26,000 answered reads a second, in the one pair with little noise | 169 | 58 |
| | Three later pairs, in which runs without reads had 46 to 563 | 102, 562, 1,655 | 1,296, 1,961, 2,474 |
| No wake-up at admission, one post for each batch of signatures, which waits up to 1 ms at a high rate, and no copy of the status | µs of the HTTP threads for a single submission at 40,000/s, one run | 59.9 | 48.4 |
| A single submission skips the router, and has one future | The same | 48.4 | 37.5 |
| Both | The same at 4,000/s, three pairs | 151, 104, 122 | 126, 104, 107 |
| One encoding for all subscribers | ns for each delivered entry, with 100 subscribers at 2,000 entries/s | 4,493, 5,233, 3,611 | 1,634, 1,466, 1,392 |

The three later pairs are worse after the change. Other processes took most of the nodes' cores then, which is when a preempted holder of a lock delays the replica most. The status
still had its lock in those runs. That this was the cause is a guess.

Afterwards, two clusters ran at the same time, so that they shared the noise. Each cell is a p99 in ms, and 60,000 reads a second were offered.

| Pair | First | Second |
| --- | --- | --- |
| No reads; a flood | 36; 39, with 48,000 answered a second | 908; 805 |
| A flood before these changes; after them | 1,086; 545 | 108; 57 |

**110,000 single requests a second were not reached.** Offered that rate, four validators committed 71,699, 76,360 and 25,069 a second, and 35,666 in one run before the changes. The driver
sent late in each run, by 0.4 to 5.7 s at the p99, and the CPU time of the same work varied fourfold. Offered 80,000, they committed 76,856 at a p99 of 550 ms. One run with 300,000 a second
in batches committed 56,243, with the driver 5.7 s late. Whether the pool for submissions gains anything by itself was not measured.

A quarter of the main thread's remaining time is in glibc's allocator, and the rest of its profile is flat.

The heartbeat interval of 100 ms on a crowded machine is the change of [the second attempt](one-protocol.md#the-second-attempt), which measured 2.4 cores before it and 1.5 after.

## Overload

A queue of blocking jobs refused a request only after it had waited 1 s. It now estimates the wait from its length and its mean job, and refuses at once. A batch that has no room is refused
before its body is read. `retry_after_ms` is a quarter of the backlog's age, which by Little's law is the time in which it drains. The pending count over the recent commit rate was not
built. It would answer 5 s to a burst after an idle period, when the rate is still low.

With one contended core for each node and 200,000 transfers/s in batches, the median refusal took 806, 468 and 1,511 ms before, and 132, 352 and 905 after. The largest node had 206 to 232 MiB before and 200 to 253 after.
A batch that is admitted in part is still answered at its commit.

## No binary batch body

At 100,000 transfers/s in batches of 1,000, parsing JSON took about 3% of a node's CPU time with four validators. Each node parses only its own clients' batches, so the share falls
with the number of validators. A second format is not worth that.

## The load driver

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Related nonces, and keys derived before the load | µs for a single transfer at 4,000/s with 8 validators, including the SDK's changes of the same period | 194, 225, 188 | 148, 160, 142 |
| A client and a thread for each 12,000 requests/s | µs at 40,000/s offered, in runs at different times | 185 to 241 | 58 to 113 |

Signing beforehand was not built, because an expiry depends on the time of arrival and bursts depend on events. Instead, the nonces form an arithmetic progression, so a signature costs one point addition and one hash.
That reveals the key, which the seed does anyway. A transfer in a batch cost the driver 10 µs, of which about a third was still the derivation of keys.

One thread for a load of 4,000/s would save another 55 µs for each transfer, or 0.2 cores. It was not adopted, since the responses of one block would queue on that thread and count as latency.
