# Restarts one at a time moved chain time by an hour

**Found by** a model that had not written [network time](../decisions/network-time.md). It read the code, and combined `clock_skew` with other faults on real processes.

**Symptom.** Four validators held 40, 31, 30 and 29, and the last was down. All system clocks jumped forward by an hour. The first was restarted, and 10 s later the third.
Chain time jumped by that hour, and stayed ahead after the clocks were corrected. The manual promised at most 36 s an hour for restarts one at a time.

**Cause.** A restarted validator steps to network time only if the running ones hold more than half of the total stake. Here they held 61 of 130, so it kept its system
clock and reported that. After the second restart, such validators were the majority, and the last followed them. With a third of the stake absent or Byzantine,
one restarted validator with more than a sixth can start this.

**Fix.** A pong says whether its sender is synchronized. A validator that no majority synchronizes takes the time of synchronized validators with more than a third of the stake, and counts
its own stake for that time. One of them is honest, so a majority has confirmed that time. After an outage of all validators none is synchronized, and the system clocks apply as before.

| Option that was not built | Problem |
| --- | --- |
| Count every report toward the third | Byzantine stake and a few starting validators with wrong clocks could move a right clock |
| Follow the timestamps of live commits | After a real outage, a Byzantine leader could keep old timestamps, and restarted validators would take them for the time. A quorum that needs the restarted validator may commit nothing |
| Store the offset with the boot id | It does not survive a reboot, and a simultaneous restart would no longer correct a wrong network time |
| Report no network time before synchronization | Validators that all restart could never synchronize |

**Costs and limits.** These come from reasoning.

- Byzantine stake between a third and a half can now move a starting validator. Consensus is already unsafe there.
- A restart that is meant to apply the system clocks at once needs 2/3 of the stake instead of half.
- While all system clocks are wrong, a restarted validator and Byzantine ones that report its time can still be a majority. It cannot distinguish that from a restart of that majority after an outage.
- With less than a quorum running, or for a validator with more than a third of the stake, restarts can still add up.

**Tests.** With the new rule disabled, the unit test and the scenario of a rolling restart with one validator down both move time by the hour. With it they pass, as do seeds 7300000 to 7300199.
The run on real processes was not repeated.

**What held before the fix.** Each of these scenarios had five or seven validators, 200 transfers/s and four handoffs, with no violation and nothing unacknowledged.

| Skew | Other faults |
| --- | --- |
| All clocks 2 h ahead, and in another run 2 h behind | One join and one leave in each epoch. The joiners' clocks were right |
| All clocks 2 h ahead | The leader is killed and restarted at three freezes |
| All clocks 2 h behind | One validator loses its disk |
| 57% of the stake 2 h ahead | The leader pauses, and later two validators are killed |
| One clock 58 days ahead for 8 s | None. The node served 0.4 s after the correction |

Remote signers and an upgrade from 0.5.0 were not tested.

**A bug of the harness.** Those skews are twice the scenarios' values, because both the node's clock and the wrapper of each actor added `skew_ms`. The wrapper no longer does.
