# The proof of a later history covered only one epoch

**Symptom.** A model tester restored one validator to epoch 0 and three to epoch 1, without `--restored`. The first verified epoch 4, lost its source and followed
the others to epoch 1. They resumed after 30 s and acknowledged position 4 again, in 3 of 3 runs.

**Cause.** `TrustChain::verify_handoffs` reported only the first two handoffs and the last, and the journal kept one proof, for the node's epoch at the time.

**Fix.** Catch-up reports every verified handoff, and the floor's record keeps all of them from the node's epoch on. A node that has not recovered names its epoch
in a `FloorQuery` before each probe, and gets the proof for that epoch. The same review closed five smaller gaps:

- A lower checkpoint replaced a higher one of its epoch in the proof.
- A node that had recovered did not journal the later history that it verified, so a restart forgot it. The first fix still exempted every checkpoint of the node's
  own epoch, with which a model tester forked the chain again.
- No sync followed the record of a node below its floor.
- A node sent no proof for a second after it had fetched blocks from the restored peers.
- A node below its floor ignored the proof of a higher one.

**Cost.** The wire has one more message. The record takes about 430 bytes for each epoch that the node is behind, and costs a sync. Its limit is 4,096 statements.

**Failed attempt.** With the epoch in every probe, `honest_leaders_keep_their_terms_while_every_node_lacks_cpu_time` had one timeout, only because 8 more
bytes shifted its schedule. Other seeds of that study have such a timeout with or without this fix: 2 of 64 before it, and 3 of 40 with that attempt.

**Tests.** In the simulator's `rollback_evidence.rs`, these forked the chain before the fix:

- `no_validator_resumes_beside_a_peer_that_verified_its_floor_in_an_earlier_epoch`
- `no_validator_resumes_beside_a_peer_that_stays_in_an_earlier_epoch_with_its_floor`
- `the_floor_and_its_proof_for_a_later_epoch_survive_a_power_loss`
- `a_running_validator_journals_the_later_history_that_it_verifies`
- `a_running_validator_journals_a_checkpoint_that_is_ahead_in_its_own_epoch`

`crates/engine/src/replica/evidence.rs` tests the replacement of checkpoints and the limit.
