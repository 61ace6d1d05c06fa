# A successor that could not propose did not resign

**Found by** the simulator's seed 27,100,026. The quorum needed a validator with syncs of up to 3 s, and commits stopped for 24 s after a handoff.

**Cause.** Every node disputed a handover, and withheld its votes. The successor still proposed the next term's first rounds. A timeout certificate then overruled
the handover, and made the same node the leader, which could not propose those rounds again. Such a leader resigned only if it had voted in them, so the others waited for the commit timeout.

**Fix.** A leader also resigns if it has already proposed in the term that it must begin. That is a complaint, so no voting rule changes.

**Test.** `a_successor_that_proposed_without_voting_resigns_after_a_timeout` in `crates/simulator/tests/scenarios/seeds.rs` runs that seed. A later change of messages or timing may
move the seed off this case.
