# The first second of a connection

The first two sections are from [an unmerged branch](../decisions/unmerged-speed-work.md). The wider window was then rebuilt, and the last section measures it again.

## Problem

Almost every slow half second of the reference run followed a change of the leader, also a regular one with no fault. The earlier
guesses were the clients' failover, the transcript, and a lead that went back and forth. All three were wrong.

A merged trace of all 170 nodes, with their clocks aligned to about 1 ms, showed the time from each proposal to its first arrival in
each region. After a regular handover in US west, the times to South America were these, against a delay of 90 ms:

| Block of the term | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 10 | 16 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Arrival, ms | 91 | 96 | 93 | 227 | 205 | 182 | 333 | 310 | 241 | 123 |

Both gateways of a region stalled at the same block, so redundancy did not help. Three blocks are 50 KB, and `ss` showed
`rwnd_limited`. Linux starts a connection with a receive window of 64 KiB, and widens it only as the application reads. Most of the
mesh's connections carry nothing but pings until one end becomes a leader, a standby that takes over, or a relay. The simulator
has no receive window, which is why it had promised 509 to 527 ms.

## Options

A script sent a small message every 2.5 s, and then one block every 25 ms, over a round trip of 180 ms with 10 ms of jitter. Each cell is
the longest queueing delay among every second one of 40 blocks, in ms, from one run on Linux 7.3 with an MTU of 60,000.

| The receiver's socket | 16.5 KB, BBR | 16.5 KB, CUBIC | 50 KB, BBR | 50 KB, CUBIC |
| --- | --- | --- | --- | --- |
| Default | 572 | 953 | 1,497 | 591 |
| `SO_RCVLOWAT` raised to 1 MiB and reset, after the TCP handshake | 261 | 156 | 328 | 321 |
| `SO_RCVBUF` of 1 MiB | 84 | 84 | 182 | 85 |
| **`SO_RCVLOWAT` raised and reset, before the TCP handshake** | 52 | 51 | 59 | 57 |

The last was chosen. `SO_RCVBUF` turns the automatic tuning off, and older kernels cut it to 208 KiB, which would slow a snapshot's
download. The remaining 50 ms come at about the tenth packet, so they are probably the initial congestion window. Padding to keep a
standby's connections warm was not built: it would cost as many packets as leading.

A window of 2 MiB was tried first. The kernel then absorbed so much that the test of the global limit on send queues sometimes did not
reach that limit. The HTTP port keeps the default, since anyone can open its connections.

## The rebuild, and two more causes

A script sent one message every 25 ms on a connection that had been idle, through [the forwarder](packet-loss.md) with a round trip of 180 ms and default kernel settings on Linux 7.3.
Each cell is one connection of 32 s on a busy machine. It gives the delay beyond the link's own in ms: the longest of the first 3 s; then the p99 and the longest of the rest.
The MTU of 60,000 had 10 ms of jitter, which the figures include.

| Each row adds one change | 16.5 KB, MTU 60,000 | 16.5 KB, MTU 1,500 | 400 bytes, MTU 60,000 |
| --- | --- | --- | --- |
| BBR | 335; 58, 149 | 349; 257, 386 | 12; 43, 118 |
| A receive window of 1 MiB | **11**; 56, 147 | 349; 253, 382 | 12; 44, 122 |
| BBR restarts every few seconds | 11; **15, 25** | 350; **8, 16** | 11; **16, 24** |
| 128 KiB of padding after the handshake | 13; 15, 23 | **43**; 10, 19 | 11; 16, 31 |

**BBR's probe of the round trip** was the unexplained tail of [the earlier measurement](../decisions/peer-transport.md#small-messages-at-a-steady-rate). Every 10 s it allows four packets in
flight for 200 ms and a round trip. A leader's connections become busy together, so they probably probe together, and a second gateway does not hide it. No socket option turns it off.
Selecting Reno and then BBR again restarts the 10 s and keeps the congestion window. The node does so every 5 s, before a write to a connection without a backlog. A transfer that fills its path
keeps the probe, which it needs.

CUBIC has no such probe, and its p99 was 10 to 16. But at an MTU of 1,500 the blocks' median delay was 291 ms with 0.1% loss and 105 s with 1%. BBR also ignores `tcp_slow_start_after_idle`.

**The congestion window** is the cause at an MTU of 1,500, where ten packets are less than one block. BBR keeps a window while the connection is idle, so it has to be opened only once.

| Warm-up | Longest delay of the first 3 s, with 16.5 KB; with 40 KB |
| --- | --- |
| None | 344; 578 |
| 14, 28 and 56 KiB | 91; 213 |
| 150 small writes in four bursts | 206; 425 |
| **The same with `MSG_EOR`** | 90; 182 |

The window counts packets, so small ones open it as well as full ones, with 12 KB instead of 100. Without `MSG_EOR` the kernel merges them. These four ran together on a busier machine than the first table.

On 25 real validators at an MTU of 1,500, the restart and the warm-up together lowered the handoff p99 from 424 and 378 to 332 and 369 ms, and the worst window from 428 and 712 to 373 and 388.
Those are two alternating pairs with seeds 4 and 5. An earlier pair, at a load average above 200 and with the data on a shared disk, showed the opposite: 572 to 854.

The pacing of dials, first pings and reports follows [the branch](scale.md), and was not measured. It allows 64 dials instead of 32, and a dial holds its slot for at most 0.5 s, so unresponsive peers cannot take all of them.
