# Resends filled a slow link

A model tester submitted 3 MB of transfers to an observer with a link of 10 Mbit/s. It sent about 50 MB, and its reads failed for 35 s.

One late item caused a resend of the whole window. The copies delayed the next items, which caused the next resend.

A resend now carries the oldest 512 items, those that the leader owes, those that a later item has overtaken, and the newest. In one run of the
same case, the observer sent 9 MB and failed no read after the first second. A lost window of more than 512 items can now take two resends.

The test is `a_large_window_is_resent_whole_only_once_a_block_shows_that_it_was_lost`.

**The bug is still open.** The tester's script passed once with this change, but failed in two later runs with a release build. Reads failed for 46 and 53 s, and the observer sent 62 and 49 MB.
After the fix of [block fetches](block-fetches-during-snapshot.md), reads failed for 32 s, and the observer sent 54 MB.

A second attempt was undone. The transport reported a saturated connection, and a resend to it carried only the items of an appeal. In three runs,
reads failed for 31 to 50 s, and the observer sent 31 to 61 MB and received 14 to 64 MB. The simulator's link model carried only 4.3 MB for a burst of 1 MB with that change.
Three leads are untried. With four validators an appeal may be as large as a resend, and it goes to every validator. Each new proposer gets the whole window. The received bytes were not traced.
