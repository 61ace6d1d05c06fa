//! Signatures of a rehearsal, which has the name of the production chain and another genesis.

use handoff_chain::{Chain, Refusal};
use handoff_crypto::SigningKey;
use handoff_ledger::testing::{
    TestChain, build_parameters, build_transfer, derive_account, derive_keys,
};
use handoff_types::{
    Action, Amount, ConflictingVotes, Epoch, Outcome, Parameters, Proposal, Rejection, Term,
    TransactionBody, VoteKind,
};

use crate::governance::pass_proposal;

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

pub fn restore_snapshot(chain: &TestChain) -> Chain {
    let chunks = chain.ledger.encode_chunks().map(Ok::<_, std::convert::Infallible>);
    Chain::from_chunks::<handoff_ledger::Ledger>(chunks).unwrap()
}

fn fund_account(chain: &mut TestChain, key: &SigningKey) {
    let (recipient, reference) = (key.get_public_key(), String::new());
    chain.commit_action(5, Action::Transfer { recipient, amount: Amount(1000), reference });
}

fn build_body(chain: &mut TestChain, key: &SigningKey) -> TransactionBody {
    let body = chain.build_transaction(5, build_transfer(6, 1)).body;
    TransactionBody { sender: key.get_public_key(), ..body }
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

/// The owners of production have voted, so no signature of any client for the rehearsal executes there.
#[test]
fn a_transfer_is_invalid_on_another_chain_from_before_0_5_0() {
    let [rehearsal, mut production] = build_chains(false);
    let key = SigningKey::from_seed(&[1; 32]);
    fund_account(&mut production, &key);
    pass_proposal(&mut production, Proposal::RequireBoundSignatures {});
    production.finish_epoch();
    let body = build_body(&mut production, &key);
    let bound = body.clone().sign(&rehearsal.genesis, &key);
    bound.clone().verify(&rehearsal.genesis).unwrap();
    assert!(
        bound.verify(&production.genesis).is_err(),
        "the bound transfer is valid in production"
    );
    let unbound = body.clone().sign(&rehearsal.genesis.spec.get_chain_id(), &key);
    let executed = production.commit_block(vec![unbound], None);
    assert!(executed.entries.is_empty(), "the unbound transfer executes in production");
    let own = body.sign(&production.genesis, &key);
    assert_eq!(production.commit_block(vec![own], None).entries[0].outcome, Outcome::Transferred);
}

/// A released client signs the same bytes for both chains, so only the vote can refuse them.
#[test]
fn unbound_signatures_execute_until_the_last_block_before_the_effective_epoch() {
    for is_frozen in [false, true] {
        let [rehearsal, mut chain] = build_chains(false);
        let (key, chain_id) =
            (SigningKey::from_seed(&[1; 32]), rehearsal.genesis.spec.get_chain_id());
        fund_account(&mut chain, &key);
        if is_frozen {
            chain.advance_phase();
        }
        let first_epoch = Epoch(1 + u64::from(is_frozen));
        let outcome = pass_proposal(&mut chain, Proposal::RequireBoundSignatures {});
        assert_eq!(outcome, Outcome::ProposalPassed { effective_epoch: first_epoch });
        let vote = Action::Vote { proposal: Proposal::RequireBoundSignatures {}.into() };
        assert_eq!(chain.commit_action(1, vote), Outcome::Rejected(Rejection::NoEffect));
        // Every block of each phase, and so of the tail, has one transfer of each kind.
        while chain.ledger.get_view().get_epoch() < first_epoch {
            let command = chain.prepare_step();
            let unbound = build_body(&mut chain, &key).sign(&chain_id, &key);
            let bound = build_body(&mut chain, &key).sign(&chain.genesis, &key);
            assert_eq!(chain.commit_block(vec![unbound, bound], command).entries.len(), 2);
        }
        let unbound = build_body(&mut chain, &key).sign(&chain_id, &key);
        let refusal = Err(Refusal::UnboundSignature { first_epoch });
        assert_eq!(chain.ledger.check_transaction(&unbound), refusal);
        assert_eq!(restore_snapshot(&chain).check_transaction(&unbound), refusal);
        assert!(chain.commit_block(vec![unbound], None).entries.is_empty());
    }
}

#[test]
fn a_transfer_executes_once_under_its_two_signatures() {
    let [_, mut chain] = build_chains(false);
    let (key, chain_id) = (SigningKey::from_seed(&[1; 32]), chain.genesis.spec.get_chain_id());
    fund_account(&mut chain, &key);
    pass_proposal(&mut chain, Proposal::RequireBoundSignatures {});
    chain.advance_phase();
    let [early, late] = [(); 2].map(|()| build_body(&mut chain, &key));
    let executed = chain.commit_block(vec![early.clone().sign(&chain_id, &key)], None);
    assert_eq!(executed.entries.len(), 1);
    chain.finish_epoch();
    let transfers = vec![
        early.sign(&chain.genesis, &key),
        late.clone().sign(&chain_id, &key),
        late.sign(&chain.genesis, &key),
    ];
    let entries = chain.commit_block(transfers.clone(), None).entries;
    assert_eq!(Vec::from_iter(entries.iter().map(|entry| &entry.transaction)), [&transfers[2]]);
}

#[test]
fn votes_on_two_chains_from_before_0_5_0_are_no_conflict() {
    (0..2).for_each(|epoch| assert_votes_do_not_conflict(build_chains(false), epoch));
}
