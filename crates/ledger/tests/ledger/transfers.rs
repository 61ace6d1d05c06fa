use handoff_chain::Chain;
use handoff_ledger::LedgerQueries;
use handoff_ledger::testing::*;
use handoff_ledger::{Ledger, LedgerError};
use handoff_types::merkle::Frontier;
use handoff_types::*;

use crate::governance::pass_proposal;

#[test]
fn transfers_move_balances_or_are_rejected() {
    let mut chain = TestChain::with_current_rules(10, build_parameters());
    let (all, overdraft) = (GENESIS_BALANCE.0, Outcome::Rejected(Rejection::InsufficientBalance));
    for (sender, recipient, amount, expected) in [
        (5, 6, all + 1, overdraft.clone()),
        (5, 6, u128::MAX, overdraft.clone()),
        (5, 5, all, Outcome::Transferred),
        (5, 99, all, Outcome::Transferred),
        (5, 6, 1, overdraft),
        (99, 6, 7, Outcome::Transferred),
    ] {
        assert_eq!(chain.commit_action(sender, build_transfer(recipient, amount)), expected);
    }
    let balances = [5, 6, 99].map(|seed| chain.ledger.get_balance(&derive_account(seed)).0);
    assert_eq!(balances, [0, all + 7, all - 7]);
    assert_eq!(chain.ledger.get_account_count(), 11);
    let mut frontier = Frontier::default();
    for (_, executed) in &chain.history {
        frontier.append_leaf(executed.entries[0].compute_leaf_hash());
    }
    assert_eq!(&frontier, chain.ledger.get_frontier());
    let unknown_sender_transfer = chain.build_transaction(98, build_transfer(6, 1));
    assert_eq!(chain.commit_block(vec![unknown_sender_transfer], None).entries, []);
}

#[test]
fn one_block_gives_the_result_of_one_block_for_each_transfer() {
    let [mut batched, mut single] =
        [(); 2].map(|()| TestChain::with_current_rules(10, build_parameters()));
    let mut randomness = Randomness::from_seed(1);
    let mut sample = |bound: usize| randomness.sample_index(bound) as u64;
    let transfers: Vec<_> = (0..1000)
        .map(|_| {
            let amount = GENESIS_BALANCE.0 / u128::from(1 + sample(8));
            batched.build_transaction(sample(30), build_transfer(sample(30), amount))
        })
        .collect();
    let entries = batched.commit_block(transfers.clone(), None).entries;
    let single_entries = transfers
        .into_iter()
        .flat_map(|transfer| single.commit_block(vec![transfer], None).entries);
    let get_result = |entry: LogEntry| (entry.transaction, entry.outcome);
    assert!(single_entries.map(get_result).eq(entries.iter().cloned().map(get_result)));
    let accepted_count =
        entries.iter().filter(|entry| entry.outcome == Outcome::Transferred).count();
    assert!((100..900).contains(&accepted_count), "{accepted_count} transfers were accepted");
    assert!(batched.ledger.iter_balances().eq(single.ledger.iter_balances()));
}

#[test]
fn a_spilled_replay_window_refuses_repetitions_and_keeps_its_snapshot() {
    let mut chain = TestChain::with_current_rules(10, build_parameters());
    let transfer = chain.build_transaction(5, build_transfer(6, 1));
    let build_transfers = |nonces: std::ops::Range<u64>| -> Vec<_> {
        let build_body = |nonce| TransactionBody { nonce: Nonce(nonce), ..transfer.body.clone() };
        nonces.map(|nonce| Transaction { body: build_body(nonce), ..transfer.clone() }).collect()
    };
    for start in (0..420_000).step_by(10_000) {
        chain.commit_block(build_transfers(start..start + 10_000), None);
        chain.history.clear();
        // The index is compacted several times.
        chain.time_ms += 500;
    }
    let (expected, file) = (Vec::from_iter(chain.ledger.encode_chunks()), tempfile::tempfile());
    let file = file.unwrap();
    chain.ledger.take_snapshot().spill_replay_window(&mut None, || file.try_clone()).unwrap();
    assert!(file.metadata().unwrap().len() > 16_000_000);
    assert!(chain.ledger.encode_chunks().eq(expected));
    let id = build_transfers(77..78)[0].body.compute_id(&ChainId::from_name("test"));
    assert_eq!(chain.ledger.find_position(&id), Some(Position(77)));
    assert_eq!(chain.commit_block(build_transfers(0..420_003), None).entries.len(), 3);
}

#[test]
fn transaction_commits_only_within_its_expiry_bounds() {
    let mut chain = TestChain::with_current_rules(10, build_parameters());
    let limit_ms = build_parameters().max_expiry_ms as i64;
    for (lifetime_ms, expected_count) in [(-1, 0), (0, 0), (1, 1), (limit_ms, 1), (limit_ms + 1, 0)]
    {
        let mut transaction = chain.build_transaction(5, build_transfer(6, 1));
        transaction.body.expires_at_ms = chain.time_ms.strict_add_signed(lifetime_ms);
        let executed = chain.commit_block(vec![transaction], None);
        assert_eq!(executed.entries.len(), expected_count, "lifetime {lifetime_ms}");
    }
}

#[test]
fn repeated_transaction_never_commits_again() {
    let mut chain = TestChain::with_current_rules(10, build_parameters());
    chain.time_ms += 500;
    let accepted = chain.build_transaction(5, build_transfer(6, 1));
    let rejected = chain.build_transaction(7, build_transfer(6, GENESIS_BALANCE.0 + 1));
    let transactions = vec![accepted.clone(), rejected.clone(), accepted.clone(), rejected];
    let ids = chain.commit_block(transactions.clone(), None).ids;
    chain.commit_action(5, build_transfer(7, 1));
    chain.finish_epoch();
    for offset_ms in [-1000, -1, 0, 1, 1000] {
        chain.time_ms = accepted.body.expires_at_ms.strict_add_signed(offset_ms);
        assert!(chain.commit_block(transactions.clone(), None).entries.is_empty());
        if offset_ms < 0 {
            assert_eq!(chain.ledger.find_position(&ids[1]), Some(Position(1)));
        }
    }
    assert_eq!(chain.ledger.find_position(&ids[0]), None, "expired ids are forgotten");
}

#[test]
fn indexes_find_every_item_after_growing() {
    let mut chain = TestChain::with_current_rules(1, build_parameters());
    let recipients = 1..40_000;
    let transfers =
        recipients.clone().map(|seed| chain.build_transaction(0, build_transfer(seed, 1)));
    let transfers = transfers.collect();
    let before = chain.ledger.take_snapshot();
    let executed = chain.commit_block(transfers, None);
    for (seed, id) in recipients.zip(&executed.ids) {
        assert_eq!(chain.ledger.get_balance(&derive_account(seed)), Amount(1));
        assert_eq!(before.get_balance(&derive_account(seed)), Amount(0));
        assert_eq!(chain.ledger.find_position(id), Some(Position(seed - 1)));
    }
    assert_eq!(before.get_balance(&derive_account(0)), GENESIS_BALANCE);
}

#[test]
fn genesis_rejects_invalid_balances() {
    let mut genesis = TestChain::with_current_rules(1, build_parameters()).genesis;
    let result = Chain::from_genesis::<Ledger>(&genesis, &build_balances(2));
    assert!(matches!(result, Err(LedgerError::BalancesHash { .. })));
    let mut load_balances = |balances: &[(u64, u128)]| {
        let balances: Vec<_> = balances
            .iter()
            .map(|(seed, amount)| (derive_account(*seed), Amount(*amount)))
            .collect();
        genesis.spec.balances_hash = hash_balances(&balances);
        Chain::from_genesis::<Ledger>(&genesis, &balances).map(|ledger| ledger.compute_supply())
    };
    assert!(matches!(load_balances(&[(7, 0), (7, 1)]), Err(LedgerError::DuplicateAccount(_))));
    assert!(matches!(load_balances(&[(7, u128::MAX - 399)]), Err(LedgerError::SupplyOverflow)));
    assert_eq!(load_balances(&[(7, u128::MAX - 400)]).unwrap(), Amount(u128::MAX));
}

/// An account tries to pass one unit through 1,000 new accounts and back.
#[test]
fn with_a_fee_each_new_account_costs_at_least_that_fee() {
    let parameters = Parameters { transaction_fee: Amount(1), ..Parameters::default() };
    let mut chain = TestChain::with_current_rules(10, parameters);
    let initial_count = chain.ledger.get_account_count();
    for recipient in 100..1100 {
        for (sender, recipient) in [(5, recipient), (recipient, 5)] {
            let transfer = chain.build_transaction(sender, build_transfer(recipient, 1));
            chain.commit_block(vec![transfer], None);
        }
    }
    let added_count = chain.ledger.get_account_count() - initial_count;
    let cost = GENESIS_BALANCE.0 - chain.ledger.get_balance(&derive_account(5)).0;
    assert_eq!(added_count, 1001, "the recipients and the fee account are new");
    assert!(cost >= 1000, "1000 accounts cost {cost}");
}

/// Passes `amount` through `count` new accounts and back to account 5. It keeps no history.
pub fn create_empty_accounts(chain: &mut TestChain, amount: u128, count: u64) {
    let first_seed = 100 + chain.ledger.get_account_count() as u64;
    for start in (0..count).step_by(5000) {
        let transfers = (start..count.min(start + 5000))
            .flat_map(|index| [(5, first_seed + index), (first_seed + index, 5)])
            .map(|(sender, to)| chain.build_transaction(sender, build_transfer(to, amount)))
            .collect();
        let block = chain.build_block(transfers, None);
        chain.ledger.execute_block(&block);
        chain.time_ms += 10_000;
    }
}

#[test]
fn in_blocks_of_v4_the_minimum_first_transfer_doubles() {
    let mut chain = TestChain::with_current_rules(10, Parameters::default());
    chain.protocol_version = ProtocolVersion::V4;
    for (amount, count, expected_count) in
        [(1, 1_150_000, 1_100_010), (3, 150_000, 1_200_010), (4, 10, 1_200_020)]
    {
        create_empty_accounts(&mut chain, amount, count);
        assert_eq!(chain.ledger.get_account_count(), expected_count, "amount {amount}");
    }
    assert_eq!(chain.commit_action(5, build_transfer(6, 1)), Outcome::Transferred);
    // The limit is part of the snapshot, and does not apply to a block of revision 3.
    let changes = ParameterChanges { transaction_fee: Some(Amount(1)), ..Default::default() };
    pass_proposal(&mut chain, Proposal::SetParameters { changes });
    let transfer = chain.build_transaction(5, build_transfer(99, 3));
    assert_eq!(chain.commit_block(vec![transfer], None).entries, []);
    chain.protocol_version = ProtocolVersion::V3;
    assert_eq!(chain.commit_action(5, build_transfer(98, 1)), Outcome::Transferred);
    chain.protocol_version = ProtocolVersion::V4;

    // A fee lifts the limit, and the count restarts when the fee is 0 again.
    chain.finish_epoch();
    assert_eq!(chain.commit_action(5, build_transfer(97, 1)), Outcome::Transferred);
    let changes = ParameterChanges { transaction_fee: Some(Amount(0)), ..Default::default() };
    pass_proposal(&mut chain, Proposal::SetParameters { changes });
    chain.finish_epoch();
    assert_eq!(chain.commit_action(5, build_transfer(96, 1)), Outcome::Transferred);
}

/// The balance of 1,000,000 covers the 20 minimums from 1 to 2^19.
#[test]
fn in_blocks_of_v4_a_whole_balance_creates_3_million_accounts_beyond_those_at_the_upgrade() {
    let mut chain = TestChain::with_current_rules(10, Parameters::default());
    chain.protocol_version = ProtocolVersion::V3;
    create_empty_accounts(&mut chain, 1, 5000);
    chain.protocol_version = ProtocolVersion::V4;
    create_empty_accounts(&mut chain, GENESIS_BALANCE.0, 3_010_000);
    assert_eq!(chain.ledger.get_account_count(), 3_005_010);
    let transfer = chain.build_transaction(5, build_transfer(99, GENESIS_BALANCE.0));
    assert_eq!(chain.commit_block(vec![transfer], None).entries, []);

    // The upgrade replaces that minimum with the default account fee.
    chain.protocol_version = ProtocolVersion::default();
    let expected = Outcome::AccountCreated { account_fee: Amount(1) };
    assert_eq!(chain.commit_action(6, build_transfer(99, 1)), expected);
}
