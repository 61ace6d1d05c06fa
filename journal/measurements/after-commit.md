# The cost of a transfer after its commit

## Problem

At 100,000 transfers/s, a validator with two cores has 20 µs for each transfer, and 250 MiB. With the SDK's expiry of 60 s, the replay window
then holds 6 million ids. At 67 bytes each, that alone is 400 MB, and a snapshot rewrote 240 MB of it every 3 to 5 s.

All figures are from a 32-core Zen 5 virtual machine with a load average of 50 to 130, where a run got about 5 cores. CPU times are
inflated by that, latencies mean little, and **no run committed 100,000 transfers/s**. Networks had 4 validators, 100,000 accounts, batches
of 100, and Zipf exponents of 1.3 and 1.1.

## Roofline

| Work for each transfer | Floor, µs |
| --- | --- |
| Execution: 9 SHA-256 blocks, at the 47 ns that the profile showed | 0.42 |
| Execution: about two cache misses that prefetching does not overlap | 0.2 |
| History, state root and account index: 2, 1 and 2 more blocks | 0.24 |
| 430 bytes into new pages of the page cache | 0.2 |
| Sum | 1.1 |

The released formats fix the hashes. The last run, which committed 59,000 of 100,000 offered transfers a second, measured these in µs for each
committed transfer and node:

| Replica | Account index | History | State roots | Snapshots | Journal | Spilling | Verifier | Network | HTTP |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3.9 | 0.63 | 0.38 | 0.19 | 0.19 | 0.18 | 0.04 | 1.1 | 0.27 | 2.0 |

Execution is about 1.5 of the replica's 3.9, so the work after a commit takes 3.1 µs, three times its floor. The rest of the replica is mostly
the mempool. Each node takes a quarter of the submissions here, and would take 1/150 in a large set.

## Changes

| Change | Alone |
| --- | --- |
| The replay window's full subtrees go to unnamed files, once 16 MiB have gathered | 40 bytes less for each id, for 0.04 µs |
| A bucket's index is compacted 2 s after it fills | From 10 to 20 bytes for each id to under 5, by calculation |
| Four ids beyond 2 million delay a snapshot by one transfer | By calculation, 175 instead of 640 bytes of snapshot for each transfer at 6 million ids, and up to a million more transfers to replay at a restart |
| Replay checks run over 128 transfers at once, with one fingerprint each | `ledger_benchmark 100000 100000 35`: from 1.73, 1.97, 1.81 µs to 1.53, 1.80, 1.84 |
| Balances change in a cache that a block writes back once | From those to 2.09, 1.39, 1.42 |
| One waiter for a batch, not a task, a timer and a channel for each transaction | The HTTP thread, from 10.1 to 7.4 µs for each submitted transfer at 30,000/s, with the harness's reads |
| A refusal pauses the intake of batches for 60 µs | HTTP under overload, from 13 µs for each committed transfer and node to 2 to 3.4. The first run had retries and the others none, so this overstates it |

The ledger benchmark's variants ran side by side, and its noise is as large as either gain.

A spilled id is read only when the index names it, which is nearly always a true repetition. Keeping a shorter hash in memory instead
would need 16 bytes to be safe, and snapshots need the whole id anyway. Each page has a checksum, because a wrong answer would fork the node.

## Memory

The largest node took 345 MiB after 1.9 million transfers under overload before these changes. It took 243 and 260 MiB after 3.7 and 3.9
million in two runs afterwards, so **250 MiB is narrowly missed**. A heap profile showed 196 MB in use at a resident size of 344 MiB: much of the rest
is free memory in glibc's arenas. In one run, with two nodes of each kind:

| | Peak MiB | CPU seconds |
| --- | --- | --- |
| Default | 210, 243 | 41, 42 |
| `MALLOC_MMAP_THRESHOLD_=1048576 MALLOC_TRIM_THRESHOLD_=2097152` | 199, 189 | 45, 43 |

CPU is the scarcer resource, so the default stays. A start or a catch-up still holds the whole window until the first spill.

## The driver

One driver offered 100,000 transfers/s on 2.4 to 2.7 cores, or 24 to 27 µs each, and 200,000/s on 5 cores with a send delay of seconds. That was all
the CPU that it got, so its ceiling on an idle machine is unmeasured. By calculation, eight cores give 300,000/s, and its one serial thread takes 0.55 µs for a transfer.
It holds about 210 bytes for each transfer, and the final check takes 2.7 µs for each entry.

## Wrong guesses, and what is left

- I expected execution to be most of the replica's 5 µs. It was about 40%, and the first changes moved the thread's total by 2%.
- Not built: hashing ids and leaves on other cores (about 0.5 µs off the replica), reusing the mempool's ids (0.2 µs), and feeding the account
  index from memory (0.3 µs). None could be resolved on this machine. The replica thread therefore still limits a node to about 250,000 transfers/s.
