//! Signatures of a rehearsal, which has the name of the production chain and another genesis.

use handoff_crypto::SigningKey;
use handoff_ledger::testing::{
    TestChain, build_parameters, build_transfer, derive_account, derive_keys,
};
use handoff_types::{ConflictingVotes, Parameters, Term, TransactionBody, VoteKind};

/// A specification from before release 0.5.0 has no suffix in its name.
fn build_chains(has_name_suffix: bool) -> [TestChain; 2] {
    let chains = [10_000, 20_000].map(|epoch_duration_ms| {
        let TestChain { genesis, balances, .. } =
            TestChain::new(10, Parameters { epoch_duration_ms, ..build_parameters() });
        let spec = if has_name_suffix { genesis.spec.append_name_suffix() } else { genesis.spec };
        let mut chain = TestChain::from_spec(spec, balances);
        chain.genesis.spec.verify().expect("the registrations are valid for the base name");
        chain.term = Term::FIRST;
        chain
    });
    assert_ne!(chains[0].genesis.compute_hash(), chains[1].genesis.compute_hash());
    chains
}

fn assert_transfer_is_not_replayable([mut rehearsal, production]: [TestChain; 2]) {
    let key = SigningKey::from_seed(&[1; 32]);
    let body = rehearsal.build_transaction(5, build_transfer(6, 500)).body;
    let rehearsal_id = rehearsal.genesis.spec.get_chain_id();
    let transfer =
        TransactionBody { sender: key.get_public_key(), ..body }.sign(&rehearsal_id, &key);
    transfer.clone().verify(&rehearsal_id).unwrap();
    let result = transfer.verify(&production.genesis.spec.get_chain_id());
    assert!(result.is_err(), "the rehearsal's transfer is valid in production");
}

fn assert_votes_do_not_conflict(mut chains: [TestChain; 2]) {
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

#[test]
fn a_transfer_is_invalid_on_another_chain_with_the_same_name() {
    assert_transfer_is_not_replayable(build_chains(true));
}

#[test]
fn votes_on_two_chains_with_the_same_name_are_no_conflict() {
    assert_votes_do_not_conflict(build_chains(true));
}

/// A released client signs the same bytes for both chains, and each chain must accept them.
#[test]
#[should_panic(expected = "the rehearsal's transfer is valid in production")]
fn a_transfer_is_invalid_on_another_chain_from_before_0_5_0() {
    assert_transfer_is_not_replayable(build_chains(false));
}

/// The votes that earlier releases have signed cover only the chain id.
#[test]
#[should_panic(expected = "honest votes on two chains prove double signing")]
fn votes_on_two_chains_from_before_0_5_0_are_no_conflict() {
    assert_votes_do_not_conflict(build_chains(false));
}
