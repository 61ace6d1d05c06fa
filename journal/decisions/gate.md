# The gate: who deals, who verifies and when

## Problem

The gate runs from the freeze commit to the first checkpoint under the new key. The targets are 1.5 s for 150
validators on about 15 spare cores, 2.5 s with the ten largest dealers dead or slow, and 3 s on a WAN.

It contains two commits and five message delays: dealing, candidate, attestation, endorsement or `Ready`, and
checkpoint part. On one machine the rest is CPU. Every validator must verify the transcript, but only 1/3 of
stake must do so before the first commit and 2/3 before the second, and only 1/2 must deal. With Zipf stakes
that is a small number of validators. So the design does the necessary work first, and the rest while consensus
is busy.

## Method

A 150-process run needs an idle machine, so schedules are compared with `crates/dkg/examples/gate`:

    cargo run --release -p handoff-dkg --example gate -- 7

It runs 150 real participants with real cryptography, each verifying for itself, and charges their thread CPU
time to modelled cores. Links have 1 ms (WAN: 125 ms) of delay and no bandwidth limit, and a commit takes 150 ms
(WAN: 750 ms). The floor without any CPU time is therefore 305 ms (WAN: 2,125 ms). Stakes are Zipf with exponent
0.6. Stopped validators are disconnected; silent ones stay connected and their messages are lost.

The figures are for seeds 0 to 6, which also served for tuning, in the optimized development profile on a loaded
machine. Repeating a row moved its median by up to 10%. They are not measurements of a cluster.

## Result

| Scenario | Median ms | Worst ms | CPU s | MB |
| --- | --- | --- | --- | --- |
| 15 cores | 537 | 593 | 4.0 | 7.2 |
| 15 cores, ten largest stopped | 614 | 663 | 4.7 | 14.1 |
| 15 cores, ten largest silent | 1,140 | 1,399 | 5.3 | 8.1 |
| 2 cores | 2,226 | 3,323 | 4.4 | 8.6 |
| 2 cores, ten largest silent | 3,536 | 4,968 | 7.0 | 20.8 |
| WAN | 2,238 | 2,256 | 6.0 | 20.4 |
| WAN, ten largest silent | 2,244 | 2,270 | 5.4 | 15.0 |

On 15 cores, the floor plus 4.0 s of CPU would be 570 ms without any overlap. On the WAN the gate is within 6% of
its floor, two thirds of which is consensus.

## Each choice by itself, on 15 cores

Each row changes one constant or condition in `schedule.rs` or `aggregation.rs`.

| Variant | Median ms | Worst ms | CPU s | MB |
| --- | --- | --- | --- | --- |
| Chosen | 537 | 593 | 4.0 | 7.2 |
| Everyone deals at once, not 58% of stake | 777 | 825 | 6.5 | 19.9 |
| The candidate goes to everyone at once, not to its dealers | 615 | 631 | 4.2 | 8.4 |
| The certified candidate is not sent ahead of its commit | 614 | 651 | 4.0 | 6.2 |
| Four aggregators start at once | 567 | 675 | 4.6 | 11.9 |
| Ten largest silent: chosen | 1,140 | 1,399 | 5.3 | 8.1 |
| Ten largest silent: everyone deals at once | 1,101 | 1,394 | 6.4 | 19.9 |
| Ten largest silent: four aggregators start at once | 919 | 950 | 6.2 | 13.5 |

Four aggregators at once are a real trade-off: 220 ms faster with silent validators, for 15% more CPU in every
handoff. Both meet the gate targets, and CPU during a handoff competes with transfers, so staggering stays.

## One schedule did not fit a WAN

The first version (`86df406`, "Measure the gate on modelled cores and links") used the same waves everywhere.
On separate machines spare CPU is free and each timeout costs 750 ms, so it saved the wrong resource.

| WAN, ten largest silent | Median ms | Worst ms |
| --- | --- | --- |
| 58% deal first; the second aggregator starts after two timeouts | 3,889 | 4,654 |
| 84% deal first; it starts after one (`6f17e8e`) | 2,852 | 3,634 |
| Also, three aggregators start at once | 2,244 | 2,270 |

Without faults this changes the gate from 2,227 to 2,238 ms and triples the bytes. A node selects the schedule
by its measured round trips. Nodes that disagree only do more work or send a request.

## Real processes

One run of `faulty_dealers.toml` with 150 processes shared its 32 cores with compilers, at a load average of
190 to 480, and was stopped before it wrote a report. Its first handoff, with ten random validators killed:

| Step | First node, ms after the freeze |
| --- | --- |
| Enough dealings (54 dealt) | 331 |
| Candidate sent | 383 |
| Attested | 584 |
| Transcript committed | 849 |
| Switch complete | 1,002 |
| Switch committed | 1,168 |
| Checkpoint verified | 1,272 |

Its eight later gates took 1.4 to 16.5 s as the load changed, because the key thread runs at a low priority.
They showed a feedback loop: a backup aggregator that had received few dealings took the missing stake for
faulty, and asked all 150 validators to deal on a machine that was already starved. An aggregator now repeats its
request twice before it adds dealers, if more stake is silent than can be faulty. On two modelled cores the gain
was within the noise (2,472 to 2,226 ms, and 3,371 to 3,536 ms with silent validators).

## Other decisions

- **Requests instead of resent dealings.** A dealer cannot see whether an aggregator restarted, and a dealing is
  hundreds of times the size of a request. One mechanism covers loss, restarts and the second wave.
- **Backups adopt the first candidate.** Verification is cached by hash, so replacing a dead aggregator costs no
  second verification. A test with a stalled log found a gap: aggregators that had never received the certified
  candidate built another. It now goes to later aggregators while it waits for its commit.
- **Four collectors for endorsements, `Ready` and the first checkpoint.** With 27% of stake silent, one
  stake-weighted collector is silent in 27% of handoffs and four in about 0.5%. Later checkpoints use one.
- **Aggregator delays grow quadratically.** A linear delay activates everyone while the chain is stopped. An
  exponential one lets the freeze block's proposer, which can try many session ids, delay a handoff for hours.
- **`Ready` without a signature.** `Ready` requires connections to 2/3 of the incoming stake. With more than 1/3
  absent nobody could sign, and the status would have named everyone. A validator that lacks only connections
  now says so, and the status names those that are really missing.

Not tried: a step timeout that adapts to the key thread's scheduling delay.
