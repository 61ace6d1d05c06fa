//! One valid chain, from which the targets take their trusted state and their seeds.

use std::sync::LazyLock;

use handoff_ledger::testing::{TestChain, build_parameters, build_transfer, derive_account};
use handoff_types::{
    Action, BalanceProof, Epoch, LogEntry, Position, Proposal, Receipt, SignedHandoff, Stake,
};

/// Two handoffs and every kind of action. It ends between a transcript and its switch.
pub static CHAIN: LazyLock<TestChain> = LazyLock::new(|| {
    let mut chain = TestChain::new(12, build_parameters());
    for actions in [list_actions(), Vec::new()] {
        for (sender, action) in actions {
            chain.commit_action(sender, action);
        }
        for _ in 0..8 {
            let build_transaction =
                |seed| chain.build_transaction(seed, build_transfer(seed + 1, 5));
            let transactions = (0..10).map(build_transaction).collect();
            chain.commit_block(transactions, None);
        }
        chain.finish_epoch();
    }
    chain.advance_phase();
    chain.advance_phase();
    chain
});

/// Senders and their actions.
pub fn list_actions() -> Vec<(u64, Action)> {
    let address = "joiner.invalid:1".to_owned();
    let keys = TestChain::prove_keys(5, 5);
    let proposal = Box::new(Proposal::Remove { accounts: vec![derive_account(1)] });
    vec![
        (5, Action::Join { stake: Stake(100), keys, address: address.clone() }),
        (0, Action::Leave {}),
        (1, Action::SetStake { stake: Stake(50) }),
        (2, Action::RotateKeys { keys: TestChain::prove_keys(2, 9) }),
        (3, Action::SetAddress { address }),
        (3, Action::Vote { proposal: proposal.clone() }),
        (3, Action::RetractVote { proposal }),
        (3, Action::Withdraw { epoch: Epoch(1) }),
        (2, Action::SetOwner { owner: derive_account(11) }),
        (11, Action::AcceptOwnership { account: derive_account(2) }),
        (3, Action::Vote { proposal: Box::new(Proposal::FreezeNow { epoch: Epoch(0) }) }),
        (6, build_transfer(100, 7)),
    ]
}

/// Senders and the actions of version 6, which [`CHAIN`] decodes but does not execute.
pub fn list_operator_actions() -> Vec<(u64, Action)> {
    let metadata = Action::SetMetadata { name: "North".into(), contact: "a@b.example".into() };
    vec![
        (3, Action::SetOperator { operator: Some(derive_account(20)) }),
        (20, Action::Operate { account: derive_account(3), action: metadata.into() }),
        (3, Action::Resume {}),
    ]
}

pub fn list_entries() -> Vec<LogEntry> {
    CHAIN.history.iter().flat_map(|(_, executed)| executed.entries.clone()).collect()
}

pub fn list_handoffs() -> Vec<SignedHandoff> {
    CHAIN
        .ledger
        .iter_epoch_summaries(Epoch(1))
        .filter_map(|summary| summary.handoff.clone())
        .collect()
}

pub fn build_receipt() -> Receipt {
    let checkpoint = CHAIN.sign_checkpoint(CHAIN.ledger.compute_checkpoint());
    let (history, position) = (crate::storage::open_storage().history, Position(5));
    let proof = history.prove_inclusion(position, CHAIN.ledger.get_log_size()).unwrap();
    Receipt { entry: history.get_entry(position).unwrap(), proof, checkpoint }
}

pub fn build_proved_page(positions: &[u64], next_position: u64) -> handoff_types::ProvedPage {
    let history = crate::storage::open_storage().history;
    let subtrees =
        handoff_types::merkle::list_multiproof_subtrees(positions, CHAIN.ledger.get_log_size());
    let read_entry = |position: &u64| history.get_entry(Position(*position)).unwrap();
    handoff_types::ProvedPage {
        entries: positions.iter().map(read_entry).collect(),
        proof: history.read_subtree_roots(&subtrees).unwrap(),
        checkpoint: CHAIN.sign_checkpoint(CHAIN.ledger.compute_checkpoint()),
        next_position: Position(next_position),
    }
}

pub fn build_balance_proof() -> BalanceProof {
    let account = derive_account(1);
    let (balance, path) = handoff_ledger::prove_balance(&CHAIN.ledger, &account).unwrap();
    let checkpoint = CHAIN.sign_checkpoint(CHAIN.ledger.compute_checkpoint());
    BalanceProof { account, balance, path, checkpoint }
}
