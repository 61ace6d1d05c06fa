# Peers without stake held a node at an outdated snapshot

**Found** by a tester, whose 16 mock peers repeated an old offer and responded `Busy` to each request for a chunk.

**Cause.** A download continued while any request was outstanding, although every honest peer had refused it.

**Fix.** Once a peer has refused the snapshot, requests after a second without a chunk do not prolong the download. A validator is asked for the next offer. With the tester's script, the node then caught up after all four restarts.

**Test.** `a_peer_that_repeats_an_outdated_offer_and_then_is_busy_delays_a_download_by_seconds` in `crates/sync`.
