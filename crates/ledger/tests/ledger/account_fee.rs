use handoff_ledger::testing::*;
use handoff_ledger::{FEE_ACCOUNT, LedgerQueries, compute_default_account_fee, rewind_balance};
use handoff_types::*;

use crate::chain_id::restore_snapshot;
use crate::governance::pass_proposal;
use crate::transfers::create_empty_accounts;

const OVERDRAFT: Outcome = Outcome::Rejected(Rejection::InsufficientBalance);

fn start_chain(transaction_fee: u128, account_fee: u128) -> TestChain {
    let (transaction_fee, account_fee) = (Amount(transaction_fee), Amount(account_fee));
    TestChain::with_current_rules(
        10,
        Parameters { transaction_fee, account_fee, ..Parameters::default() },
    )
}

fn build_creation(account_fee: u128) -> Outcome {
    Outcome::AccountCreated { account_fee: Amount(account_fee) }
}

#[test]
fn only_the_transfer_that_creates_an_account_pays_the_account_fee() {
    for fee in [0, 3] {
        let mut chain = start_chain(fee, 100);
        let supply = chain.ledger.compute_supply();
        let last_amount = GENESIS_BALANCE.0 - 8 - 200 - 3 * fee;
        let mut entries = Vec::new();
        for (recipient, amount, expected_outcome, expected_fee) in [
            (98, u128::MAX, OVERDRAFT, fee),
            (98, GENESIS_BALANCE.0 - fee - 99, OVERDRAFT, fee),
            (99, 1, build_creation(100), 100),
            (99, 7, Outcome::Transferred, fee),
            (98, last_amount, build_creation(100), 100),
        ] {
            let transfer = chain.build_transaction(5, build_transfer(recipient, amount));
            let entry = chain.commit_block(vec![transfer], None).entries.remove(0);
            let actual = (entry.outcome.clone(), chain.ledger.get_paid_fee(&entry));
            assert_eq!(actual, (expected_outcome, Some(Amount(expected_fee))), "amount {amount}");
            entries.push(entry);
        }
        let accounts = [derive_account(5), derive_account(98), derive_account(99), FEE_ACCOUNT];
        let balances = accounts.map(|account| chain.ledger.get_balance(&account).0);
        assert_eq!(balances, [0, last_amount, 8, 200 + 3 * fee]);
        assert_eq!(rewind_balance(&chain.ledger, &accounts[0], &entries), Ok(GENESIS_BALANCE));
        assert_eq!(chain.ledger.compute_supply(), supply);
    }
}

#[test]
fn of_two_transfers_in_one_block_the_first_creates_the_account() {
    let mut chain = start_chain(0, 100);
    let transfers = [5, 6].map(|sender| chain.build_transaction(sender, build_transfer(99, 1)));
    let entries = chain.commit_block(transfers.into(), None).entries;
    let outcomes = Vec::from_iter(entries.iter().map(|entry| entry.outcome.clone()));
    assert_eq!(outcomes, [build_creation(100), Outcome::Transferred]);
}

#[test]
fn a_transaction_fee_that_covers_the_account_fee_leaves_the_log_of_release_0_5_0() {
    let mut chain = start_chain(100, 100);
    assert_eq!(chain.commit_action(5, build_transfer(99, 1)), Outcome::Transferred);
    assert_eq!(chain.ledger.get_balance(&FEE_ACCOUNT), Amount(100));
}

#[test]
fn a_sender_that_recycles_its_funds_loses_them_and_changes_no_cost_for_others() {
    let mut chain = start_chain(0, 1000);
    create_empty_accounts(&mut chain, 1, 5000);
    assert_eq!(chain.ledger.get_account_count(), 10 + 999 + 1, "the fee account is new too");
    assert_eq!(chain.ledger.get_balance(&derive_account(5)), Amount(1000));
    assert_eq!(chain.commit_action(6, build_transfer(99, 1)), build_creation(1000));
}

#[test]
fn a_vote_changes_the_account_fee_at_a_handoff() {
    let mut chain = start_chain(0, 0);
    let changes = ParameterChanges { account_fee: Some(Amount(9)), ..Default::default() };
    pass_proposal(&mut chain, Proposal::SetParameters { changes });
    assert_eq!(chain.commit_action(5, build_transfer(98, 1)), Outcome::Transferred);
    chain.finish_epoch();
    chain.ledger = restore_snapshot(&chain);
    assert_eq!(chain.commit_action(5, build_transfer(99, 1)), build_creation(9));
}

/// The chain has a fee that is negligible against its supply, which 0.5.0 took as the only limit.
#[test]
fn without_the_parameter_the_supply_sets_the_fee_after_the_free_accounts() {
    let mut spec = start_chain(1, 0).genesis.spec;
    let balances =
        Vec::from_iter((0..10).map(|seed| (derive_account(seed), Amount(10_u128.pow(15)))));
    spec.balances_hash = hash_balances(&balances);
    let mut chain = TestChain::from_spec(spec, balances);
    chain.term = Term::FIRST;
    create_empty_accounts(&mut chain, 1, 1_099_998);
    assert_eq!(chain.commit_action(6, build_transfer(97, 1)), Outcome::Transferred);
    assert_eq!(chain.ledger.get_account_count(), 10 + 1_100_000);
    assert_eq!(chain.commit_action(6, build_transfer(98, 1)), build_creation(1_000_001));
    chain.ledger = restore_snapshot(&chain);
    assert_eq!(chain.ledger.find_account_fee(), Some(Amount(1_000_001)));
    create_empty_accounts(&mut chain, 1, 200_000);
    assert_eq!(chain.commit_action(6, build_transfer(99, 1)), build_creation(1_000_001));
}

#[test]
fn by_default_200_million_accounts_cost_2_percent_of_the_supply_and_no_account_is_free() {
    let supply = 10_u128.pow(18);
    assert_eq!(compute_default_account_fee(Amount(supply)).0 * 200_000_000, supply / 50);
    assert_eq!(compute_default_account_fee(Amount(1)), Amount(1));
}

#[test]
fn the_account_fee_has_one_encoding_in_the_parameters_and_in_a_vote() {
    for (has_stake_limits, account_fee) in [(true, 0), (false, 0), (true, 1), (false, u128::MAX)] {
        let account_fee = Amount(account_fee);
        let parameters = Parameters { has_stake_limits, account_fee, ..Parameters::default() };
        assert_eq!(decode(&encode(&parameters)).ok(), Some(parameters));
        let has_stake_limits = has_stake_limits.then_some(false);
        let changes = ParameterChanges {
            has_stake_limits,
            account_fee: Some(account_fee),
            ..Default::default()
        };
        assert_eq!(decode(&encode(&changes)).ok(), Some(changes));
    }
    let mut bytes = encode(&Parameters {
        account_fee: Amount(1),
        has_stake_limits: false,
        ..Parameters::default()
    });
    assert_eq!(std::mem::take(&mut bytes[26]), 1);
    assert!(decode::<Parameters>(&bytes).is_err(), "an account fee of 0 must be omitted");
}
