# Signatures were valid on every chain with the same name

**Symptom.** A model tester found this at `6d5550b`. A rehearsal's transfers were valid on any chain with the same name, and an honest
validator's votes on the two chains formed a valid proof of double signing.

**Cause.** The chain id hashes only the name, which the operators chose freely.

**Fix.** `genesis spec` appends 128 bits of the specification's hash to the name, and `genesis deal` refuses a specification without that
suffix, so the coordinator cannot reuse an id. The formula of the id and the file format are unchanged: a program that reads `chain_name`
from the genesis file or the status keeps working. Registrations precede the specification, so their proofs use the base name.

**Cost.** On a new chain, `keys prove`, offline signing and programs with a configured name need the full name. No fix can avoid that,
since a signature that depends only on the chosen name is the same on both chains. The testers' harnesses now read the name from the
specification. A specification cannot be edited after `genesis spec`. Existing chains keep their id, and so their exposure.

**Older chains.** Their transfers now have [bound signatures](../decisions/bound-signatures.md). The rest of this entry is the state at 0.5.0. A chain from before 0.5.0 cannot refuse another one's transfers. A released client signs the hash of the name and the body, so
for two chains with one name it produces the same bytes. Each chain must accept those bytes for its own clients, and nothing in them
shows which chain the signer meant. A new id would invalidate every released signer, light client and deployed contract. The exposure of a
transfer lasts until it expires, and needs one account key on both chains.

Votes could cover the genesis hash from some epoch on, but the released `verify-conflicts` would then refuse every true proof, and the votes
that were already signed would stay valid on both chains. This was not built. A validator that rotates its keys on one of the chains
ends the exposure of its later votes.

**Test.** The two tests named `*_from_before_0_5_0*` in `crates/ledger/tests/ledger/chain_id.rs` are the expected failures.
The fixed part has `two_ceremonies_with_the_same_inputs_have_different_chain_ids` and `a_dealer_sees_and_checks_what_it_agrees_to` in
`crates/cli/tests/api/ceremony.rs`, and the other two tests in `crates/ledger/tests/ledger/chain_id.rs`, whose set-up now appends the suffix as the
ceremony does.
