# Late blocks crossed a standby's claim, and split the votes

**Found by** the simulator. `a_leader_that_stalls_in_a_handoff_does_not_split_the_votes_with_its_standby` had a commit gap of 1,085 ms, and the study of a CPU shortage had [timeouts](short-takeover-margin.md) in 2 of 24 seeds.

The test had reported no timeout, so I expected a slow takeover. But its log had one: the test read a status from before it. It now reads the count again a second later.

## Causes

The roles act in a fixed order, but nothing said what a role does once it has missed its time.

| Trace | Cause | Fix |
| --- | --- | --- |
| The test | The first standby could not claim at its time, probably since pings to the paused validators had raised its median delay. It claimed 156 ms late, and the second standby 26 ms after it | A first standby that is later than two margins and a round trip waits for the second's claim |
| Seed 3 | A leader resigned, and went on after 176 ms, while the claim was in its own receive queue | It waits until the second standby's claim would have arrived |
| Seed 22 | A resignation crossed a claim for the same round. Voters voted for the first and followed the second | Voters withhold their votes for a resignation. The vote for the claim covers it |
| Seed 15 | A leader took the onset of the shortage for a queue of its own blocks, and resigned | That rule applies only while the leader's last ping was timely |
| Seeds 1 and 24 | As in seed 3, for a leader that was merely late | Every late leader waits that long |

| `--reference --validators 20 --fault cpu-shortage`, seeds 1 to 48 | Seeds with a timeout | Takeovers | Worst window, ms |
| --- | --- | --- | --- |
| Before | 6 | 26 | 3,422 |
| The first three rows | 2 | 33 | 3,446 |
| Also no resignation of a leader that wakes late, not kept: the queue is in its network thread | 3 | 26 | 3,381 |
| The first four rows | 3 | 3 | 3,217 |
| Also a wait that grows with the leader's own lateness, not kept | 4 | 3 | 2,965 |
| **All five rows** | **0** | 7 | 1,920 |

I chose the changes on these seeds, and later rows include other changes of their time. The fresh seeds 1001 to 1024 then had no timeout, and a worst window of 1,465 ms.

**Cost.** If neither standby claims, a late leader goes on after up to three margins and two round trips, about 280 ms, instead of 120.

**Tests.** The first test is a regular one again, with its seed and limits. The policy's tables have the new times. The rule on pings has only the study.
