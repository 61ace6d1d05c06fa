# Limits on new and inactive stake

## Problem

In 0.3.0, four validators of stake 100 and an absent joiner of 200 never handed off again. The same happened if one of four
lost its key and a healthy one left. And 996 joins of stake 1 shut out a join of 10^12. P4 forbids undoing an accepted change,
so the only place to prevent these is acceptance.

## What in the log shows inactivity

Headers carry no votes, so there were three candidates. They were compared by reasoning, not by measurement.

| Evidence | Result |
| --- | --- |
| `Ready` signers | Collection stops at 2/3, so up to a third of healthy stake is missing, and the aggregator chooses which |
| Attestations and dealers | The same, with 2/3 and 1/2 missing |
| Who reported in a placement | The leader can omit up to a third |
| A placement's *score* | Chosen. It is unknown only if more than 1/3 of stake could not reach the validator, so no faulty minority can cause it |

Two consecutive placements are required, so that a restart does not count. The score shows a connection, not work: a validator
that is connected and signs nothing is missed. The vote to drop it covers that case.

**Wrong guess:** that every network has placements. The first test on real nodes waited 120 s for a killed validator to become
inactive, because nodes in one locality never reported. Reporting always would cost each of 150 nodes 150 signature checks for
each placement, for no gain in leader choice. They now report once some validator has been unreachable for 30 s, with 0 ms for
all others. The test then passed in 39 s.

## What counts as new

- Comparing with the frozen set would let 30% join before the freeze and another 30% after it. The comparison is with the
  current set, and a joiner stays new until a placement shows it or its first epoch ends.
- Increases count, or a joiner would join small and then raise its stake.
- Rotations do not count. A validator with a third of the stake could otherwise never rotate. The CLI checks reachability instead.
- A change that neither adds unproven stake nor removes proven stake always passes, so a dead validator can always leave.

## Small networks

A set of one or two cannot take an equal joiner below 1/3. Exempting small sets would leave the fault in them. An `admit` vote
exempts one join of a stated stake instead; in a set of one, that is one more command.

## Minimum stake and displacement

Raising the default `min_stake` would not help existing chains, and no absolute value suits every supply. A fraction of the
*total* either excludes small validators of a large set or rounds to 1 in a small one. The minimum is 1% of the mean. The median
would fall with every small join.

Displacement skips members with a pending change, or it would break P4. Small members could use that to expose a large one, so
only a member with at most the mean stake is displaced. They can still block joins that way, until a vote removes them.

## The switch `has_stake_limits`

`absent_joiners` and `turnover` exist to test a third or more of new stake, and rejected joins would make them pass without
testing it. Their genesis turns the limits off, as half of the simulator's seeds do. The parameter is encoded only if it is not
the default, so other genesis files keep the hash that 0.3.0 computes.
