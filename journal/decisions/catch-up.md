# Catch-up: one request, and the server chooses

## Problem

A node that was offline for five epochs must serve within 2 s, or 20 s with 10 million accounts. At a round trip of
250 ms, 2 s is eight round trips, including the connection and the recovery nonce.

## Decisions

**The server chooses between blocks and a snapshot.** Asking for the head, the handoffs, a checkpoint, a manifest, the
chunks and the blocks takes six round trips. A server that is told the client's height, log size and epoch can send the
first four in one message. A wrong choice costs time only, since both answers are verified. The tests assert three round
trips on a virtual network with 250 ms and no bandwidth limit.

**Each attempt starts from the local key.** Keeping the newest verified handoff across attempts looks cheaper, but a
handoff is signed before its switch commits. One peer could then move the node to a key that has no checkpoint yet, and
the node would refuse every honest offer. Verification uses the light client's verifier.

**Chunks come from up to 24 peers.** By calculation, 10 MB on one new TCP connection needs about ten round trips of slow
start, and 400 KB needs five. This was not measured on a delayed link.

**Late responses count.** So the timeout can be short without starving a slow link. A test catches up over a link whose
round trip is ten times the first timeout.

**Backfill demands the first missing position** for 16 attempts. Otherwise a peer could answer with valid one-entry pages
at scattered positions, each of which starts a segment.

**A history report needs no sync.** Syncing on each leaver's query would put a disk burst on every validator right after
a switch. Live entries are durable in the journal, and backfill syncs once when it finishes.

## What failed

The first version skipped a failed peer for about as long as that peer's timeout, and doubled both. With three silent
peers and an honest one, each backoff ended during the next peer's timeout, and a test did not finish in 15 s of virtual
time. Sampling now prefers the peers with the fewest failures, and requests that are sent one at a time wait at most 2 s
plus five round trips.

## Measurements

`handoff-bench run` on loopback at 4,000 transfers/s with 4 s epochs. Nodes are killed at a freeze and restarted five
epochs later. Each row is one run, on a machine that was heavily loaded by other work (load average 65 to 340).

| Accounts | Validators | Restart to serving | Loading the disk | Snapshot, from offer to install |
| --- | --- | --- | --- | --- |
| 100,000 | 16 | 1.07 s (slowest of three nodes) | 0.3 to 0.4 s | 0.2 s for 52 chunks |
| 10 million | 5 | 11.7 s | 5.3 s | 5.7 s for 2,460 chunks |

Joiners with an empty disk were current 0.6 to 0.8 s after their start in the first run. The largest node of the second
run reached 1,444 MiB. A catch-up holds the old state and the new one at once.

Wrong guess: reusing unchanged chunks would save most of a large download. With 80,000 missed transfers over 10 million
accounts, practically every chunk of 4,096 accounts had changed. Reuse helps only an idle chain and the replay window.
Sending the changed pages of 8 accounts instead would cut that download about tenfold, at the cost of another round trip.
It is not built.

## A crash between installing a snapshot and writing it

A node votes as soon as it has installed a snapshot, and writes it later. After a crash between the two, its journal
continues after a gap. It discarded the uncommitted blocks of later epochs, and never executed the committed ones.

That can stop the chain. If every running holder of a certified block is such a node, nobody serves the block, and every
proposal must extend it. With four validators, two such nodes and one that is down suffice:
`blocks_voted_for_before_an_installed_snapshot_is_written_survive_a_crash` made no progress in 30 s.

Withholding votes until the snapshot is durable would have closed it too, but a write takes up to 3 s with 10 million
accounts, and 12 s on a busy machine. Instead consensus keeps the journaled blocks until it enters their epoch, and the
synchronizer gives the replica the journal's own pages once the gap is closed. Neither costs anything without a crash.
