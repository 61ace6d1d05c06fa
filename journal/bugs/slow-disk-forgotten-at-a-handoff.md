# Each new epoch forgot the slow disk that the quorum needs

**Found by** seed 33000058 of `067fae27`, among the first 60 of a fresh campaign: `BoundedLatency: prolonged: slow disk`, with a response after 11.8 s and a limit of 11.6 s.

**Cause.** The timeouts allow for the sync time of the slowest validator that a quorum needs. That estimate came from the pongs of the current epoch, and a validator without one counted as fast.
So within half a second of a switch, the new epoch's timeouts fell back to those of fast disks. In that seed, the voters then found that the leader had overrun its term. The leader had already voted
in the next term, so the remaining quorum was incomplete there, and a second view change followed after the restored, long timeout.

**Fix.** Each validator's last sync time is part of its `PeerRecord`, which the next epoch inherits by identity. It still expires with that validator's last response.

**Measured** with seven validators, two of them down and one with syncs of up to 1.6 s, over ten handoffs in each of four seeds: a timeout followed within 8 s of 20 of the 40 switches before, and of none after.

**Test.** `the_timeouts_stay_adapted_to_a_slow_disk_across_handoffs`.
