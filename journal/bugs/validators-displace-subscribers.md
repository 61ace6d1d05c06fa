# Validators' subscriptions kept observers out

**Symptom.** A model suspected this from the code, and another reproduced it in the simulator. Sixteen validators with 21% of the stake subscribed to all others and sent an observer
nothing. Its transfers took up to 6.2 s, and less than 2 s without those subscriptions.

**Cause.** Each validator counted as its own source, so sixteen of them could hold every slot.

**Fix.** All current validators count as one source. While they hold the most slots, an observer takes one of theirs.

**Cost.** On a node whose slots are all taken, fewer validators get a feed. Sixteen addresses outside the set can still hold every slot, as the manual states.

**Tests.** `an_observer_answers_while_a_minority_subscribes_to_every_validator` in `crates/simulator/tests/scenarios/peer_state.rs`.
`an_observer_that_every_validator_refuses_still_answers` shows that a refusal alone stops no observer, and passed before the fix.
