# Seed 569 has a timeout under honest leaders

**Found by** the search for planted bugs: three of them stopped at seed 569, which also fails without them.

**Symptom.** `handoff-simulate --seed 569` reports `BoundedLatency: expected no timeout under honest leaders, found 1`. The leader ignores the sender of an invalid signature, and 0.7 s later
hands over. The voters complain with `OutOfTurn`, and the next term begins 16 ms after the handover. No safety property fails.

**Likely cause**, from the log alone. The leader passed over the Byzantine candidate that it ignores. The voters still get that candidate's pings answered, so they dispute the handover.
One Byzantine validator can then cost an honest successor its term.

**State.** Open. The check is unchanged. Whether 0.5.0 has the same behavior at another seed was not tested.
