# Figures of releases 0.4.0 and 0.5.0

The manual had these until the commit path was rebuilt. Outside the first section, "Now" is the program at about commit `6d5550b`.

## The present commit

The fixes of 0.5.0 [added](../measurements/main-job-with-generations.md) about 8% of CPU time to the figures of the other sections. Here `handoff-bench run` ran `scenarios/rivermark.toml` and
`scenarios/faulty_dealers.toml` alternately on release 0.5.0 and on `9ea3cb8`, with 150 processes on 32 AMD EPYC cores of a shared host. No run had a violation or an unacknowledged transfer.

| | No faults, 0.5.0 | No faults, `9ea3cb8` | Faulty dealers, 0.5.0 | Faulty dealers, `9ea3cb8` |
| --- | --- | --- | --- | --- |
| Steady p50, ms | 156, 151, 128 | 136, 124, 125 | 154, 129, 136 | 137, 130, 136 |
| Handoff p99, ms | 1,417, 2,982, 395 | 2,236, 473, 1,871 | 3,012, 477, 767 | 416, 1,408, 1,196 |
| Longest commit gap, ms | 285, 610, 274 | 405, 230, 459 | 862, 282, 375 | 252, 674, 804 |
| Longest gate, ms | 3,482, 2,731, 2,737 | 2,736, 2,913, 2,828 | 4,150, 3,973, 4,015 | 3,638, 3,613, 3,798 |
| The nodes' CPU time, s | 1,973, 1,764, 1,895 | 1,891, 1,921, 1,920 | 2,011, 2,153, 2,118 | 2,101, 2,122, 2,117 |
| Largest node, MiB | 108, 110, 110 | 107, 106, 106 | 128, 116, 115 | 124, 123, 119 |

The p99 varies more between runs than between the commits. The cores waited for their host for 24, 2 and 2 s with 0.5.0, and for 5, 2 and 5 s with `9ea3cb8`.

## Separate machines

[The reference run](../../benchmarks/README.md#the-reference-run) has 150 validators in five emulated regions, at 4,000 transfers/s with churn, and one
transfer in each request. Each fault lasts for 6 s from a freeze. The releases ran alternately, with three seeds that were not used for
tuning. Times are in ms, and bold figures miss their target. [The journal](../decisions/failure-path.md) has the seeds, the commits and the traces.

| | Release 0.4.0 | Now | Floor | Target |
| --- | --- | --- | --- | --- |
| Handoff p99 without a fault | 514, 588, 499 | **491, 533, 469** | 383 | 420 |
| With ten arbitrary nodes killed | 527, 653, 504 | **548, 464, 474** | 386 | 450 |
| With the ten largest paused | 1,575, 1,222, 1,486 | **676, 610, 633** | 460 | 530 |
| With the leader and the nine largest paused | 848, 900, 1,724 | **607, 542, 532** | 460 | 530 |
| Worst p99 of any 3 s | 1,575, 1,222, 1,726 | **965, 610, 695** | 460 | 530 |
| Steady p50 | 382, 391, 384 | **374, 387, 364** | 330 | 355 |
| Longest commit gap | 458, 594, 975 | 148, 43, 75 | | 150 |
| Longest gate | 2,524, 2,324, 2,937 | **1,978, 1,766, 1,846** | | 1,700 |
| Cores for each node | 0.24, 0.25, 0.24 | 0.28, 0.29, 0.29 | | 0.3 |
| Requests for each transfer | | 1.02, 1.00, 1.01 | | 1.05 |
| Largest node, MiB | 112, 123, 117 | 135, 126, 125 | | |

No term timed out in the present program's runs. Each row below is one run.

| Condition | Worst p99 of any 3 s | Target |
| --- | --- | --- |
| The ten largest send 300 ms late at one freeze, and sync in 200 ms at the next | **769** | 600 |
| The leader stops at a transcript's commit, in a tail, and at an epoch's start | **896** | 600 |
| 30% of stake misbehaves (`reference_byzantine.toml`) | 1,361 | 1,500 |
| The reference run with 10 ms of jitter, 0.1% loss and disks of 3,000 IOPS on every machine, and one host down. Its steady p99 was **1,045** | **1,256** | 650 |
| Under that jitter and loss, US east is cut off for 10 s. The leader was not in it | **1,035** | 800 |
| Ten minutes and 36 handoffs without faults, with four false takeovers and no timeout | 1,121 | |

### Throughput

Senders and recipients are hot, a request has 100 transfers, and clients retry after a 429. Each row is one run of `scenarios/capacity.toml`,
with two handoffs at the lower rate. The rates include the first seconds, in which the blocks grow.

| Offered | Program | Committed | Steady p50 | Handoff p99 | Gate | Largest node | Unacknowledged |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 60,000/s | 0.4.0 | 56,367/s | 530 | 2,178 | 2,246 | 216 MiB | 0 |
| | Now | 59,136/s | 579 | **1,408** | 1,699 | 211 MiB | 0 |
| 100,000/s | 0.4.0 | 67,298/s | 8,785 | 51,343 | 2,541 | 434 MiB | 9 |
| | Now | **55,667/s** | 20,391 | **63,330** | 1,907 | **769 MiB** | **30,567** |

The targets of 100,000 transfers/s at a p99 of 1 s and of 250 MiB under overload are **missed**, and overload costs more than in 0.4.0.
No term timed out under it. Every payload passes through the leader, whose two cores are the limit. Hosts with eight cores were not measured.

### Larger sets

In one run of `scenarios/scale_490.toml`, three nodes shared each of those hosts. At 4,000 transfers/s, the 490 validators had a median of 597 ms,
a worst p99 of 1,346 ms, gates of 3.1 and 3.8 s, and no timeout. The largest node took 219 MiB. There is little headroom: a slower build with debug logs
and a profiler had a p99 of 20 s. A set of 1,000 has not run on real hosts.

## One machine

150 validator processes with `shared_cores` ran on 32 AMD EPYC cores without AVX-512, at 4,000 transfers/s with churn. The releases ran alternately on
a virtual machine that ran nothing else. **This is slower than release 0.4.0**, in which only about 80 of them voted.
[The journal](../decisions/one-protocol.md) has the seeds, the commits and the limits.

```sh
handoff-bench run scenarios/rivermark.toml --report report.json
handoff-bench plot report.json --output latency.svg
```

| Scenario | Time in ms | Release 0.4.0 | Now | Target ratio |
| --- | --- | --- | --- | --- |
| `rivermark` | Steady p50 | 87, 71, 70 | **122, 121, 117** | 1.1 |
| | Handoff p99 | 218, 165, 193 | **315, 346, 327** | 1.0 |
| | Gate | 1,748, 1,424, 2,042 | 2,858, 2,639, 2,687 | |
| `faulty_dealers` | Handoff p99 | 241, 672, 245 | **1,543, 844, 362** | 0.8 |
| | Gate | 4,714, 10,018, 2,194 | **4,636, 10,068, 3,443** | 0.8 |

The largest node took 134 MiB. No run had a violation or an unacknowledged transfer. The gates of 10 s lasted until the killed validators returned.

On 20 of those cores, a shorter scenario had a median of 406 to 576 ms without `shared_cores`, and 197 to 236 ms with it. When validators with 30% of
the stake were killed and returned after 5 or 15 s, the longest commit gaps were **585 and 569** ms, against a target of 500.
