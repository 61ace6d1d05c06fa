//! An earlier balance is exact or refused.

use handoff_ledger::testing::{
    GENESIS_BALANCE, TestChain, build_parameters, build_transfer, derive_account,
};
use handoff_ledger::{LedgerQueries, RewindError, rewind_balance};
use handoff_types::{
    Action, Amount, LogEntry, ParameterChanges, Parameters, Position, Proposal, Stake,
};

use crate::fees::start_chain_with_fee;
use crate::governance::pass_proposal;
use crate::upgrade::start_legacy_chain;

fn rewind_to(chain: &TestChain, seed: u64, log_size: u64) -> Result<Amount, RewindError> {
    let account = derive_account(seed);
    let entries = chain.history.iter().flat_map(|(_, executed)| &executed.entries);
    let entries: Vec<LogEntry> = entries
        .filter(|entry| {
            entry.position.0 >= log_size && entry.iter_accounts().any(|named| *named == account)
        })
        .cloned()
        .collect();
    rewind_balance(&chain.ledger, &account, &entries)
}

#[test]
fn every_earlier_balance_equals_the_one_that_the_ledger_had() {
    for fee in [0, 3] {
        assert_exact_balances(Amount(fee));
    }
}

fn assert_exact_balances(fee: Amount) {
    let mut chain = start_chain_with_fee(fee);
    let mut expected_balances = Vec::new();
    for (sender, recipient, amount) in
        [(8, 9, 5), (9, 8, 2), (8, 8, 7), (9, 8, u128::MAX), (7, 8, 1)]
    {
        expected_balances.push(chain.ledger.get_balance(&derive_account(8)));
        chain.commit_action(sender, build_transfer(recipient, amount));
    }
    chain.finish_epoch();
    for (log_size, expected) in (0..).zip(expected_balances) {
        assert_eq!(rewind_to(&chain, 8, log_size), Ok(expected));
    }
}

#[test]
fn a_stake_change_or_a_release_is_refused() {
    let mut chain = TestChain::new(10, build_parameters());
    let stake = chain.ledger.get_account(&derive_account(0)).bonded_stake;
    chain.commit_action(0, Action::SetStake { stake: Stake(stake.0 - 1) });
    assert_eq!(rewind_to(&chain, 0, 0), Err(RewindError::OpaqueEntry(Position(0))));
    assert!(rewind_to(&chain, 0, 1).is_ok());
    chain.finish_epoch();
    chain.time_ms += chain.ledger.get_parameters().unbonding_period_ms;
    chain.commit_action(1, build_transfer(2, 1));
    assert_eq!(rewind_to(&chain, 0, 1), Err(RewindError::ReleasedStake));
}

#[test]
fn a_rejection_of_release_0_4_0_that_may_not_have_paid_its_fee_is_refused() {
    let mut chain =
        start_legacy_chain(Parameters { transaction_fee: Amount(600_000), ..build_parameters() });
    chain.commit_action(8, build_transfer(9, u128::MAX));
    chain.protocol_version = Default::default();
    chain.commit_action(7, build_transfer(9, u128::MAX));
    assert_eq!(rewind_to(&chain, 7, 0), Ok(GENESIS_BALANCE));
    assert_eq!(rewind_to(&chain, 8, 0), Err(RewindError::UnknownFee(Position(0))));
    assert_eq!(rewind_to(&chain, 9, 0), Ok(chain.ledger.get_balance(&derive_account(9))));
}

#[test]
fn a_balance_before_a_change_of_the_fee_is_known_unless_release_0_4_0_changed_it() {
    let transaction_fee = Amount(3);
    let legacy_chain = start_legacy_chain(Parameters { transaction_fee, ..build_parameters() });
    for (mut chain, expected_first_balance) in [
        (start_chain_with_fee(transaction_fee), Ok(GENESIS_BALANCE)),
        (legacy_chain, Err(RewindError::UnknownFee(Position(0)))),
    ] {
        chain.commit_action(8, build_transfer(9, 1));
        let changes = ParameterChanges { transaction_fee: Some(Amount(4)), ..Default::default() };
        pass_proposal(&mut chain, Proposal::SetParameters { changes });
        chain.finish_epoch();
        let expected = chain.ledger.get_balance(&derive_account(8));
        chain.commit_action(8, build_transfer(9, 1));
        assert_eq!(rewind_to(&chain, 8, 1), Ok(expected));
        assert_eq!(rewind_to(&chain, 8, 0), expected_first_balance);
    }
}
