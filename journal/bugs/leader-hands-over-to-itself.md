# A leader handed over to itself without end

**Found by** a model tester. A validator with 8% or 25% of stake named itself as the successor after two empty blocks. With 25 ms of link delay, no transfer
committed for as long as it went on.

**Cause.** Voters complained about the improper handover, but still voted for the next one. A complaint counts for one term, and a handover's certificate takes
two message delays while a view change takes three.

**Fix.** While a voter disputes a handover, it votes for no further handover. The term then lasts until the complaints end it.

Refusing only a handover to a validator that is no candidate was rejected on paper. A term has up to eight candidates, so a large validator is usually one, and could go on by
skipping the others. The fix covers that case too.

**Cost.** A voter whose dispute the others do not share can miss the votes for a handover within 2 s of the disputed one.

**Result.** The tester's script committed all 12 transfers, the first after 1.9 s.

**Test.** `a_leader_out_of_turn_cannot_evade_the_complaints_by_handing_over_again` in `crates/consensus/tests/rules/leadership.rs`.
