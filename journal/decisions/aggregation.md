# Aggregation: staggered aggregators, a tree, or everyone verifies every dealing

## Problem

Dealings from more than 1/2 of stake must become one transcript that every validator has verified. Verifying a
dealing costs about as much as verifying a sum of them, so the design decides whether a validator verifies once
or dozens of times. When 150 validators share a machine, total CPU is the gate.

## Options

- **Staggered.** Dealers send to four aggregators. The first sums, verifies once, bisects on failure and
  broadcasts. The others take over after timeouts.
- **Tree.** Branches sum and verify eight dealings each. A root adds their sums, verifies and broadcasts.
- **Verify all.** The usual design: everyone deals to everyone and verifies dealings one by one. To favor it,
  each validator goes by descending stake and stops at the threshold.

All three were in `crates/dkg/examples/aggregation`, from its first commit until 0.4.0 (`0d28fe5`, "Compare staggered aggregators, a tree and
verifying every dealing"):

    cargo run --release -p handoff-dkg --example aggregation

The cryptography is real, and each validator has its own session and does its own verification. The network is
a model: one core per validator, 50 ms one way, 1 Gbit/s uplinks and a 450 ms step timeout. There are 150
validators with Zipf stakes (exponent 0.6). The invalid dealers are the largest; ten hold 27% of stake. A silent
aggregator stays connected, so only a timeout replaces it. Attestations and the commit are left out.

## Results

Median and range of three runs, in thread CPU time on a heavily loaded machine. Differences in total CPU
between the first two designs are within the noise.

| Faults | Design | Total CPU s | Busiest node, CPU ms | Total MB | Critical path ms |
| --- | --- | --- | --- | --- | --- |
| None | Staggered | 3.9 (3.0 to 4.0) | 37 | 7.7 | 201 (178 to 205) |
| | Tree | 3.5 (3.2 to 4.0) | 39 | 4.4 | 262 (249 to 269) |
| | Verify all | 77 (72 to 78) | 660 | 555 | 725 (713 to 739) |
| 1 invalid dealer | Staggered | 3.2 (2.9 to 3.3) | 177 | 7.7 | 331 (323 to 350) |
| | Tree | 3.0 (2.9 to 3.2) | 118 | 4.3 | 328 (319 to 341) |
| | Verify all | 88 (87 to 93) | 940 | 555 | 1,005 (916 to 1,142) |
| 10 invalid dealers | Staggered | 4.4 (4.4 to 4.9) | 391 | 10.0 | 671 (661 to 753) |
| | Tree | 4.7 (4.5 to 4.7) | 259 | 6.7 | 687 (647 to 711) |
| | Verify all | 174 (173 to 178) | 1,551 | 555 | 1,618 (1,603 to 1,627) |
| 2 silent aggregators | Staggered | 3.1 (2.8 to 3.3) | 34 | 7.7 | 1,463 (1,457 to 1,471) |
| | Tree | 3.3 (2.9 to 3.4) | 41 | 4.4 | 1,153 (1,143 to 1,172) |
| | Verify all | 72 (69 to 73) | 675 | 540 | 755 (749 to 764) |

## Choice

Staggered aggregators.

- Verify all needs 20 to 40 times the CPU: 5 s on 15 shared cores without any fault. It has no aggregator to
  lose, and wins that one case on separate machines.
- The tree adds a hop, 60 ms here and up to 125 ms between regions, to relieve an aggregator that is busy for
  only 37 ms. Its branches bisect in parallel, which just pays for the hop when dealers are invalid.
- The tree's lead with two silent aggregators comes from their positions: the root and one branch time out
  together, while two staggered aggregators time out in turn. But a tree depends on its root and on six or so
  branches, so it is far more likely to contain a silent node. Its lower byte count comes from sending each
  dealing once, without backups.

The silent-aggregator row is the weakness of the choice. It led to starting three aggregators at once on a WAN,
which removes that wait there: see [the gate](gate.md).

## Wrong guesses

- I expected the tree to win clearly with many invalid dealers. The ten largest fall into two branches, and a
  branch with eight invalid dealings verifies about every subset that the single aggregator does.
- The first version measured wall time, and under load reported 2,288 ms for a path of 725 ms.

Not measured: 1,000 validators, where an aggregator receives over 100 dealings of about 200 KB and a tree's
bandwidth may matter. It does: see [the later measurement](dkg-without-timers.md#1000-validators).
