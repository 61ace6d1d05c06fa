# Validators that return together

## The problem

With release 0.4.0 and 150 processes on one machine, 81 validators with 29.7% of the stake returned after 20 s
(`scenarios/returning_validators.toml`). The chain, which had made 7 blocks a second without them, then made about 36 in 60 s, while a term timed out every
1.5 s. Other jobs kept that machine at a load of 45, so this shows the mechanism and is no figure to compare.

## Causes

| Work | In 0.4.0 | Now |
| --- | --- | --- |
| Loading the state | On the replica's thread. It is the largest part: 14 of the 25 CPU seconds that 81 nodes used in their first 8 s | On a thread of low priority |
| Fetching and serving | At normal priority, and at 125 MB/s for each peer, so two peers filled a link | At low priority, with shares of one rate |
| Handshakes | On the thread that reads the votes | On a thread of low priority |
| Updating the routes | Each new connection stored every connection's quota again, and each `ArcSwap` store visits every thread | Only a changed quota is stored |
| Relays | A handshake that took over 0.5 s started signed probes and signed copies of each message, which slowed the other handshakes | A node seeks no route during its first dial, and relays nothing while it starts |

An unprivileged thread cannot raise its priority again, so the loader cannot become the replica. That risked the second copy of the state that
`large-data.md` describes. But glibc gives the arena of an ended thread to the next new one: with 2 million accounts, the largest node had 272 MiB before and 273 MiB after.

## Results

With 40 processes, of which 20 returned, the returning nodes used 12.2 CPU seconds at normal priority in their first 8 s, and now 8.8, although they
served clients for more of that time. The longest commit gap was 1,083 ms and then 313 ms. That is one run each, at a load above 100, and the changes were not measured separately.

The simulator gives each node two cores. With 88 of 150 validators returning from a kill or a pause, the longest gap was 50 to 70 ms, in one
locality and in five regions. So the protocol itself does not stall.

**The target of 500 ms with 150 processes is not confirmed.** In the one run of the new program that got through the return, other jobs left the nodes about 9 cores, and commits still stopped for more than 5 s
during a handoff that coincided with it. That run preceded the changes to the quotas and to relaying at a start. With `shared_cores`, the DKG runs at idle priority and so yields even
to a loader, which lengthens such a handoff.
