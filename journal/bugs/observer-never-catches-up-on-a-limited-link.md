# An observer never caught up on a link with four times the chain's traffic

**Found** by a tester. After a pause of 15 s at 4,000 transfers/s, an observer on 24 Mbit/s fell ever further behind.

**Cause.** Without a live commit, the observer replaced its upstream after each timeout, and each former subscription lasted 1.5 s. Their copies filled the link, and had priority over the synchronizer's pages.

**Fix.** It ends each subscription that it replaces. While it is closing a gap, it has no backup and keeps an upstream that delivers. It has none while the stream is beyond its block tree. The tester's script then served reads after 7.1 s.

**Test.** `an_observer_whose_link_has_four_times_the_rate_of_the_chain_catches_up_after_a_pause` in the simulator.
