# Leader placement: scores from committed round trips

## Problem

In the message-delay model of three-delay consensus over `benchmarks/wan/regions.csv`, p99 is 429 ms if leaders are sampled
from the whole set, and 383 ms if they are in the best regions that hold a third of the stake. Every node must agree on that
subset, so it has to follow from the log, and less than a third of the stake must not be able to choose it.

## Decision

Each validator signs its round trips to the others. A `Placement` command carries reports from more than 2/3 of stake. A
validator's score is the highest round trip to it that more than a third of the stake reports or exceeds. With all reports,
that is its round trip to a quorum. The best scores that hold more than a third of the stake are preferred, and so is every
score within 5 ms of them. No tie is broken by index or key.

## The score

Each candidate score was compared with a selection that knows each region's modelled p99. The inputs were the five regions
above, and 300 random networks of 5 to 12 regions on a plane of 250 by 120 ms, with 150 Zipf 0.6 stakes. The table gives the
p99 that a score adds to that selection's, in ms. These are model results, not measurements.

| Score | Five regions | Random: mean | Random: 95th percentile | Can a third move it? |
| --- | --- | --- | --- | --- |
| None: the whole set | 45 | 40.5 | 68 | |
| Stake quantile 1/3 | 0 | 24.3 | 62 | Only between honest values |
| Median | 0 | 23.6 | 56 | Only between honest values |
| **Stake quantile 2/3** | 0 | 16.1 | 47 | Only between honest values |
| Stake-weighted mean | 0 | 11.5 | 38 | One report can |
| Maximum | 0 | 1.9 | 9 | One report can |

The maximum tracks the worst client best, but a distant region with less than a third of the stake looks exactly like a group
that lies. The quantile 2/3 is the highest that is safe, and obtains 60% of the possible gain on the random networks. On the five
regions, the scores are 130 (us-east), 140 (us-west), 200, 230 and 200 ms.

**A wrong first version** left out the candidate's own stake. With reports from barely 2/3, the other reporters can then hold
less than a third of honest stake, and a test with 30% of stake reporting 0 ms gave four of ten validators a score of 0. The
candidate's stake now counts at its own reported round trip to a quorum, which can only raise its score.

## The encoding

The command must fit 512 KiB, and up to all but one of 1,024 validators may be needed for 2/3 of stake.

| Option | Size at 1,000 validators | Result |
| --- | --- | --- |
| One byte for each round trip | 1,070 KB | Too large |
| 4 bits on a fixed scale | 570 KB | Too large, and 16 fixed levels cannot tell 130 ms from 140 ms |
| **A table of values in each report, and 3 to 6 bits for each index** | 464 KB | Round trips cluster by region, so few values suffice |

The index has 6 bits up to 640 validators, 4 up to 896 and 3 above. The five regions give the same selection at each width.
With 3 bits, a network of more than eight distinct distances is scored coarsely.

| Validators | Bytes | `verify_command` | `apply_block` |
| --- | --- | --- | --- |
| 150 | 34,095 | 7.2 ms | 0.7 ms |
| 1,000 | 464,245 | 49 ms | 18 ms |

The times are minima of 7 runs on a loaded machine. Verification is one Ed25519 check for each report, without batching.

## The first leader

0.3.0 seeded the sample with the handoff statement, whose log root and timestamp the proposer of the transcript can vary
freely. The endorsement cannot be the seed, because the threshold signature is randomized. The seed is now the new group key,
which is created after accounts and stakes are frozen. Whoever aggregates the dealings can still choose among subsets of them,
and the switch's proposer can omit up to a third of the `Ready` signers. That affects one term in an epoch, and only if the
proposer leaves the set. Blocks of 0.3.0 keep the old rule, because the first leader is in the state root.

## Limits

The proposer chooses which reports to include, and so can move each score within the honest values. A joiner has no score
until the first placement of its epoch.

## False reports, and landmarks (0.5.0)

"Only between honest values" was too weak. Liars with 30% of stake report 0 ms to each other and 1 s to the rest. Their own scores fall to
the honest median and all others rise to the honest maximum, so they are nearly all of the best third.

No rule can tell a distant region from a group that lies. But liars cannot separate two validators in one location, since the honest
majority sees both at the same distance. So the selection now adds every validator that at most a threshold of stake reports as farther
than some preferred one. A model of 100 validators, 30 of them liars, ran 60 networks of each kind. The liars took the best of eight strategies:
with or without the 1 s, 15 ms of delay in their own answers, and a proposer that omits 33 honest reports. Each cell has the liars' mean share of
the preferred terms, and in parentheses the preferred leaders' mean round trip to a quorum in ms when nobody lies.

| Rule | Five regions | 5 to 12 random regions | No clusters |
| --- | --- | --- | --- |
| Everyone leads | 30% (181) | 30% (116) | 30% (124) |
| Scores only, as in 0.4.0 | 68% (136) | 76% (95) | 83% (100) |
| One round of additions, threshold 1/3 | 35% (136) | 33% (96) | 49% (101) |
| Until none is left, 1/3 | 32% (136) | 32% (96) | 38% (101) |
| **Until none is left, 40%** | 32% (136) | 31% (97) | 32% (102) |

I expected the repetition to spread over a network without clusters, and it costs 2 ms. Two ideas failed on paper. Widening when the two
reports of a pair disagree misses liars that agree with each other. Comparing distances in both directions lets liars escape by answering late.

Stake that really is in the best location still leads more than its share of the whole set: six of the eight US validators of a set of 20 get
75% of the terms without lying. Only preferring everyone prevents that, for 45 ms.

For the size, landmarks could be the targets or the reporters. As targets, every validator would state its own location, inactivity would go
unseen, and 1,000 signatures alone are 74 KB. So above 160 validators, 160 draws by stake report on everyone. 30% of stake exceeds a third of
independent draws in 17% of samples and 40% in 0.3%, which is the second reason for that threshold.

**A wrong first version** drew independently. Asia and South America hold just over a third of the stake, one sample gave them less, and Europe
became preferred. The draws are now stratified by the previous scores. The first placement of a chain has no scores, and keeps that noise.

At 1,000 validators a placement has 70 KB instead of 464 KB. On a loaded machine it took 7 ms to verify, and 7 to 11 ms to apply. The pairwise
comparison took 44 ms with 128-bit weights, until 16-bit shares let it vectorize.
