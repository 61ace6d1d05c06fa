# A validator's slow link stays full after an outage

**Found by** a model tester. At 1,000 transfers/s, which take 2.5 Mbit/s of a validator's 6 Mbit/s, its reads still failed 40 s after a pause of 2 s.

**Causes.** Two kinds of duplicate blocks use the bandwidth that would empty the queues.

1. A validator that is more than 64 blocks behind asks for ancestors, and discards the 64 that it gets, because they do not reach its head.
2. The leader's connection has a backlog, so the validator [subscribes to others](withheld-proposals-delay-transfers.md). Their copies keep that backlog.

**Fix of the first.** A node that is more than one answer ahead of the requester sends its height instead, and the requester's synchronizer fetches the blocks.

| Version | Slowest simulated link that recovered in 16 s, of seven from 5.5 to 7.5 Mbit/s |
| --- | --- |
| Before | 7.0 |
| **With the fix** | 6.2 |
| Without subscriptions | 6.2 |
| With the fix and without subscriptions | 5.5 |

**The second stayed open at first.** The tester's script still failed 2 of 2 runs, although 7 of their 12 intervals had no failed read. Removing the subscriptions lets a leader delay transfers by 3 to 5 s again.
A limit on the lag at which a node subscribes would not end the loop: one simulated link kept a backlog of 10 s at a lag of 4 blocks.

**Fix of the second.** One subscription at a time passed the test once, and failed after an unrelated change. A count of the link's bytes by message showed three more copies of the blocks.
Streamed pages after a gap were discarded, so the synchronizer stayed one page behind and fetched every block again. It repeated its first page three times, since a quarter of 4 MiB still
covered the whole gap. And requests by hash overlapped.

| Each row adds one change | Simulated links that recovered, in Mbit/s |
| --- | --- |
| One subscription at a time | 5.25 and 6, but not 5.5 or 5.75 |
| Pages after a gap wait for it to close, and the synchronizer ignores a small lag while a subscription delivers | 5.25, 5.5 and 6, but not 5.75 |
| A timeout reduces the synchronizer's page to 64 KiB at once | All from 5 |
| **A node with a subscription has one request by hash at a time** | All eight from 4.5 to 6 |

Without the rule about a small lag, the last row holds from 5. Two attempts gained nothing: no probes while a paused node works through its backlog, and no request to the leader or for ancestors
during a subscription. The tester's script was not run again.

**Tests.** In `crates/simulator/tests/scenarios/returning.rs`, `a_link_of_6500_kbit_recovers_from_an_outage_under_load` failed before the fix, and
`a_link_of_5500_kbit_recovers_from_an_outage_under_load` failed before the second. The rates come from the table: with the fix, 6 Mbit/s passed or failed with the rounding of the delays.
One queue for the whole link did not reproduce the bug.
