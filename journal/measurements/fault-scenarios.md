# Fault scenarios at 150 processes

Each scenario ran once at 150 validators on one machine with a real disk, on the code of `5940c31`, while compilers
and other tenants of the host took part of the CPU. None had a violation of P1 to P5, an unacknowledged transfer or a
fault without effect. Times are in ms, and are upper bounds for that reason.

| Scenario | Transfers/s | Longest commit gap | Longest gate | Slowest return to service |
| --- | --- | --- | --- | --- |
| `recovery` | 3,992 | 226 | 1,211 | 1,958 |
| `cluster_restart` | 3,965 | 8,724 | 9,014 | 10,682 |
| `byzantine` | 3,995 | 690 | 1,735 | |
| `leader_failures` | 3,978 | 679 | 1,695 | 2,213 |
| `minority_down` | 3,975 | 98 | 1,916 | 2,180 |
| `partitions` | 3,975 | 5,395 | 6,722 | 2,400 |
| `turnover` | 2,009 | 1,142 | 2,438 | 1,491 |
| `absent_joiners` | 1,989 | 594 | 14,501 | 6,662 |
| `clock_skew` | 3,982 | 511 | 2,149 | 492 |

The long gaps and gates are the faults themselves: every node is down, no side has a quorum, or the joiners are away for
10 s while the old set keeps committing.

An earlier run of `recovery` on a saturated machine took 8 to 19 s to return nodes to service. Catch-up then ran at a low
priority, which is wrong for a node that can do nothing else until it has caught up. It now runs at the normal one.

`recovery` ran again at `5e91c91`, after the last fix, and passed: its nodes served within 1,202 ms. So did `correctness` and `overload`.

## Version 0.3.0

At `ff0afd8`, eleven scenarios ran once each at 150 processes, unchanged and with their own seeds: `recovery`,
`leader_failures`, `cluster_restart`, `byzantine`, `minority_down`, `partitions`, `turnover`, `absent_joiners`,
`clock_skew`, `overload` and the new `overload_batches`. None had a violation or an unacknowledged transfer.
