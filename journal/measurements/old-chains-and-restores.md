# Five-year-old chains, restores and 200 million accounts on processes

Unless stated, the machine was an idle 32-core AMD EPYC with all files on a tmpfs. [The manual](../../docs/performance.md#large-states-and-logs) has the main figures.

## The restore

Six alternating restores of 6 million entries from the same four validators made 5.46, 5.02 and 4.72 million entries/s, and 4.97, 4.74 and 4.73 with the client of `b3072264`. So the earlier miss was due to a busy machine, and
decoding on the worker threads gains nothing that these runs of 1.2 s can show. The profile is from a busy Intel machine, before that change:

| Thread | µs for each entry | Limit, million entries/s |
| --- | --- | --- |
| Network | 0.19 | 5.4 |
| Sync, which decoded | 0.26 | 3.8 |
| Three verifiers, now six | About 0.75 in all | 4 |
| Each of four servers | 0.18 | 22 in all |

The one connection thread of the client is the next limit.

**A busy host.** The window took scheduling delays for a queue on the link, and fell to its minimum. Pages also timed out after 500 ms, and a pruning node used no restore below its retention. A delay that persists at the smallest window is now tolerated,
timeouts follow a peer's recent pages, and a pruning node restores at the rate of backfill. I did not measure these apart.

| Entries/s | Before | After |
| --- | --- | --- |
| Simulated waits for a core of up to 100 ms: one seed; seven seeds | 7,800 | 90,000 to 134,000 |
| Up to 400 ms | 1,900 | 20,000 to 46,000 |
| Processes and 24 busy loops on four cores of a busy machine, for 20 to 30 s | 141, 972 | 3,316, 2,195, in a development build |

A tolerance for each peer made 5,900 to 18,000 at 400 ms, since the peers without a measurement shrank the common window. In the last row, the sync thread ran for 0.12 s and waited for a core for 27 s.
**So its low priority is the remaining limit, and such a host still restores more slowly than 4,000 transfers/s extend the log.** A simulated link of 2 Mbit/s had built a queue of 38 s, and now has 0.45 s.

## Old chains

| What was linear | Before | Change | After |
| --- | --- | --- | --- |
| `recover report` listed 9.6 million objects | 223 and 102 s, on a busy machine | It lists evenly spread directories for a limited time | 4.5 to 4.6 s |
| A joiner fetched 1,024 roots in each 50 ms | At least 470 s, by calculation | Pages of 16,384 roots, which are read at once | 31 s |
| Look-ups by id took all 32 queries of the stores | 44 of 6,353 other reads failed | They get 16 | None of 3,781 |

An unlisted directory counts as present and unverified if the nearest listed subtree on each side is present. So `possible_loss` can omit a short missing range in a store, as it omits unread damage on a disk.
`is_lossless` is false then, and `--verify-all` lists everything.

**Untraced:** with a million segments, a look-up over HTTP took 6.1 ms and an entry by position 3.2 ms, against 0.12 and 0.10 ms with 27,000 segments. The storage alone took 0.03 ms. The requests came seconds after a start, while the node checked its files.
Of 2,855 look-ups of absent ids over 200 connections, 1,931 got an error whose code was not recorded. With 27,000 segments none did.

## 200 million accounts

The history was not checked in these runs. The first of three reached its time limit before its restart. The phases are from the third:

| Start | Load, s | Journal, s | From the peer, s | Total, s |
| --- | --- | --- | --- | --- |
| Empty disk | 0 | 0 | 25.8 to download, 5.4 until current | 31.3 |
| Restart at 12,000/s | 2.8 | 2.1 | 2.3 | 7.2 |
| Restart at 80,000/s | 3.4 | 0.5 | 7.2 | 11.2 |
| Catch-up | 3.9 | 1.1 | 9.1 to download, 1.8 until current | 15.9 |

The download of 9.6 GB takes at least 19 s at the 500 MB/s that a local peer serves. A restart at 80,000/s took 17 and 22 s in [earlier runs](large-states.md). Since then the replay reads, executes and compares on three threads, and a catch-up requests
the next page during the execution. Execution changed too, and no change was measured by itself.

A fourth run shared the machine with both old chains. Its first restart took **93 s and 16.4 GiB**. Its log is lost. The observer had probably not written its download, and repeated it at 80,000 transfers/s. Its next restart took 22.5 s.
`recover report` took **22.5 s** there and **17.2 s** in the third run, which is untraced. It came just after the catch-up, so it may have replayed the long journal of an older snapshot.
