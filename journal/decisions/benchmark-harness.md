# The benchmark harness

The harness shares a machine with the nodes that it measures. It must offer load on schedule, inject
faults that the product has no code for, and check 29 million entries. Every figure below is from a
32-core machine that other builds and runs were using, so each is an upper bound on cost.

## Offering load

| Load | Harness cores | Send delay p99 |
| --- | --- | --- |
| 4,000/s, 16 validators, machine saturated by other work | 0.79 | 26 ms |
| 20,000/s, one request each, 8 validators, machine nearly idle | 3.1 to 3.3 | 1.3, 1.7 and 284 ms |
| 20,000/s, 20 per request, 8 validators | 1.3 | 10 ms |

A profile at one request per transfer shows the kernel at 24%, the C library (mostly the allocator) at 19%
and signing at about 20%. Signing in advance would save only that fifth and would need expiry times in
advance, so transfers are signed on arrival.

**A starved harness looks like a slow chain.** The first 150-process run, at a load average of 190, showed
a p99 of 40 s with no commit gap above 325 ms. No request had hit the server's 10 s commit timeout, so the
time had passed inside the harness, which had received 0.8 cores. The report now has `send_delay`.

**The arrival generator has its own thread.** As a Tokio task it shares a worker with the requests that it
spawns, so a busy harness slows its own arrivals and the load is no longer open-loop. Alternating runs at
20,000/s with 8 validators:

| | Task | Thread |
| --- | --- | --- |
| Nearly idle: send delay p99, ms | 4.4, 197, 3.0 | 1.3, 284, 1.7 |
| 16 busy loops on its 16 cores: send delay p99, s | 14.2, 13.6, 4.5 | 3.6, 2.0, 9.2 |
| The same runs: committed/s | 6,852, 6,954, 11,986 | 3,156, 6,866, 6,084 |

The guess that the thread would raise throughput on a saturated machine was wrong. It lowers it: more of the
load reaches the SDK and the nodes, where the task had held it back. The thread stays, because a benchmark
should show that and not hide it. The task is in commit "Pick port blocks at random, and rename a leaver's
disk before deleting it" (1cf2ebb). Where the throughput is lost was not profiled.

**The backlog has limits.** A starved driver at 50,000/s in batches of 100 grew to 6.2 GB and kept signing
transfers that had expired. The limit had counted requests. It now counts transfers, and an arrival that is
30 s late is recorded as unacknowledged without being sent.

**A server bug that load found.** Runs without faults had connection failures (85 of 76,000 transfers at
4,000/s, 602 of 376,000 at 20,000/s). The SDK cancels a request when its hedge wins, and the HTTP/2 server
closed a connection after 20 such resets. With the limit raised, six runs at 20,000/s had none.

## Several drivers

The machines' clocks need not agree with each other for the check. An upload measures their offset to within half a round
trip, plus 200 ppm for drift. The real-time order between drivers is checked with that margin, and within each without one.

| Cost, on a 32-core machine with four validators beside the drivers | Measured |
| --- | --- |
| A transfer in a batch of 100 | 35 to 43 µs of CPU time, about three quarters of it signing |
| A transfer in a request of its own | 156 µs |
| Checking 4.2 million entries | 7.8 s, and 690 MiB in driver 0 |

## Injecting faults

A TCP proxy between peers cannot tell DKG messages from votes inside TLS, and cannot forge either. So the
node has two extension points, a wrapper around each actor and a wall clock offset, and `handoff-bench node`
supplies them. The wrapper sees the actor's messages and has its keyring. A partition drops messages and
leaves connections open, which is harder to detect than a reset. `kill` tests resets. No proxy was built.

Each fault counts its effects, and a count of zero fails the run.

One scenario was wrong, not the system. The first small partition scenario cut off two of seven validators
while one left. The nodes' status showed 4.0e12 stake ready and one unit more required: exactly a third of
the incoming set was absent, and the old set rightly kept committing. That scenario now has ten validators,
and `absent_joiners` tests the wait itself.

## Checking

A general linearizability search is unnecessary, because every answer names its position in one log. Each
acknowledgement, receipt, balance and signed root is a claim about a position, so the checker sorts the
claims and merges them with the log as it streams past. Real-time order reduces to two step functions: the
highest epoch and log size that any client had seen by each time. The checker has its own model of balances
and sets, since reusing the ledger would repeat its bugs.

On a synthetic history of 29 million transfers among 10 million accounts, in the dev profile, the check took
90 CPU-seconds, generation of the entries included, and 4.1 GiB, of which 2.4 GiB is the 88-byte record of
each submission. That excludes fetching the log. Fetching and checking a real log of 365,000 entries took 1.8 s.

## Seeds on a devnet

A node that returns after a complete turnover knows no validator. Rewriting every configuration each epoch
would not reach a paused process, and a permanent seed node would be a process that is no validator. So every
configuration lists twelve addresses, and a joiner takes a vacant one whenever fewer than three belong to
validators that are staying. The `turnover` scenario tests it.
