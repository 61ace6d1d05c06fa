# Catching up with 200 million accounts

`scenarios/large_catch_up.toml` has four validators and 200 million uniformly used accounts, on loopback and with 125 MB/s from each peer. These are two runs on a 32-core machine with one disk.

| Case | Time until the node serves | From the peers | Peak memory |
| --- | --- | --- | --- |
| An empty disk, at 4,000 transfers/s | 29.7 and 30.6 s | 9.6 GB from three peers, at their [limit](../../crates/sync/README.md#what-a-node-serves) | |
| A restart after 4.2 million missed transfers, in one run | 15.9 s, of which 11.2 s load the node's own state | 0.69 GB in 3.8 s | 14.1 GiB, against 12.4 GiB for its peers |

So a joiner of that size needs two distant peers, or [one local peer](../../docs/performance.md#200-million-accounts), to be ready within a minute. A node that stops before it has written the downloaded state, which took 10 to 33 s, downloads it again.
