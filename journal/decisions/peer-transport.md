# The peer transport

Each round, a leader sends 20 KB to 160 peers and receives their votes, 33 times a second. On one machine
that happens over 11,000 connections; between regions, over 250 ms round trips. All figures below come from
one 32-core virtual machine that was running compilers meanwhile (load average 70 to 300), so CPU times are
more reliable than latencies.

## Who writes to the socket

`cargo bench -p handoff-network --bench broadcast` runs that round in one process. The figures are from the
optimized dev profile, in three alternating runs of 100 rounds.

| Writer | CPU per round | Of it, on the sender's thread | Time to a quorum, p50 |
| --- | --- | --- | --- |
| The sending thread (consensus channel) | 30.5, 30.1, 30.9 ms | 5.6, 5.5, 5.9 ms | 9.3, 9.3, 7.5 ms |
| The network thread (other channels) | 32.8, 34.3, 34.3 ms | 1.0, 0.8, 0.7 ms | 9.9, 7.8, 8.0 ms |

Writing directly saves 10% of the CPU time. I expected it to save latency too, and these runs show no
difference. It also keeps the leader's replica busy for 5.6 ms of each round, 35 µs for each peer. It stays
for the consensus channel because CPU is what 150 processes on one machine lack. Background actors never
write directly: at a low priority they could be descheduled while they hold a connection's lock.

A round costs one core of 32. In a profile, 63% of it is in the kernel, and 37% in two scheduler and lock
symbols (`finish_task_switch`, `_raw_spin_unlock_irqrestore`). AES-GCM takes 4% and copying 2.4%. So I did
not try the unbuffered API of rustls or kernel TLS. What is left is waking two threads for each received
message. Reading the sockets on the replica's thread would remove one. It is not built, because the replica
would then stop reading, and answering heartbeats, while it verifies a block.

## A wrong assumption about the key exchange

The same profile showed P-384 arithmetic. I had assumed that the `ring` provider prefers X25519, but in
rustls 0.23.49 its list starts with P-384. Naming X25519 lowered the CPU time to start and connect one
follower from 5.7, 4.9 and 5.2 ms to 2.8, 3.0 and 3.0 ms, which is about 25 CPU-seconds for 11,000 connections.

## Bursts on a long link

`examples/burst.rs` sends a burst and waits for a one-byte answer. The link was two network namespaces joined
by TUN devices and a delay line in user space: 250 ms round trip, 1 Gbit/s, MTU 1500, Linux 7.3. The table has
the first burst of a connection, then the steady value, in milliseconds. Each cell is one connection with 6 to
60 bursts, and without loss the steady values varied by a few milliseconds.

| Settings | 20 KB, 30 ms idle | 200 KB, 30 ms idle | 1 MB, 3 s idle |
| --- | --- | --- | --- |
| Floor | 250 | 252 | 258 |
| CUBIC, the system's defaults | 511, 300 | 1119, 311 | 1776, 1776 |
| CUBIC, `tcp_slow_start_after_idle = 0` | | 1115, 311 | 1776, 313 |
| BBR, which a process can select | 473, 322 | 1123, 352 | 1676, 384 |
| BBR, initial windows of 1,000 segments | 251, 251 | 754, 261 | 1043, 313 |
| The same, and 2 MiB initial socket buffers | | 261, 262 | 310, 310 |
| The same with 4,000 segments | 251, 250 | 253, 253 | 265, 265 |
| CUBIC with all of these | 251, 251 | 254, 254 | 272, 272 |

I had expected slow start after idle to be the only problem. This kernel also paces both algorithms at a
small multiple of the window per round trip, and the window stays near the burst's size. So even a warm
20 KB message takes 50 to 70 ms too long, and only a window far above the burst removes that.

With 0.1% loss, the last of sixty 200 KB bursts took 517 ms with BBR, and 634 to 875 ms with CUBIC. Untuned,
the last of ten 1 MB bursts took 584 ms against 2,339 ms. Tuning does not help after a few losses.

The node selects BBR for connections that leave the host. Against a warm CUBIC connection that costs 20 to
40 ms at this distance, and it saves 1.4 s when a relay or a dealer uses an idle one.
`congestion_control = ""` is the switch back. The initial windows need root, so `docs/operators/operations.md`
describes them. Sending padding to open each window would need no privilege, but takes about 1 MB for each
of 150 peers at every start. I did not build it.

## Other choices, not measured

- **Heartbeats echo the last one received**, so they measure the round trip without a reply. At 2.5 s that is
  8,800 messages a second on one machine, half of what pings with replies would take.
- **Both ends dial.** A restarted node reconnects at once, and a wrong address matters in one direction only.
  The loser of a tie-break is still read for one interval. Closing it at once would drop messages and report
  a live leader as disconnected.
- **Only the consensus channel pauses reading.** The others drop messages past their budget, because their
  actors run at a low priority, and a pause would hold up the votes on the same connection.

## Small messages at a steady rate

Pipelined consensus sends about 40 small messages a second on a connection. I sent 400 bytes every 25 ms in both
directions, with `TCP_NODELAY` and default kernel settings, through a TUN device and a delay line in user space. Each
cell is the delay above the link's own, as p90 / p99 / p99.9 in milliseconds, of 13,200 messages on three connections.
The columns of a row ran at the same time, once, on a loaded machine. Every p50 was below 1 ms.

| Round trip, loss | BBR | BBR, thin | CUBIC | CUBIC, thin |
| --- | --- | --- | --- | --- |
| 200 ms, none | 1 / 51 / 126 | 1 / 58 / 119 | 1 / 6 / 13 | 1 / 5 / 12 |
| 200 ms, 0.1% | 1 / 111 / 236 | 1 / 94 / 232 | 1 / 46 / 251 | 1 / 8 / 230 |
| 200 ms, 1% | 53 / 251 / 278 | 51 / 237 / 261 | 51 / 252 / 327 | 75 / 254 / 357 |
| 70 ms, 1% | 2 / 83 / 98 | 2 / 84 / 98 | 7 / 95 / 104 | 7 / 95 / 106 |

"Thin" is `TCP_THIN_LINEAR_TIMEOUTS` and a `TCP_RTO_MIN_US` of 20 ms. I expected a gain and found none: the next
message reveals a loss, which then costs one round trip and no timeout. No socket option removes that; only a second
path does. So neither option is set.

I had not expected BBR's tail without loss. It fits BBR's probe of the round trip, which limits the window to four
packets for a moment every 10 s while this flow has eight in flight; I did not trace it. BBR stays the default, since
CUBIC is no better at 1% loss and takes 1.4 s longer for a burst after a pause. On loss-free links with
`deploy/sysctl.conf`, `congestion_control = "cubic"` avoids both.
