# Resends filled a slow link

A model tester submitted 3 MB of transfers to an observer with a link of 10 Mbit/s. It sent about 50 MB, and its reads failed for 35 s.

One late item caused a resend of the whole window. The copies delayed the next items, which caused the next resend.

A resend now carries the oldest 512 items, those that the leader owes, those that a later item has overtaken, and the newest. In one run of the
same case, the observer sent 9 MB and failed no read after the first second. A lost window of more than 512 items can now take two resends.

The test is `a_large_window_is_resent_whole_only_once_a_block_shows_that_it_was_lost`.

**That fix was not enough.** The tester's script passed once with this change, but failed in two later runs with a release build. Reads failed for 46 and 53 s, and the observer sent 62 and 49 MB.
After the fix of [block fetches](block-fetches-during-snapshot.md), reads failed for 32 s, and the observer sent 54 MB.

A second attempt was undone. The transport reported a saturated connection, and a resend to it carried only the items of an appeal. In three runs,
reads failed for 31 to 50 s, and the observer sent 31 to 61 MB and received 14 to 64 MB. The simulator's link model carried only 4.3 MB for a burst of 1 MB with that change.

## Two further causes

A count of the observer's bytes by message type, in the simulator, showed two loops that each sustained the outage.

| Direction | Cause | Fix |
| --- | --- | --- |
| Sent | With four validators the base credit was 1 MiB, and three proposers each got a copy. Subscriptions expired behind that queue | An unstaked node's base credit is at most 64 KiB |
| Sent | Resends carried every eligible item, and appeals 1,000 transfers, of which validators accept four from an unstaked peer | Its resend has 32 items besides the lost ones, and its appeal has four |
| Received | A late upstream was replaced, and the gap was requested again many times a second: 85 MB of answers for 3 MB of blocks | An observer waits for the answer to its request, for up to 2 s |
| Received | The synchronizer asked another peer for the same page every 0.5 s | The timeout doubles when a request is repeated, up to 2 s |

The tester's script then passed three of three runs without a failed read, and the observer sent 8 to 12 MB. A smaller credit of 32 KiB did not help at 3 Mbit/s, where reads still fail.

**Cost.** With four validators, an observer's credit needs four more doublings to reach 1 MiB. After two consecutive silent peers, a catch-up waits 0.5 s longer.

**Tests.** `a_burst_of_submissions_does_not_stall_the_reads_of_an_observer_on_a_slow_link` and `an_observer_on_a_slow_link_recovers_from_a_burst_of_blocks` in
`crates/simulator/tests/scenarios/links.rs`.

## A burst of blocks

If the burst went to a validator, its blocks exceeded the observer's link for 2.4 s, and its reads failed for 4, 4 and 18 s in the script's control runs.

**Cause.** An observer cannot tell its own slow link from an upstream that delays the commits, so it replaced the upstream. It then discarded that validator's pages,
which were still arriving, and fetched the same blocks several times.

**Fix.** It accepts the pages of a replaced validator for 60 s. In the simulator, the outage fell from 9 s to none, and no large block was sent twice. Keeping a late
upstream was rejected, since a faulty one could then delay reads. A fetch timeout of 8 s alone left an outage of 6 s.
In three control runs of the script with a development build, reads failed for 3, 3 and 0 s. The observer still received 12 to 14 MB.

**Cost.** For that minute, a faulty former upstream shares the queue of pages with the present one. A page that it displaces is fetched again.

**Test.** `a_burst_of_blocks_delays_an_observer_by_at_most_twice_its_transmission_time`.
