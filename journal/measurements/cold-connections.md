# The first second of a connection

This entry is from [an unmerged branch](../decisions/unmerged-speed-work.md). The wider window only gains speed, so it is not in the product.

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
