# The first fresh seeds under protocol version 6

Each run had ten threads at the lowest priority on a machine with a load average of 90 to 550, and was stopped early. The counts are the last ones that it printed. They are too small to bound a failure rate below about 1%.

| Code | First seed | Seeds | Failures |
| --- | --- | --- | --- |
| `067fae27` | 33,000,000 | 236 | 1 |
| `079fcb05`, which has suspensions, and the fix below | 33,100,000 | 47 | 0 |
| `dff1b1c6`, which has presence proofs, and the fix below | 33,200,000 | 370 | 0 |

Seed 33000058 had a response after 11.8 s beside a slow disk, with a limit of 11.6 s. Each new epoch discarded the peers' sync times, so its timeouts fell back to those of fast disks until the next pongs.
The fix keeps each sync time in the validator's `PeerRecord`.

After the lock queries, the former relays and the queueing delay of a third of the stake, two more runs had six threads each. `0c58b8c7` ran 148 seeds from 9,100,000, and `900dfb25` ran 588 from 9,200,000 in 10 minutes. None failed.
