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

/// Combines honest votes of both chains in `epoch`. Those of epoch 0 sign the chain id.
fn assert_votes_do_not_conflict(mut chains: [TestChain; 2], epoch: u64) {
    let votes = chains.each_mut().map(|chain| {
        (0..epoch).for_each(|_| chain.finish_epoch());
        let target = chain.build_block(Vec::new(), None).header.compute_vote_target();
        let domains = chain.ledger.get_view().build_vote_domains(&Default::default());
        let message = target.encode_message(VoteKind::Commit, &domains);
        (target, derive_keys(0).expose_consensus_key().sign(&message))
    });
    let (state, chain_id) =
        (chains[1].ledger.get_view(), chains[1].genesis.spec.find_unique_chain_id());
    let signer = state.get_validators().find_account(&derive_account(0)).unwrap();
    for generation_id in [None, Some(Default::default())] {
        let conflict = ConflictingVotes { signer, votes, generation_id };
        assert!(conflict.has_conflicting_targets());
        let result =
            conflict.verify(chain_id, state.compute_statement_hash(), state.get_validators());
        assert!(result.is_err(), "honest votes on two chains prove double signing");
    }
}

#[test]
fn a_transfer_is_invalid_on_another_chain_with_the_same_name() {
    assert_transfer_is_not_replayable(build_chains(true));
}

#[test]
fn votes_on_two_chains_with_the_same_name_are_no_conflict() {
    (0..2).for_each(|epoch| assert_votes_do_not_conflict(build_chains(true), epoch));
}

/// A released client signs the same bytes for both chains, and each chain must accept them.
#[test]
#[should_panic(expected = "the rehearsal's transfer is valid in production")]
fn a_transfer_is_invalid_on_another_chain_from_before_0_5_0() {
    assert_transfer_is_not_replayable(build_chains(false));
}

#[test]
fn votes_on_two_chains_from_before_0_5_0_are_no_conflict() {
    (0..2).for_each(|epoch| assert_votes_do_not_conflict(build_chains(false), epoch));
}
