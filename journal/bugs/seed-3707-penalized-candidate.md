# Seed 3707: a leader skips a candidate that only it has penalized

**Found by** CI's search for a planted bug at `2efb8d25`. The seed also failed without the bug: `BoundedLatency: expected no timeout under honest leaders, found 1`.

**Cause.** The adversary sent an invalid signature to one replica, which then dropped all of its messages for 5 s, pongs included. That node led 0.4 s later, took the adversary for absent, and
handed over to the next candidate. The voters got the adversary's pongs and disputed the handover. The next term began 20 ms after it. No safety property fails.

This is [the remainder of seed 569](seed-569-disputed-handover.md), in which a candidate answers the voters and not the leader. That fix exempted pongs from the consensus layer's filter, and
the replica's penalty is a second filter in front of it.

**Rejected: exempting pongs from the penalty too.** If every node has penalized the candidate, all of them now skip it without a dispute. With the exemption, they would hand the term to a
validator whose proposals they drop.

**State.** Protocol version 6 has since gained presence proofs, which a voter forwards to the leader, so they pass the leader's penalty. That follows from reading the code: no test has a penalized candidate,
and later commits moved the seed off the fault.
