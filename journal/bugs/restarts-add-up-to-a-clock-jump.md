# Restarts one at a time moved chain time by an hour

**Found by** a model that had not written [network time](../decisions/network-time.md). It read the code, and combined `clock_skew` with other faults on real processes.

**Symptom.** Four validators held 40, 31, 30 and 29, and the last was down. All system clocks jumped forward by an hour. The first was restarted, and 10 s later the third.
Chain time jumped by that hour, and stayed ahead after the clocks were corrected. The manual promised at most 36 s an hour for restarts one at a time.

**Cause.** A restarted validator steps to network time only if the running ones hold more than half of the total stake. Here they held 61 of 130, so it kept its system
clock and reported that. After the second restart, such validators were the majority, and the last followed them. With a third of the stake absent or Byzantine,
one restarted validator with more than a sixth can start this.

**What held.** Each of these scenarios had five or seven validators, 200 transfers/s and four handoffs, with no violation and nothing unacknowledged.

| Skew | Other faults |
| --- | --- |
| All clocks 2 h ahead, and in another run 2 h behind | One join and one leave in each epoch. The joiners' clocks were right |
| All clocks 2 h ahead | The leader is killed and restarted at three freezes |
| All clocks 2 h behind | One validator loses its disk |
| 57% of the stake 2 h ahead | The leader pauses, and later two validators are killed |
| One clock 58 days ahead for 8 s | None. The node served 0.4 s after the correction |

Remote signers and an upgrade from 0.5.0 were not tested.

**A bug of the harness.** Those skews are twice the scenarios' values, because both the node's clock and the wrapper of each actor added `skew_ms`. The wrapper no longer does.
