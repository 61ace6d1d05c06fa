# Restarts with witnesses, and the cost of the write

All runs shared 32 cores with other builds, at a load average of 25 to 50. The binary was the optimized debug build.

## Real processes

Seven validators from the documented ceremony had the default configuration and five-second epochs. A power loss was SIGKILL and the removal of the witnesses, so unsynced writes survived.

| Case | Until ready |
| --- | --- |
| Launch with five of seven, without a confirmation | 2.1 s |
| SIGKILL of all, three times | 3.7 s each |
| SIGKILL of all, and five return | 3.7 s, where the earlier rule waited 30 s |
| One validator is down and the leader is killed. Another starts, once for the first time, and installs a snapshot | 3.9, 3.9 and 3.8 s until a transfer commits |
| Power loss of all | Stopped for 40 s, and 6 s more with four confirmations. Ready 0.4 s after the fifth |
| Five restored with their counters, beside two intact validators that lack the later transfer | Still stopped after 45 s. After `recover apply`, 3.8 s without a confirmation |

The 3.5 s in which peers may reconnect are most of each restart. A first script killed the leader after the late validator had caught up, and missed the case three times: its nonce had already committed.

The promise checker found no violation with `power_loss_all`, rollbacks and full restarts (seed 61), or in an upgrade from 0.5.0 in the frozen phase (seed 62), with seven validators.

## Simulator

Seeds 6,100,000 to 6,101,199 passed. They had 1,065 kills, 485 power losses and 89 rollbacks. In two thirds of the seeds, a silently restored node is checked as an honest one, where it used to count as Byzantine.

## The write

Each figure is the range of three series of 2,000 or 3,000 writes, each after a sleep of 1 ms, so with cold caches.

| Version | Median | p99 |
| --- | --- | --- |
| Open and check the directory for each write | 56 to 63 µs | 193 to 215 µs |
| Keep the file open, measured right after a sync | 34 to 37 µs | 105 to 117 µs |
| That sync, a `fdatasync` of 512 bytes | 512 to 579 µs | 1.4 to 1.8 ms |

A commit waits for two writes in sequence, so about 0.07 ms. The two versions ran at different times, and no end-to-end comparison was made.
