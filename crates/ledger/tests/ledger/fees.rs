//! Every entry is paid for, and the state shows what each one paid.

use handoff_chain::Refusal;
use handoff_ledger::testing::{
    GENESIS_BALANCE, TestChain, build_parameters, build_transfer, derive_account,
};
use handoff_ledger::{FEE_ACCOUNT, LedgerQueries};
use handoff_types::{Action, Amount, Outcome, Parameters, Rejection};

use crate::governance::{commit_vote, expect_change, propose_removal, start_chain};
use crate::owners::change_owner;

pub fn start_chain_with_fee(transaction_fee: Amount) -> TestChain {
    start_chain(Parameters { transaction_fee, ..build_parameters() })
}

#[test]
fn every_entry_but_a_validators_vote_pays_the_fee() {
    let fee = Amount(600_000);
    let mut chain = start_chain_with_fee(fee);
    let supply = chain.ledger.compute_supply();
    let insufficient = Outcome::Rejected(Rejection::InsufficientBalance);
    assert_eq!(chain.commit_action(0, build_transfer(9, 400_000)), Outcome::Transferred);
    assert_eq!(chain.commit_action(5, build_transfer(9, 400_001)), insufficient);
    assert_eq!(commit_vote(&mut chain, 0, &propose_removal(1)), Outcome::VoteRecorded);
    commit_vote(&mut chain, 6, &propose_removal(1));
    assert_eq!(chain.ledger.get_balance(&FEE_ACCOUNT), Amount(3 * fee.0));
    assert_eq!(chain.ledger.compute_supply(), supply);
}

#[test]
fn a_transaction_gets_no_entry_until_its_sender_has_the_fee() {
    let fee = Amount(400_000);
    let mut chain = start_chain_with_fee(fee);
    let transfers: Vec<_> =
        (0..300).map(|_| chain.build_transaction(5, build_transfer(9, 1))).collect();
    assert_eq!(chain.commit_block(transfers.clone(), None).entries.len(), 2);
    let refusal = Refusal::UnpaidFee { balance: Amount(199_998), fee };
    assert_eq!(chain.ledger.check_transaction(&transfers[2]), Err(refusal));
    chain.commit_action(6, build_transfer(5, fee.0));
    let entries = chain.commit_block(transfers.clone(), None).entries;
    assert_eq!(
        (entries.len(), entries[0].position.0, &entries[0].transaction),
        (1, 3, &transfers[2])
    );
}

#[test]
fn an_owner_without_a_balance_accepts_a_validator_and_rotates_its_keys() {
    let mut chain = start_chain_with_fee(GENESIS_BALANCE);
    assert_eq!(change_owner(&mut chain, 0, 20), expect_change(1));
    assert!(!chain.ledger.has_account(&derive_account(20)));
    let rotation = Action::RotateKeys { keys: TestChain::prove_keys(20, 9) };
    assert_eq!(chain.commit_action(20, rotation), expect_change(1));
}

#[test]
fn a_validator_has_64_free_entries_and_gains_one_each_minute() {
    let mut chain = start_chain_with_fee(Amount(GENESIS_BALANCE.0 + 1));
    let retraction = Action::RetractVote { proposal: propose_removal(1).into() };
    for (sender, delay_ms, expected_count) in
        [(0, 0, 64), (0, 59_000, 0), (1, 0, 64), (0, 1000, 1), (0, 86_400_000, 64)]
    {
        chain.time_ms += delay_ms;
        let transactions =
            (0..100).map(|_| chain.build_transaction(sender, retraction.clone())).collect();
        assert_eq!(chain.commit_block(transactions, None).entries.len(), expected_count);
    }
    assert!(!chain.ledger.has_account(&FEE_ACCOUNT));
}
