# HTTP reads

## "Not found" is a claim about the present

A node's history trails its execution, which may trail the chain, and it may have gaps. So a look-up that finds nothing takes a read
barrier, waits until the history has reached the barrier's log size, and looks again. A gap that could hold the answer is
`history_unavailable`. Facts that are found skip all of this.

Lists were the hard case. A barrier for every short page would stop an isolated node from serving its past handoffs, and would add a
commit's latency to each poll of a stream. So only an *empty* page is a claim about the present.

Streams are long polls, not server-sent events. The cursor is then the only state: a stream resumes on any node, a slow reader needs
no buffer, and errors keep their usual form. The cost is one request for each page. Server-sent events were not built.

The independent promise check found two answers that still came from old local state:

- A node just resumed from SIGSTOP refused a valid transaction as `expiry_too_far`, by its old head. That refusal now needs a barrier.
- The headers came from a status that the replica published after it had released the barrier, so `expired` could arrive with an
  earlier `handoff-timestamp-ms`. The replica now publishes its status first.

## Timings

`crates/client/examples/endpoint_benchmark.rs`, median of sequential requests over loopback, on a shared 32-core machine at a load
average of 95 to 180. The small node is in a devnet under load: 16 validators, 265,000 entries, before the change below. The large one
is `crates/devnet/examples/large_node.rs`: 1,000 validators, 5 million entries, after it, with the page cache warm. One of its
validators has nearly all stake, so its transcript and weights are small and say nothing about 1,000 dealers.

| Route | Small, ms | Large, ms | Large, bytes |
| --- | --- | --- | --- |
| `/health/ready`, `/v1/checkpoint`, `/openapi.json` | 0.04 | 0.04 | up to 41,273 |
| `/v1/status` | 0.04 | 0.05 | 1,549 |
| `/v1/latency`, `/metrics` | 0.07, 0.10 | 0.08, 0.11 | 9,691, 8,826 |
| `/v1/log/{position}` | 0.11 | 0.09 | 592 |
| `/v1/transactions/{id}` | 0.22 | 0.10 | 142 |
| `/v1/receipts/{position}` | 0.74 | 0.38 | 3,387 |
| `/v1/handoffs` (59 and 37 handoffs) | 0.53 | 0.15 | 44,309 |
| `/v1/epochs/1/weights`, `/transcript` | 0.39, 0.32 | 0.13, 0.07 | 2,150, 1,098 |
| `/v1/epochs/1` | 0.48 | 2.20 | 537,828 |
| `/v1/genesis` | 0.22 | 7.92 | 994,485 |
| `/v1/log`, 1,000 entries | 5.01 | 8.98 | 593,473 |
| Behind the barrier: account, unknown id | 60, 60 | 89, 102 | 225 |
| Behind the barrier: `/v1/epoch`, `/v1/validators/next` | 60, 60 | 86, 110 | 537,803 |

Look-ups do not grow with the log. A barrier costs one commit, and 64 concurrent reads on the small node completed 880 to 1,030 a
second, since they share it. A single submission costs the HTTP thread about 44 µs, signature included, at 8,000/s. Batches filled
the large log at 24,500 entries/s.

The slowest routes without a barrier are the large bodies. `perf` on log pages showed 14% in building hex strings one character at a
time and 13% in JSON escaping. Encoding into a stack buffer with `const-hex` removes the first. Three alternating runs on the large
node, the fastest of 80 requests in each, because the machine's load dominates the median:

| Route | Before, ms | After, ms |
| --- | --- | --- |
| `/v1/log`, 1,000 entries | 2.30, 3.98, 2.15 | 1.70, 1.62, 1.45 |
| `/v1/genesis` | 2.69, 4.45, 2.36 | 1.20, 1.55, 1.01 |
| `/v1/epochs/1` | 1.50, 2.79, 1.32 | 0.86, 1.83, 0.67 |

A cache of encoded epochs was not built: encoding is about 1% of the barrier that precedes it.

## The page's test

Chromium's `--screenshot` with `--virtual-time-budget` hung in three of four runs against the polling page, and `--dump-dom` in none.
The test reads the DOM, under a timeout.
