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

## Two runs with a faster local peer

Both had all files on a tmpfs, a raised priority and a load average of 140 to 250. The program served a local peer at up to 500 MB/s, and had the separate thread for state roots that is described below.
The second run started the observer's last two processes with `MALLOC_TOP_PAD_=67108864`. A node now makes the same setting with `mallopt`, which was not measured at this size. With 30 million accounts it loads in 0.8 to 1.0 s, with and without the variable. P1 to P5 held over 7.9 million entries in each run.

| | First run | Second run |
| --- | --- | --- |
| Genesis | 38.9 s | 37.2 s |
| Empty disk; its download | 30.8 s; 25.5 s | 32.1 s; 25.7 s |
| Restart at 12,000/s; loading its snapshot | 19.0 s; 15.7 s | 8.1 s; 6.5 s |
| Catch-up by 0.9 GB of differences; loading its snapshot | 27.8 s; 16.5 s | 16.5 s; 5.9 s |
| The observer's peak | 14.23 GiB | 14.16 GiB |
| Longest gate, at 80,000/s | 1.09 s | 1.16 s |

**The load waited for a lock.** With 50 million accounts it took 9 s of CPU time, and used 2.5 of 32 cores for most of its 3.7 s. The profile showed the kernel's `osq_lock` and `rwsem_spin_on_owner`. glibc extends a thread's heap
with one `mprotect` for each page, which takes the lock of the address space, and on a busy machine its holder is often preempted. These are three alternating runs at a load average of 230:

| glibc's setting | Load, s | System time, s | Peak, MiB |
| --- | --- | --- | --- |
| Default | 3.66, 3.93, 4.15 | 3.7 to 4.1 | 3,206 |
| **A top pad of 64 MiB** | 1.16, 1.43, 1.28 | 2.5 to 2.7 | 3,207 |
| That, and huge pages | 1.07, 1.16, 1.09 | 1.1 to 1.2 | 3,243 |

Huge pages need an environment variable, and add little. The pad stops a heap from shrinking and fixes the threshold for `mmap`, so only a node whose snapshots have 1 GiB sets it.

**The restore** of 8 million entries between processes (`scripts/benchmark-restore.sh`, load average 200) made 1.57, 1.70 and 1.61 million entries/s with the old rate limit. With the new one it made 1.40, 1.41 and 1.59, and later 1.72, 1.90 and 1.95.
So the limit was not the bound. In 3.3 s the sync thread ran for 1.7 s and waited for a core for 1.6 to 1.9 s. An idle machine may therefore reach the target, which is unmeasured.

## Gates without idle CPU time

State roots and the DKG share one low-priority thread, and a root grows with the time since the last one. With 10 and 20 million accounts at the ordinary priority and load averages of 180 to 370, single gates took 13 to 53 s,
and two runs failed when one exceeded 60 s. An idle machine kept its epochs of 10 s at 80,000 transfers/s.

An experiment moved the roots to an actor of their own at the normal priority. One pair of simultaneous runs had 10 million accounts and a load average above 200:

| Roots | Gates in 270 s, in s |
| --- | --- |
| With the DKG | 0.3, 16.0, 11.9, 50.7, 0.04, 1.2, 7.3 |
| In their own actor | 13 gates, with a median of 2.4 and at most 11.4 |

It was not merged at first. A further actor changes the order of events for every seed, and two of the first 186 simulator tests then failed: a vote audit took more than its two minutes, and an expected failure did not occur.
[The bug's entry](../bugs/dkg-waits-for-state-roots.md) has the fix.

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
