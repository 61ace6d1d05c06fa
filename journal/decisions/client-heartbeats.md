# Client heartbeats

## Problem

When ten of 150 nodes pause, they hold 7% of the requests and close no connection. [Hedging by latency](client-failover.md) cannot suspect a
node until one of its requests is older than a normal commit, so the requests that it had just received pay for that wait and a whole commit.
A node that sends 300 ms late was never avoided, because it kept acknowledging.

## Options

| Option | Result |
| --- | --- |
| HTTP/2 pings or TCP keepalives | Not built. A proxy answers the first, the kernel of a paused process answers the second, and `fetch` offers neither |
| A `GET` every 20 ms | Not built. It is 7,500 requests/s beside 4,000 transfers/s, and 20 requests for a wallet's one transfer. The CLI's reads probe in this way, every 250 ms, because it needs no history and works with every release |
| Padding inside each pending response | Not built. The status code would be sent before the outcome is known, and the cost grows with the requests |
| One streamed response for each client and node | Chosen. It is one request in 2 s, and `X-Accel-Buffering` takes it through nginx |

A heartbeat carries the node's uptime, so a constant delay is visible, and its height, so a resumed node gets no requests while it catches up.
Three rules prevent a retry storm: the timeout grows with the jitter, a late timer extends the deadline instead of reporting silence, and
moves share the budget of hedges. The Rust SDK also moves nothing to a node whose own heartbeat is overdue.

## Measurements

`failover_benchmark 150 4000 380` has mock nodes with latencies from 304 to 456 ms, and sends 28,000 transfers over HTTP/2. The two SDKs ran
alternately in the dev profile, on 32 cores at a load average of 50 to 120, so the figures compare policies and do not describe a chain.

| Fault | SDK | p99, ms | Maximum, ms | Extra requests |
| --- | --- | --- | --- | --- |
| None | 0.4.0 | 478, 457, 457 | 561, 465, 471 | 0, 0, 0 |
| | Heartbeats | 462, 474, 491 | 479, 511, 583 | 9, 18, 16 |
| Ten pause | 0.4.0 | 473, 468, 462 | 725, 726, 722 | 188, 176, 170 |
| | Heartbeats | 460, 461, 459 | 488, 526, 494 | 117, 120, 117 |
| Ten send 300 ms late | 0.4.0 | 678, 653, 673 | 778, 758, 761 | 336, 326, 350 |
| | Heartbeats | 464, 460, 459 | 550, 524, 486 | 98, 99, 99 |
| Ten send only heartbeats | 0.4.0 | 563, 525, 513 | 1,028, 1,012, 1,088 | 180, 169, 170 |
| | Heartbeats | 549, 526, 530 | 1,131, 1,043, 1,020 | 194, 178, 179 |
| All send only heartbeats for 1 s | 0.4.0 | 1,733, 1,784, 1,449 | 2,016, 2,088, 1,639 | 1,232, 1,140, 774 |
| | Heartbeats | 1,620, 1,489, 1,453 | 1,930, 1,688, 1,625 | 1,729, 1,041, 852 |
| All pause for 1 s | 0.4.0 | 2,038, 1,949, 1,691 | 2,311, 2,205, 1,937 | 3,738, 2,563, 3,271 |
| | Heartbeats | 1,547, 1,512, 1,760 | 1,798, 1,699, 2,037 | 1,354, 1,208, 3,588 |

Against a real node on loopback, the TypeScript SDK moved a request 48 to 67 ms after SIGSTOP in five trials. On an idle node, the first stream
cost the HTTP thread 0.7% and 0.9% of a core in two runs, and the limit of 256 streams cost 18%.

## What stayed, and what went wrong

- **Hedging by latency stays.** A node that is cut off from its peers or censors still sends heartbeats, and older nodes send none. Comparing
  heights at all times would find the first of these sooner, but one false height could then draw all traffic to its sender.
- **A lasting delay was learned as jitter.** The first version raised the allowance at every gap, and a late node has a gap before each new
  stream. With an earlier form of the benchmark, its p99 under the delay was 765 ms against 780 ms. A gap now counts only once a heartbeat is timely again.
- **A node that is late only toward its peers is not avoided.** Its requests are hedged one by one, as before.
