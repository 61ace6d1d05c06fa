# A simulated baseline with jitter and unequal hosts

## Question

When every validator sent with 10 ms of jitter and 0.1% loss, a reference run of 0.5.0 on real hosts had a steady p50 of 514 ms instead of 400, and a worst p99 of 1,105.
[The suspected cause](../decisions/failure-path.md) is that jitter pushes local round trips past `max_near_round_trip` (15 ms), which splits regions. Does the simulator show that?

**The localities split, but the simulator does not reproduce the latency.** Jitter adds 46 ms to its p50, against 114 on real hosts, and the split adds nothing to that.

## The model

`--jitter-ms` already delayed messages, but the simulated transport reported exact round trips, so no locality could split.

| Option | Verdict |
| --- | --- |
| Simulate pings | Not built. They would change every trace |
| A new sample at each reading | Not built. The real transport reports the lowest sample of 20 s, which changes rarely |
| The lowest of the last N hashed samples, `--round-trip-samples N` | Chosen. It is off by default, so earlier commands keep their traces |

N = 3 is calculated from the ping schedule for 150 peers, and was not measured. Real nodes ping busy peers more often, and their samples include queueing, which the model omits.
Four campaign seeds and two studies of 15 validators with `--jitter-ms 10` had the same trace hashes before and after the change.

## Results

`handoff-simulate --reference --count 3 --fault none,paused-largest` with the protocol of `5da3ae78`: 150 validators and 400 transfers/s. Times are simulated ms, for seeds 0, 1 and 2.
The commit gap is the longest time in which no node executed a block. **No term timed out in any run**, and no property was violated.

| Name | Options |
| --- | --- |
| Jitter | `--jitter-ms 10` |
| Sampled | The same with `--round-trip-samples 3` |
| Loss | Both with `--loss-per-mille 1`, which is closest to the real run |
| Unequal | `--host-speed-spread 2` |

| No fault | Steady p50 | Handoff p99 | Worst window p99 | Commit gap | Gate | Localities at the freeze |
| --- | --- | --- | --- | --- | --- | --- |
| Default | 384, 385, 383 | 432, 428, 430 | 432, 428, 430 | 125, 120, 122 | 1,412, 1,408, 1,410 | 5, 5, 5 |
| Jitter | 430, 430, 431 | 481, 484, 485 | 481, 484, 485 | 127, 129, 117 | 1,538, 1,568, 1,566 | 5, 5, 5 |
| Sampled | 431, 430, 430 | 488, 481, 479 | 504, 481, 479 | 132, 119, 122 | 1,574, 1,569, 1,558 | 7, 8, 8 |
| Loss | 431, 427, 429 | 480, 480, 484 | 480, 480, 484 | 117, 111, 123 | 1,567, 1,558, 1,606 | 7, 8, 8 |
| Unequal | 400, 397, 393 | 464, 448, 451 | 466, 450, 451 | 123, 120, 119 | 1,528, 1,583, 1,519 | 5, 5, 5 |

| The ten largest paused | Handoff p99 | Worst window p99 | Commit gap | Gate | Takeovers |
| --- | --- | --- | --- | --- | --- |
| Default | 517, 501, 501 | 537, 502, 502 | 125, 120, 122 | 1,648, 1,651, 1,639 | 0, 0, 0 |
| Jitter | 565, 570, 567 | 570, 575, 567 | 127, 129, 117 | 1,812, 1,856, 1,864 | 0, 0, 0 |
| Sampled | 558, 560, 564 | 593, 560, 564 | 132, 119, 122 | 1,827, 1,833, 1,828 | 0, 0, 0 |
| Loss, in which the leader is among them | **901**, 607, 620 | 924, 610, 620 | 394, 111, 123 | 2,173, 1,836, 1,817 | 1, 1, 1 |
| Unequal | 536, 530, 521 | 539, 533, 531 | 123, 120, 119 | 1,809, 1,875, 1,793 | 0, 0, 0 |

| Seed 0 without a fault, `--rate 4000` | Steady p50 | Steady p99 | Handoff p99 | Worst window p99 | Commit gap |
| --- | --- | --- | --- | --- | --- |
| Default | 393 | 432 | 438 | 438 | 126 |
| Jitter | 438 | 484 | 494 | 494 | 153 |
| Loss | 437 | 533 | 501 | 574 | 120 |

## Conclusions

- The split is small: four of 158 nodes form localities of one or two. The busiest node then needs 0.84 cores instead of 0.75, and 1.11 instead of 0.91 at 4,000 transfers/s.
- The paused runs with loss test another fault in effect. In all three the leader was node 1, one of the paused ten, and a standby took over. In the others it was node 46. Why the leader
  differs, and why seed 0 took 901 ms, was not traced.
- With the ten largest paused, equal hosts and no jitter, the simulator already has a handoff p99 below 530 ms and no timeout. Real hosts do not, so a simulated gain needs a real run.
- A spread of 2 adds 10 to 16 ms to the p50, 19 to 32 to the handoff p99, and 109 to 224 to the gate.
- The suspected cause is neither confirmed nor excluded. The model has no congestion window, no CPU steal and no queueing in its round trips. The next real run should record each node's anchor.

## Real processes on one machine

Ten validators in three regions, with `delay_ms = 20`, 200 transfers/s, three handoffs and one node killed for 2 s. One run each, in the development profile on a loaded machine. P1 to P5 held, and no term timed out.

| `jitter_ms` | Steady p50 | Steady p99 | Handoff p99 | Longest gate |
| --- | --- | --- | --- | --- |
| 0 | 112 | 154 | 196 | 551 |
| 10 | 142 | 182 | 210 | 689 |
