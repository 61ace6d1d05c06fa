# Starts with 200 million accounts, and handoffs with 20 million

## 200 million accounts

`scripts/benchmark-large-state.sh` ran once on an idle 32-core machine, before the faster search for separators. Its burst of 80,000 transfers/s then began 80 s after the join.
I had expected the join to end before that, and had overlooked that one peer serves 125 MB/s. So the join and the restarts met the burst, and the observer missed too few blocks for a catch-up by differences. My timeout ended
the run during the history check, so **that history is unchecked**, and there was no repetition. The script's burst now begins a minute later.

| Start | Steps | Ready after | Peak GiB |
| --- | --- | --- | --- |
| Genesis | It includes 3.5 s in which a lone validator waits for peers | 50.4 s | 12.40 |
| Empty disk | Download 83.1 s, index 3.5 s, the blocks since then 47 s | 134.5 s | 15.55 |
| Restart | Snapshot 7.9 s, journal 0.7 s, missed blocks 8.7 s | 17.3 s | 14.00 |
| Restart | Snapshot 6.9 s, journal 6.9 s, missed blocks 8.1 s | 21.9 s | 14.34 |

The validator's peak was 13.48 GiB. At 80,000/s a held version of the state grows by up to 140 MB each second, which explains the distance from 10.9 GiB.

On a machine with a load average of 100, the same genesis load took 176 s with the same peak, and left 10.9 GiB. The first base of 9.6 GB took 23 s there, and an increment of 25 MB 3.6 s.
At 12,000/s the thread that computes roots used 13 to 23% of a core.

## An open problem: gates without idle CPU time

The script's later runs with 10 and 20 million accounts had the ordinary priority, at load averages of 180 to 370 and beside work of a higher priority. Single gates took 13 to 53 s, and both runs failed when one exceeded 60 s.
So the script has not yet passed to its end. State roots and the DKG share one low-priority thread, and a root grows with the time since the last one. I suspect that each step of the DKG then waits for a
long root, and did not trace it. The idle machine kept its epochs of 10 s at 80,000 transfers/s. A thread of its own for roots would leave only the epoch's first checkpoint on the gate.

## 20 million accounts

`scenarios/large_state.toml` ran at a raised priority on a machine with a load average of 70 to 95 and a shared disk. P1 to P5 held in each run, and nothing was unacknowledged.

| Seed | Program | Each handoff's p99, ms | The wiped node served after | Largest node, MiB |
| --- | --- | --- | --- | --- |
| 602 | The table, before increments and the parallel download | 71, 93, 62, 131 | 15.0 s | 2,280 |
| 6021 | With both | 76, 83, 73, 299 | 6.6 s | 1,830 |
| 6022 | With both | 51, 50, 67, 69 | 3.5 s | 1,804 |
| 6023 | `58baac8`, before all three | 74, 143, 158, 240 | 58.9 s | 3,176 |

In the handoff with 299 ms, the p99 of the journal's sync was up to 128 ms instead of 16, and that of execution 11 instead of 8. So the disk was slow, and I did not find out whose writes caused it.
No stage showed a cost of roots, page copies or the index.

The old program met the target too, so this scenario does not reproduce the p99 of 4 to 16 s that a heavier run of 0.5.0 had. Its gates took 0.7, 18.2, 5.2 and 7.7 s, against at most 0.33 s now.
The load average rose above 300 during that run, so it is no clean comparison.

With seeds 6021 and 6022, nothing committed during the first 1.6 s of the load although every node had been ready, and the median node counted two term timeouts. That is before the measured windows. The cause was [the write of the first base](state-trial.md#the-stall-after-a-large-genesis).
