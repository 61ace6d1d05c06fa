//! Blocks of earlier releases replay exactly, and the current rules continue from their state.

use std::convert::Infallible;

use handoff_chain::Chain;
use handoff_ledger::testing::{TestChain, build_parameters, build_transfer, derive_account};
use handoff_ledger::{FEE_ACCOUNT, Ledger, LedgerQueries};
use handoff_types::{
    Action, Amount, Epoch, Outcome, ParameterChanges, Parameters, Proposal, ProtocolVersion,
    Randomness, Rejection, Stake, Term, UNKNOWN_ROUND_TRIP_MS, decode, encode,
};

use crate::governance::expect_change;
use crate::limits::commit_placement;
use crate::owners::build_offer;
use crate::staking::build_join;

/// The accounts from 10 on have no balance at genesis.
const ACCOUNT_COUNT: usize = 14;

pub fn start_legacy_chain(parameters: Parameters) -> TestChain {
    let mut chain = TestChain::new(10, parameters);
    (chain.term, chain.protocol_version) = (Term::FIRST, ProtocolVersion::V2);
    chain.commit_block(Vec::new(), None);
    chain
}

fn sample_action(chain: &TestChain, sender: u64, randomness: &mut Randomness) -> Action {
    let other = randomness.sample_index(ACCOUNT_COUNT) as u64;
    let (account, epoch) = (derive_account(other), chain.ledger.get_view().get_epoch().next());
    let stake = 5 + randomness.sample_index(150) as u64;
    let changes = ParameterChanges {
        transaction_fee: Some(Amount((other % 3).into())),
        max_validators: Some(4 + other as u16 % 3),
        ..ParameterChanges::default()
    };
    let proposal = Box::new(match randomness.sample_index(3) {
        0 => Proposal::Drop { epoch, accounts: vec![account] },
        1 => Proposal::Remove { accounts: vec![account] },
        _ => Proposal::SetParameters { changes },
    });
    match randomness.sample_index(12) {
        0 => build_transfer(other, 400_000),
        1..=3 => build_join(sender, other, stake),
        4 => Action::Leave {},
        5 => Action::SetStake { stake: Stake(stake) },
        6 => Action::RotateKeys { keys: TestChain::prove_keys(sender, other) },
        7 => Action::SetAddress { address: format!("host-{other}.invalid:1") },
        8 => Action::Withdraw { epoch },
        9 => Action::SetOwner { owner: account },
        10 => Action::RetractVote { proposal },
        _ => Action::Vote { proposal },
    }
}

/// Commits every kind of action in every phase. All accounts send each vote.
fn run_random_workload(chain: &mut TestChain, seed: u64) {
    let randomness = &mut Randomness::from_seed(seed);
    for step_index in 0..400 {
        let sender = randomness.sample_index(ACCOUNT_COUNT) as u64;
        let action = sample_action(chain, sender, randomness);
        let is_vote = matches!(action, Action::Vote { .. });
        let senders = if is_vote { 0..ACCOUNT_COUNT as u64 } else { sender..sender + 1 };
        let transactions =
            senders.map(|sender| chain.build_transaction(sender, action.clone())).collect();
        chain.commit_block(transactions, None);
        // Release 0.4.0 records no offers.
        for (account, new_owner) in chain.ledger.summarize_governance().ownership_offers {
            let mut acceptance = chain.build_transaction(0, Action::AcceptOwnership { account });
            acceptance.body.sender = new_owner;
            chain.commit_block(vec![acceptance], None);
        }
        chain.time_ms += 200;
        if step_index % 130 == 129 {
            chain.finish_epoch();
        }
    }
}

/// The code of release 0.4.0 computed the expected roots from the same workloads.
#[test]
fn blocks_of_release_0_4_0_replay_to_its_state_roots() {
    let compute_root = |seed| {
        let (transaction_fee, max_validators) = (Amount(u128::from(seed) % 2), 4 + seed as u16 / 8);
        let mut chain = start_legacy_chain(Parameters {
            transaction_fee,
            max_validators,
            ..build_parameters()
        });
        for _ in 0..seed % 3 {
            commit_placement(&mut chain, [UNKNOWN_ROUND_TRIP_MS, 90, 20, 10]);
        }
        run_random_workload(&mut chain, seed);
        chain.ledger.compute_checkpoint().state_root.to_string()[..16].to_owned()
    };
    let expected = [
        "85afec4597c720e8",
        "006d26740b871097",
        "ff94029914c8ac90",
        "25e5adf03392f856",
        "c78c12e4e0e51510",
        "6b2ecb3823340b78",
        "0728504eba0c9037",
        "4453f901157ed43f",
        "476ff7f482a514ce",
        "76578611193516a8",
        "195133b6d90704c0",
        "a623e1bd6397360d",
    ];
    assert_eq!((0..12).map(compute_root).collect::<Vec<_>>(), expected);
}

#[test]
fn nodes_that_upgrade_at_different_heights_compute_one_state_and_every_fee() {
    for seed in 0..6 {
        let mut chain =
            start_legacy_chain(Parameters { transaction_fee: Amount(1), ..build_parameters() });
        run_random_workload(&mut chain, seed);
        let (legacy_block_count, supply) = (chain.history.len(), chain.ledger.compute_supply());
        let legacy_fees = chain.ledger.get_balance(&FEE_ACCOUNT);
        if seed % 2 == 1 {
            chain.protocol_version = ProtocolVersion::V3;
            run_random_workload(&mut chain, seed + 200);
        }
        chain.protocol_version = ProtocolVersion::default();
        run_random_workload(&mut chain, seed + 100);
        assert_eq!(chain.ledger.compute_supply(), supply, "seed {seed}");

        let entries =
            chain.history[legacy_block_count..].iter().flat_map(|(_, executed)| &executed.entries);
        let fees: u128 = entries.map(|entry| chain.ledger.get_paid_fee(entry).unwrap().0).sum();
        assert_eq!(chain.ledger.get_balance(&FEE_ACCOUNT).0, legacy_fees.0 + fees, "seed {seed}");

        let snapshots =
            chain.history.iter().filter_map(|(_, executed)| executed.checkpoint.as_ref());
        for snapshot in snapshots.step_by(70) {
            let chunks = snapshot.encode_chunks().map(Ok::<_, Infallible>);
            let mut restored = Chain::from_chunks::<Ledger>(chunks).unwrap();
            for (block, _) in &chain.history[snapshot.get_head().height.0 as usize..] {
                restored.execute_block(&decode(&encode(block)).unwrap());
            }
            assert_eq!(
                restored.compute_checkpoint(),
                chain.ledger.compute_checkpoint(),
                "seed {seed}"
            );
        }
    }
}

#[test]
fn an_owner_change_of_release_0_4_0_gives_the_new_owner_the_frozen_member() {
    let mut chain = start_legacy_chain(build_parameters());
    chain.advance_phase();
    assert_eq!(chain.commit_action(0, build_offer(8)), expect_change(2));
    chain.protocol_version = ProtocolVersion::default();
    chain.time_ms += 5000;
    let outcomes =
        [0, 8].map(|seed| chain.commit_action(seed, Action::Withdraw { epoch: Epoch(1) }));
    assert_eq!(outcomes, [Outcome::Rejected(Rejection::NotValidator), expect_change(1)]);
}

/// The code of commit `6d5550b` computed the expected roots from the same workloads.
#[test]
fn blocks_of_commit_6d5550b_replay_to_its_state_roots() {
    let compute_root = |seed| {
        let (transaction_fee, max_validators) = (Amount(u128::from(seed) % 2), 4 + seed as u16 / 8);
        let parameters = Parameters { transaction_fee, max_validators, ..build_parameters() };
        let mut chain =
            start_legacy_chain(Parameters { has_stake_limits: seed % 4 < 2, ..parameters });
        if seed % 3 == 0 {
            run_random_workload(&mut chain, seed + 100);
        }
        chain.protocol_version = ProtocolVersion::V3;
        for (account, voter) in
            (0..ACCOUNT_COUNT as u64).flat_map(|account| (0..4).map(move |voter| (account, voter)))
        {
            let proposal = Proposal::Admit { account: derive_account(account), stake: Stake(120) };
            let vote =
                chain.build_transaction(voter, Action::Vote { proposal: Box::new(proposal) });
            chain.commit_block(vec![vote], None);
        }
        run_random_workload(&mut chain, seed);
        chain.ledger.compute_checkpoint().state_root.to_string()[..16].to_owned()
    };
    let expected = [
        "9a7530588f218a55",
        "e1d49fe847760388",
        "9b5b6955a4969b69",
        "917c7db3c1f30669",
        "b7a6e8c6ddd8c72f",
        "6e0d49d8cc5e9565",
        "393c3ac6cca75549",
        "4c98ab50939d3a01",
        "fbfbd66dbf633a58",
        "dfd8b29f19b5e2dc",
        "e3eebdad3b0270c2",
        "e9117b71f732d223",
    ];
    assert_eq!((0..12).map(compute_root).collect::<Vec<_>>(), expected);
}
