# Seed 569 has a timeout under honest leaders

**Found by** the search for planted bugs: three of them stopped at seed 569, which also fails without them.

**Symptom.** `handoff-simulate --seed 569` reports `BoundedLatency: expected no timeout under honest leaders, found 1`. The leader ignores the sender of an invalid signature, and 0.7 s later
hands over. The voters complain with `OutOfTurn`, and the next term begins 16 ms after the handover. No safety property fails.

**Cause.** After an invalid signature, the leader dropped every message of that validator, pongs included. So it took the next candidate for absent and passed over it. The voters had not
seen the signature, got that candidate's pongs, and disputed the handover. The rule is as in 0.5.0: the new messages only moved it into the first thousand seeds.

**Fix.** The leader counts such a validator's pongs, and so hands over to it. It still gives it no role and ignores its votes. The seed is a regression test.

**What remained,** by reasoning and without a test: a Byzantine candidate can answer the voters and stay silent toward the leader, with the same effect. That costs one view change, which is less than
the term that it could have wasted as the leader. A leader policy that lets the voters' evidence correct a skip, instead of punishing it, would remove it.

**Seed 4271** of `79cf726` probably shows that remainder. A generative adversary is a candidate, and two voters complain with `OutOfTurn` about an honest handover. The view change took 0.25 s.
I read the complaints and the proposals, and not the pongs. It was the only such failure in that day's searches, and 2,000 fresh seeds from 88,100,000 had none.

The next change of the block sizes moved that seed off the fault. So the expected failure is now scripted: the candidate sends nothing to one of four validators.

[Presence proofs](../decisions/presence-proofs.md) have removed that remainder.
