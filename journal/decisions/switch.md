# The switch: drain or overlap

## Problem

The switch block commits when its child is certified, and that child must be empty. So the chain loses one round
at each switch: about 15 ms on one machine, where an empty round is quick, and 130 to 230 ms across regions.

## Options

**Drain.** The leader proposes the empty child at once, pushes the commit proof, and proposes the next epoch's first
blocks without the usual interval.

**Overlap** (`c92ebe7`, "Experiment: overlap the next epoch's first round with the switch"; the next commit reverts
it). Once the switch block is certified, the incoming set proposes and votes on a block that extends it, beside the
old set's empty round. The votes count only after the switch commits, so P3 holds.

150 processes, 4,000 transfers/s, three handoffs, the same seed and build, one run each on a quiet machine:

| | Steady p99, ms | p99 of each handoff, ms | Longest gap, ms |
| --- | --- | --- | --- |
| Drain | 92 | 101, 156, 97 | 58 |
| Overlap | 93 | 120, 169, 132 | 70 |

## Decision

Drain. The overlap did not gain, and the difference is within the noise between runs. A likely reason is that the
empty round fits inside the 30 ms block interval, while the overlap puts two rounds' CPU at the busiest moment.

It also costs safety work that the experiment left out. A validator would hold votes in two epochs at once, and the
switch block can still be orphaned, so the safety record would need a second durable part.

The overlap was not measured across regions, where it could save a whole round. There the drain gives a handoff p99
of 1.21 times the steady p99 ([wan.md](../measurements/wan.md)).
