//! Signatures of a rehearsal, which has the name of the production chain and another genesis.

use handoff_crypto::SigningKey;
use handoff_ledger::testing::{
    TestChain, build_parameters, build_transfer, derive_account, derive_keys,
};
use handoff_types::{ConflictingVotes, Parameters, Term, TransactionBody, VoteKind};

fn build_chains() -> [TestChain; 2] {
    let chains = [10_000, 20_000].map(|epoch_duration_ms| {
        let TestChain { genesis, balances, .. } =
            TestChain::new(10, Parameters { epoch_duration_ms, ..build_parameters() });
        let mut chain = TestChain::from_spec(genesis.spec.append_name_suffix(), balances);
        chain.genesis.spec.verify().expect("the registrations are valid for the base name");
        chain.term = Term::FIRST;
        chain
    });
    assert_ne!(chains[0].genesis.compute_hash(), chains[1].genesis.compute_hash());
    chains
}

#[test]
fn a_transfer_is_invalid_on_another_chain_with_the_same_name() {
    let ([mut rehearsal, production], key) = (build_chains(), SigningKey::from_seed(&[1; 32]));
    let body = rehearsal.build_transaction(5, build_transfer(6, 500)).body;
    let rehearsal_id = rehearsal.genesis.spec.get_chain_id();
    let transfer =
        TransactionBody { sender: key.get_public_key(), ..body }.sign(&rehearsal_id, &key);
    transfer.clone().verify(&rehearsal_id).unwrap();
    let result = transfer.verify(&production.genesis.spec.get_chain_id());
    assert!(result.is_err(), "the rehearsal's transfer is valid in production");
}

#[test]
fn votes_on_two_chains_with_the_same_name_are_no_conflict() {
    let mut chains = build_chains();
    let votes = chains.each_mut().map(|chain| {
        let target = chain.build_block(Vec::new(), None).header.compute_vote_target();
        let message = target.encode_message(VoteKind::Commit, &chain.genesis.spec.get_chain_id());
        (target, derive_keys(0).expose_consensus_key().sign(&message))
    });
    let validators = chains[1].ledger.get_view().get_validators();
    let signer = validators.find_account(&derive_account(0)).unwrap();
    let result = ConflictingVotes { signer, votes }
        .verify(&chains[1].genesis.spec.get_chain_id(), validators);
    assert!(result.is_err(), "honest votes on two chains prove double signing");
}
