# Other measurements of the fixes' cost

[Another entry](main-job-with-generations.md) has the latest comparison with `6d5550b`. This one preceded it, and showed a higher cost.
We did not trace the difference.

`handoff-bench run scenarios/faulty_dealers.toml` ran alternately on two commits, with 150 processes on 32 AMD EPYC cores that ran nothing else. No run had a violation or an
unacknowledged transfer.

| | `6d5550b` | `8d8e777` |
| --- | --- | --- |
| Steady p50, ms | 155, 133, 136, 137 | 167, 216, 180, 186 |
| Handoff p99, ms | 1,080, 491, 488, 942 | 655, 2,143, 1,433, 936 |
| Longest commit gap, ms | 809, 272, 428, 837 | 426, 416, 425, 339 |
| Longest gate, ms | 4,810, 4,258, 4,974, 6,236 | 3,835, 5,813, 4,236, 4,312 |
| Largest node, MiB | 123, 122, 122, 122 | 127, 124, 118, 121 |
| Time that the cores waited for their host, s | 29, 14, 15, 33 | 5, 60, 51, 11 |

The steady p50 is higher in every pair, by 12 to 83 ms. The two highest handoff p99s are from the runs with the longest waits for the host, so these runs do not
show how much the fixes add to it. Both commits use the same CPU time, within 4%.

## The fixes from `ecb9fca` to `f2bac21`

Three more alternating pairs of `faulty_dealers.toml` showed no further cost. None had a violation or an unacknowledged transfer.

| | `ecb9fca` | `f2bac21` |
| --- | --- | --- |
| Steady p50, ms | 191, 146, 145 | 166, 151, 145 |
| Handoff p99, ms | 1,124, 990, 429 | 579, 601, 471 |
| Longest gate, ms | 6,079, 5,567, 4,879 | 5,956, 5,802, 5,009 |

The two highest handoff p99s are from the only runs in which a killed node was the leader.
