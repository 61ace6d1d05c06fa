# The main job after generations and witnesses

**Question.** Each vote now has a witness write of 35 µs and file checks of 13 µs after its sync, and most API responses pass the serving gate. Does that show at 150 processes?

**Result.** No. `docs/performance.md` has the twelve runs: three alternating pairs of `rivermark` and `faulty_dealers` on `ceff588` and `9ea3cb8`, each with the scenario's own seed. The median CPU time
is 1.3% higher without faults and equal with them. No run had a violation or an unacknowledged transfer. Terms timed out twice with 0.5.0, and never with `9ea3cb8`.

The handoff p99 ranged from 395 to 3,012 ms with 0.5.0, and from 416 to 2,236 ms with `9ea3cb8`. Its medians are higher with `9ea3cb8` (1,871 against 1,417, and 1,196 against 767), and its worst runs lower.
Three runs with that spread cannot rank the commits.

**A lead for the p99, not traced.** Four of the six runs *without a fault* had a p99 above 1.4 s, although their longest commit gaps were 285 to 610 ms. So those transfers waited while blocks
committed, which suggests a backlog and not a stall. The run below had at most 710 ms without faults, so either the host differed or this is a second mode.

**Seeds.** 1,000 simulator seeds from 73,000,000 had no failure on the same product code. The campaign has no recovery with a loss: the model, the actor tests and the process tests cover that.

## The earlier comparison, of the fixes of 0.5.0

`handoff-bench run` ran `scenarios/rivermark.toml` and `scenarios/faulty_dealers.toml` alternately on two commits, with 150 processes on 32 AMD EPYC cores that ran
nothing else. No run had a violation or an unacknowledged transfer.

| | No faults, `6d5550b` | No faults, `ecb9fca` | Faulty dealers, `6d5550b` | Faulty dealers, `81b617f` |
| --- | --- | --- | --- | --- |
| Steady p50, ms | 139, 123, 132 | 146, 135, 146 | 146, 154, 145 | 168, 161, 137 |
| Handoff p99, ms | 508, 465, 710 | 710, 483, 541 | 2,159, 691, 3,633 | 793, 2,275, 927 |
| Longest commit gap, ms | 247, 366, 308 | 258, 253, 265 | 867, 346, 638 | 421, 875, 736 |
| Longest gate, ms | 3,103, 2,787, 4,036 | 3,405, 3,216, 4,670 | 3,737, 3,930, 3,414 | 3,875, 4,651, 5,084 |
| Largest node, MiB | 106, 107, 106 | 105, 106, 108 | 128, 125, 119 | 119, 126, 126 |

Without faults, the steady p50 is higher by 7 to 14 ms, and the longest gate by 0.3 to 0.6 s. With faulty dealers, the median CPU time is 8% higher. In those runs the cores
waited for their host for 5, 5 and 1 s with `6d5550b`, and for 4, 1 and 2 s with `81b617f`. That commit has every fix of 0.5.0, and `ecb9fca` only the earlier ones.
