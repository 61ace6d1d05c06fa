# Client failover

These figures predate [heartbeats](client-heartbeats.md), which now detect a silent node. This policy covers the rest.

## Problem

Latency is measured through the SDK, and nodes fail without telling it. A killed node refuses connections, which is easy. A paused
node accepts them and hangs, and from one request that looks the same as a chain that is replacing its leader. In the first case a
second request helps. In the second it adds load when there is least to spare. No fixed timeout serves both loopback (100 ms per
commit) and a WAN (700 ms).

## Options

`crates/client/examples/failover_benchmark.rs` builds both. It offers open-loop load to mock nodes in the same process, so it
measures the policy and not a chain.

- **Fixed hedge:** after each two usual latencies, also send to a random node. It is told the usual latency.
- **Overtaking (chosen):** an attempt is late at 1.25 times the recent 90th percentile. It is hedged if an attempt that started
  later has been acknowledged, which shows that the chain works. Its node is avoided until a probe succeeds, and the hedge goes to a
  node that has just acknowledged something. Without that evidence at most 20 hedges a second are sent, enough for a lone wallet.

150 nodes, 4,000/s, 100 ms, 28,000 submissions, of which the last 12,000 follow the fault. Three runs on a shared 32-core machine
at a load average of 10 to 80. Both policies use HTTP/2 unless stated.

| Fault | Policy | p99, ms | Extra requests |
| --- | --- | --- | --- |
| None | Overtaking | 122, 126, 128 | 2, 0, 0 |
| None | Fixed hedge | 150, 153, 153 | 0, 0, 0 |
| 27% of nodes hang | Overtaking | 256, 256, 261 | 205, 197, 210 |
| 27% of nodes hang | Overtaking, HTTP/1.1 | 247, 255, 244 | 198, 201, 195 |
| 27% of nodes hang | Fixed hedge | 720, 722, 726 | 4,602, 4,598, 4,597 |
| All hang for 1 s | Overtaking | 1,160, 1,437, 1,434 | 997, 1,337, 1,623 |
| All hang for 1 s | Overtaking, HTTP/1.1 | 1,197, 1,232, 1,403 | 659, 721, 531 |
| All hang for 1 s | Fixed hedge | 1,415, 2,921, 2,191 | 13,310, 31,983, 29,174 |

The parts of the chosen policy were not measured separately. The extra requests after a stall come from its end, when 4,000
answers arrive at once and overtake each other.

## HTTP/2

HTTP/1.1 needs a connection for each submission in flight: 14,000 at 20,000/s and 700 ms, against a descriptor limit of 20,000 on
the test machine, and a stall multiplies that. HTTP/2 needs one for each node, and a new request costs no connection round trip.
The table shows no latency gain on loopback, and many proxies refuse cleartext HTTP/2, so it is the switch `Protocol::Http2`.

## What went wrong

**The first version collapsed under overload.** One real node was offered 40,000/s on a busy machine. Requests past the server's
stream limit queued inside the connection, timed out there, and were retried. Throughput fell from 10,288/s to 1,940/s in 16 s and
later to zero. With at most 2,048 active submissions for each node, and the others waiting in order without timers, it stayed
between 5,600 and 9,700/s for a minute. Then it fell to zero again, once transactions were 60 s old, their expiry, when they were
sent. A submission now leaves the queue, unsent, after half of its remaining lifetime. That last change was not measured.

**Overtaking is not always evidence about a node.** A client that lacks CPU reorders its own requests. At a load average of 170,
the benchmark with 300 nodes, 20,000/s and 700 ms did not finish: its mock nodes closed connections for too many cancellations.
Hedges of overtaken attempts now have a budget: a burst of 8,192, then one for each ten acknowledgements. The runs above used at most
1,623, so the budget does not change them.

The WAN setting has no reliable figure from this benchmark. At a load average of 270 and 4,000/s, one run had a p99 of 2,153 ms with
27% of nodes hanging, and another, without a fault, 10,989 ms.
