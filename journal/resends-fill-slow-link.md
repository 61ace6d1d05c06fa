# Resends filled a slow link

A model tester submitted 3 MB of transfers to an observer with a link of 10 Mbit/s. It sent about 50 MB, and its reads failed for 35 s.

One late item caused a resend of the whole window. The copies delayed the next items, which caused the next resend.

A resend now carries the oldest 512 items, those that the leader owes, those that a later item has overtaken, and the newest. In one run of the
same case, the observer sent 9 MB and failed no read after the first second. A lost window of more than 512 items can now take two resends.

The test is `a_large_window_is_resent_whole_only_once_a_block_shows_that_it_was_lost`.

**The bug is still open.** The tester's script passed once with this change, but failed in two later runs with a release build. Reads failed for 46 and 53 s, and the observer sent 62 and 49 MB.
That was not traced. Each new proposer still gets the whole window, and [block fetches](block-fetches-during-snapshot.md) may fill the other direction.
