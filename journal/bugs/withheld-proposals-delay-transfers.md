# A leader that withheld proposals delayed transfers

**Symptom.** A model found this in [a review](../measurements/minority-review.md). A leader with 30% of the stake on its side delayed the transfers of
another 30% by about 3 s, by censoring them and withholding its proposals. Sending the proposals at half speed cost up to 5.2 s.

**Cause.** The victims have too little stake to end the term. They asked their peers only after a stall, and each answer ended that stall. The clock of the inclusion
bound advances with blocks, so each of its steps took another stall. At half speed there was no stall at all.

**Fix.** A validator also probes when chain time has fallen behind by another stall margin. If an answer has a valid commit certificate for a block that it lacks,
it subscribes to the sender for 1.5 s, as an observer would, and keeps probing. A source that delivers late is thus joined by one that is ahead of it. No deadline or complaint has changed.

The p99 in ms, with 20 validators in five simulated regions, for seeds 1 and 26,000,000 to 26,000,003:

| Version | Withheld | At half speed |
| --- | --- | --- |
| Before | 3,027 and 3,089, in the two seeds that were noted | 3,576 to 5,165 |
| Probing after a lag of one progress timeout | 1,992 to 2,129 | 1,599 to 1,662 |
| **Probing after a lag of one stall margin** | 1,578 to 1,868 | 1,555 to 1,689 |

**Cost.** A validator that misses blocks can receive up to five copies of each for 1.5 s. Under load that could saturate a slow link, so it subscribes only while blocks average
at most 40 KiB and the chain carries at most 2 MB/s. Above that, which a leader can cause by [padding](padding-delays-transfers.md), the delay is as before.

**Tests.** `a_leader_that_withholds_proposals_from_censored_validators_leaves_the_p99_under_2_s` and
`a_leader_that_serves_censored_validators_at_half_speed_leaves_the_p99_under_2_s` in `crates/simulator/tests/scenarios/minority.rs`.
