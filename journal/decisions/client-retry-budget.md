# The SDKs' retry budget

## Problem

Offered twice their capacity, 150 validators received 7.6 requests for each transfer. Each refused transaction was retried with a backoff of its own, which
stops growing at 2 s. So the request rate was the backlog divided by 2 s, and the backlog grew for as long as the overload lasted.

## Options

Only the last two were built. The others were rejected by calculation.

| Option | Result |
| --- | --- |
| Fail a transaction once a token bucket of retries is empty, as gRPC does | A burst that the chain drains in seconds would fail, and each caller would then retry without a budget |
| Retries wait for tokens that acknowledgements earn | Once the load ends, each round trip earns fewer tokens than it spent, so the backlog never drains. With a refund for each acknowledged retry it does, but at twice the capacity nearly every first attempt is refused, which alone gives 2 requests |
| One window for the whole client | One node that refuses everything, such as one at its connection limit, would shrink the window of all others |
| A longer backoff for each transaction | The previous design |
| **A window for each node, which first attempts share** | Chosen |

A refusal shrinks the node's window by one transaction, and four acknowledgements widen it by one. The window therefore settles at what the node admits, and
refusals are at most a quarter of the acknowledgements, plus the first burst. The first 256 refusals delay nothing else, since a refusal may concern one sender.
After them, a refusal also closes the window for the node's `retry_after_ms`. Other errors do not touch the window, so failover is as before. Retries wait ahead of
first attempts, which fail unsent after half of their lifetime.

## Measurements

`overload_benchmark` offers twice the capacity for 10 s to mock nodes that hold each transaction for 500 ms. These are single runs in the dev profile at a load
average of about 60, so the request counts are reliable and the throughputs are not. The throughput is over the time to the last acknowledgement. Nothing was unacknowledged.

| Nodes, capacity, batch size | Requests for each transfer: before, after | Share of the capacity: before, after |
| --- | --- | --- |
| 10, 20,000/s, 100 | 6.22, 1.24 | 88%, 91% |
| 150, 20,000/s, 100 | 7.06, 1.44 | 71%, 74% |
| 150, 50,000/s, 100 | 6.49, 1.31 | 28%, 79% |
| 20, 4,000/s, 1 | 3.00, 1.31 | 58%, 87% |

A first run with single submissions to four nodes showed 1.01 for both clients. It measured the mock's limit of 200 HTTP/2 streams, and no request was refused.

On real processes, four validators shared one core and were offered 60,000 transfers/s in batches of 100 for one epoch of 8 s. The drivers of `bae53684` and of this change ran
alternately against the same node program, at a load average of 85 to 170. The drivers also differ in their own code, and the core was not idle, so the rates are rough.

| Driver | Requests for each transfer | Committed each second | Unacknowledged |
| --- | --- | --- | --- |
| Before | 1.54, 1.60 | 22,026, 11,158 | 0, 29,700 |
| After | 1.09, 1.12 | 28,985, 25,147 | 0, 0 |

The client keeps its backlog, in order, for up to 30 s. So latency is normal again only once the nodes have drained it. A caller that prefers to shed load uses `with_timeout`.

## Suspicion and announced heartbeats

Both are rebuilt from [the second attempt](one-protocol.md#the-second-attempt), where the first turned 1.19 requests for a transfer into 1.08. That was not measured
again: on the busy machine, `failover_benchmark` varied more between cases than between the two clients.

- A node with an overtaken request is suspect only after 200 ms without an acknowledgement. The time counts from the first overtaken request, so a client with
  little traffic still finds a node that is cut off, at its second request. Silence is detected by heartbeats, as before.
- The deadline of a heartbeat follows the interval that the node announces, but the tolerance stays at 20 ms plus the round trip and the learned jitter. At an
  interval of 100 ms a paused node is silent after 125 ms. Scaling the tolerance too would have given 205.
