# Diagnosing a stopped chain

## Problem

With 41% of stake stopped, 0.3.0 said that it waited for "the freeze" and named nobody. Its only signal was a count of connections,
which included observers.

## Who is missing

| Source | Names a paused process | Names a validator that waits for its nonce | Verdict |
| --- | --- | --- | --- |
| Signers of recent certificates | Yes | Yes | Not built. A stopped chain has no certificates, and a running one omits whoever is slower than the quorum |
| Connections | After 7.5 to 10 s, when the connection closes | No | Insufficient |
| Answers to the replica's probes | Only if it is sampled | Yes | Not built. A node probes two peers for each tick, and only during a stall, so nothing warns beforehand |
| Heartbeat age, and one control message with the peer's own state | Within 3.75 s | Yes | Chosen |

The message is sent on a change and on a new connection, so a steady network carries none. The health thread computes the diagnosis
ten times a second, and consensus never reads it. That is why an unverified report is acceptable. The cost is that a Byzantine
validator that stays connected and withholds votes is not named, and that relays carry no report.

A node cannot tell a stopped chain from its own isolation. It reports no stop while a third of the stake says that it commits, and it
mentions isolation when the validators that it misses are a quorum by themselves.

## Retention

The default stays "keep everything". A finite default would delete on upgrade what 0.3.0 kept, and if every node took it, the network
would lose its log. Pruning when the disk is nearly full has the same fault, since equal disks fill together. So the node warns at 10% free or
a week ahead, and the manual sizes three roles. The forecast needs 10 minutes of samples because snapshots and journal segments come and go.
That window is a judgement, not a measurement.

## A 429 behind nginx

0.3.0 answered before it read the body and then closed, so the kernel reset the connection. Through nginx 1.22, 200 refused bodies of 1 MB gave
a mix of 429 and 502, with HTTP/1.0 and with keep-alive. The node now discards an unread HTTP/1 body before it answers, for every status, and the
same test gives only 429. A lingering close would answer sooner, but ends a keep-alive connection at each refusal, which adds handshakes
under overload.

## The status page

- The current epoch came from behind the read barrier, so it vanished exactly when it was needed. `/v1/status/epoch` serves the local one.
- Chromium's `--dump-dom` shows one moment of a fresh page, and half of the faults were transitions of an open one. The tests now drive the
  browser through Puppeteer, from a script outside `cargo test`, which cannot install a browser.
- Two first attempts were wrong, and screenshots showed it. With an unreachable node, the page drew "no new blocks", which it cannot know. With
  epochs polled apart from the status, each handoff replaced the validator table with "Loading" for half a second.
