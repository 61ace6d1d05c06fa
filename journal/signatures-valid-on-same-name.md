# Signatures are valid on every chain with the same name

**Symptom.** A model tester found this at `6d5550b`. A rehearsal's transfers are valid on any chain with the same name, and an honest
validator's votes on the two chains form a valid proof of double signing.

**Cause.** The chain id hashes only the name.

**State.** The bug is open.

**Test.** `a_transfer_is_invalid_on_another_chain_with_the_same_name` and `votes_on_two_chains_with_the_same_name_are_no_conflict` in
`crates/ledger/tests/ledger/chain_id.rs` assert the right behavior, and are marked `should_panic`.
