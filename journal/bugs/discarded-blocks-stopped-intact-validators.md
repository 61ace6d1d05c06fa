# One node with a discarded history stopped every intact validator

**Found by** CI: `a_node_with_a_backup_of_a_discarded_later_epoch_stops` timed out. A model repeated it, and 7 of 52 runs failed. In each, the intact validators had exited with
`a quorum committed a child of block`, so nobody was left to contradict the restored node.

**Cause.** A vote names only the number of its epoch. Both histories had an epoch 1 with the same set, so each one's certificates verified in the other.

- The intact nodes asked the restored node for blocks. If its block at their next height was of epoch 1, the page counted as [proof of a fork](snapshot-of-another-fork.md).
- With both in the same epoch, restarted validators also adopted the certificates in its `Progress`. Those had their own signatures above their records, so they waited for a nonce
  for ever. That showed in 2 of 2 runs with real processes once the first path was closed.

**Fix.** A catch-up request and `Progress` name the statement that began the epoch. A peer with an earlier statement sends an offer instead of blocks, which leads to the
[fork check](fork-check-stopped-the-wrong-side.md). Its certificates are not adopted, and its answer counts toward no resumption. A fork within one epoch is detected as before.

**Regressions.** The first version withheld blocks in both directions. A tester, a model, showed that a quorum then resumed a discarded epoch beside a witness and lost
acknowledged transfers, and that an observer with one upstream kept serving discarded entries. The request now has the statement's timestamp, and only the older side
withholds. `a_peer_sends_blocks_of_an_epoch_that_began_with_a_later_handoff` tests that. `Progress` has the timestamp too, so the older side adopts the newer
one's certificates again, as in `a_certificate_of_an_epoch_that_began_with_a_later_handoff_is_adopted`.

**Cost.** 9 bytes in a request, and up to 77 in `Progress`, within the unreleased wire version 6.

**Tests.** `a_peer_sends_no_blocks_of_an_epoch_that_began_with_an_earlier_handoff` in `crates/sync/tests/sync/catch_up.rs`, and
`a_certificate_of_an_epoch_that_began_with_another_handoff_is_not_adopted` in `crates/engine/tests/stored_log.rs`.

**Open.** A dishonest peer can still replay those blocks or certificates, until the chain has passed the discarded epochs. `a_replayed_page_of_a_discarded_epoch_does_not_stop_the_node`
is marked `should_panic`. Votes would have to sign their epoch's first block, as timeouts do. That is untried: it changes stored locks, the remote signer and the proofs of conflicting
votes. Ignoring such pages was rejected, because a node on a real fork would then keep serving it.

The same tester showed that a partitioned, honest validator's `Complaint`, `Timeout` or `Certificates` delivers a discarded certificate, which becomes a lock and halts the recovered
chain. That has an expected failure in `stored_log.rs`. An untried fix puts the statement's timestamp into `Certificates`, so that the replica can drop the messages of an older epoch.

By the code, a witness whose height and rounds are both below those of the discarded epoch does not prevent a quorum from resuming that epoch, as before these fixes.

**Result.** With the first version, the unchanged test that CI failed passed 200 of 200 runs, 12 at a time.
