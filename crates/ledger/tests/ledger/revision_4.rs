//! The rules that revision 4 corrects. Each test also shows how a block of revision 3 replays.

use std::fmt::Debug;

use handoff_chain::ChunkId;
use handoff_ledger::testing::{TestChain, build_parameters, build_transfer, derive_account};
use handoff_ledger::{FEE_ACCOUNT, LedgerQueries};
use handoff_staking::Staking;
use handoff_types::Outcome::{Rejected, VoteRecorded};
use handoff_types::{
    Action, Amount, Epoch, Outcome, ParameterChanges, Parameters, Proposal, ProtocolVersion,
    Rejection, Stake, UNKNOWN_ROUND_TRIP_MS,
};

use crate::governance::{
    commit_vote, expect_change, expect_pass, pass_proposal, propose_removal, start_chain,
};
use crate::limits::{commit_placement, set_stake};
use crate::owners::{build_acceptance, build_offer, change_owner};
use crate::staking::build_join;
use crate::upgrade::start_legacy_chain;

const WITHDRAWAL: Action = Action::Withdraw { epoch: Epoch(1) };

/// `expected` has the result of `run_scenario` under revision 3, and then under revision 4.
#[track_caller]
fn compare_revisions<T: Debug + PartialEq>(
    parameters: Parameters,
    expected: [T; 2],
    run_scenario: impl Fn(&mut TestChain) -> T,
) {
    let actual = [ProtocolVersion::V3, ProtocolVersion::V4].map(|protocol_version| {
        let mut chain = start_chain(parameters.clone());
        chain.protocol_version = protocol_version;
        run_scenario(&mut chain)
    });
    assert_eq!(actual, expected);
}

fn is_pending(chain: &TestChain, seed: u64) -> bool {
    chain.ledger.get_pending_validator(&derive_account(seed)).is_some()
}

#[test]
fn displacement_keeps_a_member_with_an_accepted_change_in_the_pending_set() {
    compare_revisions(
        Parameters { max_validators: 4, ..build_parameters() },
        [false, true],
        |chain| {
            chain.commit_action(3, set_stake(90));
            assert!(matches!(
                chain.commit_action(5, build_join(5, 5, 100)),
                Outcome::Displaced { .. }
            ));
            is_pending(chain, 3)
        },
    );
}

#[test]
fn admission_of_an_account_that_has_accepted_a_validator_is_revocable() {
    let expected = [Rejected(Rejection::NoEffect), expect_pass(0)];
    compare_revisions(
        build_parameters(),
        [(expected[0].clone(), 1), (expected[1].clone(), 0)],
        |chain| {
            let build_admission = |stake| Proposal::Admit { account: derive_account(8), stake };
            pass_proposal(chain, build_admission(Stake(5000)));
            change_owner(chain, 0, 8);
            let outcomes =
                [1, 2, 3].map(|voter| commit_vote(chain, voter, &build_admission(Stake(0))));
            (outcomes[2].clone(), chain.ledger.summarize_governance().admissions.len())
        },
    );
}

#[test]
fn owner_key_that_release_0_4_0_replaced_with_the_node_keys_loses_its_vote() {
    // The votes are those of old owner 0, of its successor 6, and of owner 3, which has left.
    for (changed_count, has_new_addresses, expected) in [
        (1, true, [false, true, true]),
        (2, false, [false, false, true]),
        (2, true, [false, false, true]),
    ] {
        compare_revisions(build_parameters(), [[true, false, true], expected], |chain| {
            let protocol_version =
                std::mem::replace(&mut chain.protocol_version, ProtocolVersion::V2);
            assert_eq!(chain.commit_action(3, Action::Leave {}), expect_change(1));
            for (old_owner, owner) in (0..changed_count).zip(6..) {
                chain.commit_action(old_owner, build_offer(owner));
                chain.commit_action(
                    owner,
                    Action::RotateKeys { keys: TestChain::prove_keys(owner, owner) },
                );
                if has_new_addresses {
                    chain.commit_action(
                        owner,
                        Action::SetAddress { address: format!("host-{owner}.invalid:1") },
                    );
                }
            }
            chain.protocol_version = protocol_version;
            let proposal = Proposal::FreezeNow { epoch: Epoch(0) };
            [0, 6, 3].map(|voter| commit_vote(chain, voter, &proposal) == VoteRecorded)
        });
    }
}

#[test]
fn owner_lock_outlasts_a_leave_while_a_set_contains_the_validator() {
    for (epoch_count, expected) in
        [(0, Rejected(Rejection::OwnerChangedRecently)), (2, Outcome::Transferred)]
    {
        compare_revisions(build_parameters(), [Outcome::Transferred, expected], |chain| {
            change_owner(chain, 0, 7);
            chain.finish_epoch();
            assert_eq!(chain.commit_action(7, Action::Leave {}), expect_change(2));
            (0..epoch_count).for_each(|_| chain.finish_epoch());
            chain.commit_action(7, build_join(7, 0, 100));
            chain.commit_action(7, build_offer(8))
        });
    }
}

#[test]
fn stake_change_meets_the_parameters_of_its_effective_epoch() {
    let (join, unchanged) = (build_join(5, 5, 50), ParameterChanges::default);
    for (changes, sender, action, rejection) in [
        (
            ParameterChanges { max_validators: Some(4), ..unchanged() },
            5,
            &join,
            Rejection::TooManyValidators,
        ),
        (
            ParameterChanges { min_stake: Some(Stake(60)), ..unchanged() },
            5,
            &join,
            Rejection::StakeTooLow,
        ),
        (
            ParameterChanges { min_stake: Some(Stake(60)), ..unchanged() },
            0,
            &set_stake(50),
            Rejection::StakeTooLow,
        ),
        (
            ParameterChanges { requires_join_approval: Some(true), ..unchanged() },
            5,
            &join,
            Rejection::JoinNotApproved,
        ),
        (
            ParameterChanges { min_validators: Some(4), ..unchanged() },
            0,
            &Action::Leave {},
            Rejection::TooFewValidators,
        ),
        (
            ParameterChanges { min_validators: Some(4), ..unchanged() },
            0,
            &WITHDRAWAL,
            Rejection::TooFewValidators,
        ),
    ] {
        compare_revisions(build_parameters(), [expect_change(1), Rejected(rejection)], |chain| {
            pass_proposal(chain, Proposal::SetParameters { changes: changes.clone() });
            if *action == WITHDRAWAL {
                chain.advance_phase();
                chain.time_ms += 5000;
            }
            chain.commit_action(sender, action.clone())
        });
    }
}

#[test]
fn owner_without_free_entries_pays_the_fee_and_its_entries_show_it() {
    let parameters = Parameters { transaction_fee: Amount(7), ..build_parameters() };
    compare_revisions(parameters, [(vec![], 0), (vec![Amount(7)], 7)], |chain| {
        let rotation = Action::RotateKeys { keys: TestChain::prove_keys(0, 9) };
        let retraction = Action::RetractVote { proposal: propose_removal(1).into() };
        let actions = std::iter::repeat_n(retraction, 64).chain([rotation]);
        let transactions = actions.map(|action| chain.build_transaction(0, action)).collect();
        let earlier_state = chain.ledger.take_snapshot();
        let entries = chain.commit_block(transactions, None).entries;
        assert!(entries.iter().all(|entry| earlier_state.get_paid_fee(entry).is_none()));
        // This also restores the state from its snapshot.
        commit_vote(chain, 1, &propose_removal(2));
        let fees: Vec<_> =
            entries.iter().map(|entry| chain.ledger.get_paid_fee(entry).unwrap()).collect();
        assert_eq!(fees[..64], [Amount(0); 64]);
        (fees[64..].to_vec(), chain.ledger.get_balance(&FEE_ACCOUNT).0)
    });
}

#[test]
fn rejected_acceptances_do_not_use_the_free_entries_of_the_offering_owner() {
    let parameters = Parameters { transaction_fee: Amount(7), ..build_parameters() };
    compare_revisions(parameters, [None, Some(Amount(0))], |chain| {
        chain.commit_action(0, build_offer(5));
        chain.commit_action(5, build_join(5, 5, 10));
        (0..64).for_each(|_| _ = chain.commit_action(5, build_acceptance(0)));
        let vote = chain.build_transaction(0, Action::Vote { proposal: propose_removal(1).into() });
        let entry = chain.commit_block(vec![vote], None).entries.pop()?;
        chain.ledger.get_paid_fee(&entry)
    });
}

#[test]
fn validator_that_returns_after_an_epoch_is_not_inactive() {
    compare_revisions(build_parameters(), [vec![derive_account(0)], vec![]], |chain| {
        (0..2).for_each(|_| commit_placement(chain, [UNKNOWN_ROUND_TRIP_MS, 1, 1, 1]));
        pass_proposal(chain, propose_removal(0));
        chain.advance_phase();
        assert_eq!(chain.commit_action(0, build_join(0, 0, 100)), expect_change(2));
        (0..2).for_each(|_| chain.finish_epoch());
        chain.ledger.summarize_governance().inactive_validators
    });
}

#[test]
fn removal_of_one_account_removes_one_validator() {
    compare_revisions(build_parameters(), [[false, false], [false, true]], |chain| {
        change_owner(chain, 0, 8);
        assert_eq!(chain.commit_action(0, build_join(0, 9, 50)), expect_change(1));
        pass_proposal(chain, propose_removal(0));
        [8, 0].map(|seed| is_pending(chain, seed))
    });
}

#[test]
fn displacing_joiner_cannot_free_its_slot_by_a_withdrawal() {
    let expected = [expect_change(1), Rejected(Rejection::DisplacementPending)];
    compare_revisions(Parameters { max_validators: 5, ..build_parameters() }, expected, |chain| {
        chain.commit_action(5, build_join(5, 5, 50));
        chain.advance_phase();
        chain.time_ms += 5000;
        chain.commit_action(5, Action::Leave {});
        chain.commit_action(6, build_join(6, 6, 10));
        assert!(matches!(chain.commit_action(5, build_join(5, 5, 101)), Outcome::Displaced { .. }));
        chain.commit_action(5, WITHDRAWAL)
    });
}

#[test]
fn dropped_stake_unbonds_from_its_effective_epoch_before_an_earlier_decrease() {
    compare_revisions(build_parameters(), [vec![10, 50], vec![10]], |chain| {
        chain.commit_action(5, build_join(5, 5, 50));
        chain.advance_phase();
        chain.time_ms += 5000;
        assert_eq!(chain.commit_action(0, set_stake(90)), expect_change(2));
        assert_eq!(chain.commit_action(5, WITHDRAWAL), expect_change(1));
        chain.finish_epoch();
        chain.time_ms += build_parameters().unbonding_period_ms;
        chain.commit_block(Vec::new(), None);
        chain.ledger.iter_unbonding_stake().map(|(_, amount)| amount.0).collect()
    });
}

/// Freezes `joiners`. The first transfers its validator to owner 8, which withdraws it.
fn withdraw_transferred_joiner(chain: &mut TestChain, joiners: &[u64]) {
    for seed in joiners {
        assert_eq!(chain.commit_action(*seed, build_join(*seed, *seed, 50)), expect_change(1));
    }
    chain.advance_phase();
    chain.time_ms += 5000;
    change_owner(chain, joiners[0], 8);
    assert_eq!(chain.commit_action(8, WITHDRAWAL), expect_change(1));
}

fn list_joiners_by_account() -> [u64; 3] {
    let mut joiners = [5, 6, 7];
    joiners.sort_by_key(|seed| derive_account(*seed));
    joiners
}

#[test]
fn account_of_a_dropped_member_names_no_validator_in_a_removal() {
    let expected = [expect_pass(2), Rejected(Rejection::NoEffect)];
    compare_revisions(build_parameters(), expected, |chain| {
        withdraw_transferred_joiner(chain, &[5]);
        chain.finish_epoch();
        assert_eq!(chain.commit_action(8, build_join(8, 5, 50)), expect_change(2));
        [1, 2, 3].map(|voter| commit_vote(chain, voter, &propose_removal(5)))[2].clone()
    });
}

#[test]
fn owner_of_a_dropped_member_controls_the_next_validator_that_it_accepts() {
    let expected = [Rejected(Rejection::NotValidator), VoteRecorded];
    compare_revisions(build_parameters(), expected, |chain| {
        let joiners = list_joiners_by_account();
        withdraw_transferred_joiner(chain, &joiners[..2]);
        assert_eq!(change_owner(chain, joiners[1], 8), expect_change(2));
        chain.finish_epoch();
        commit_vote(chain, 8, &propose_removal(0))
    });
}

#[test]
fn drop_of_revision_3_counts_an_owner_of_two_frozen_members_twice() {
    let parameters = Parameters { min_validators: 1, max_validators: 7, ..build_parameters() };
    let chain = &mut start_chain(Parameters { has_stake_limits: false, ..parameters });
    chain.protocol_version = ProtocolVersion::V3;
    let joiners = list_joiners_by_account();
    withdraw_transferred_joiner(chain, &joiners);
    change_owner(chain, joiners[1], 8);
    for sender in [8, 1, 2, 3] {
        assert_eq!(chain.commit_action(sender, Action::Leave {}), expect_change(2));
    }
    assert_eq!(change_owner(chain, joiners[2], 8), expect_change(2));
    let accounts = joiners[1..].iter().copied().map(derive_account).collect();
    let outcome = commit_vote(chain, 0, &Proposal::Drop { epoch: Epoch(1), accounts });
    assert_eq!(outcome, Rejected(Rejection::TooFewValidators));
}

#[test]
fn stake_that_a_dropped_member_unbonded_after_the_freeze_unbonds_from_the_epoch_of_the_drop() {
    for (action, owner) in [(Action::Leave {}, 5), (set_stake(40), 5), (set_stake(40), 8)] {
        compare_revisions(build_parameters(), [[2, 2], [2, 1]], |chain| {
            chain.commit_action(5, build_join(5, 5, 50));
            chain.advance_phase();
            chain.time_ms += 5000;
            assert_eq!(chain.commit_action(0, set_stake(90)), expect_change(2));
            assert_eq!(chain.commit_action(5, action.clone()), expect_change(2));
            if owner != 5 {
                change_owner(chain, 5, owner);
            }
            assert_eq!(chain.commit_action(owner, WITHDRAWAL), expect_change(1));
            let accounts = [0, 5].map(|seed| chain.ledger.get_account(&derive_account(seed)));
            accounts.map(|account| account.unbondings[0].effective_epoch.0)
        });
    }
}

/// On release 0.4.0, owner 6 replaces owner 0 and its node keys, and then `actions` commit.
fn replace_owner_before_migration(actions: &[(u64, Action)]) -> TestChain {
    let mut chain = start_legacy_chain(build_parameters());
    let rotation = Action::RotateKeys { keys: TestChain::prove_keys(6, 6) };
    for (sender, action) in [(0, build_offer(6)), (6, rotation)].iter().chain(actions) {
        assert_eq!(chain.commit_action(*sender, action.clone()), expect_change(1));
    }
    chain
}

fn can_vote_after_upgrade(mut chain: TestChain, voter: u64) -> bool {
    chain.protocol_version = ProtocolVersion::V4;
    let epoch = chain.ledger.get_view().get_epoch();
    commit_vote(&mut chain, voter, &Proposal::FreezeNow { epoch }) == VoteRecorded
}

fn can_vote_after_migration(actions: &[(u64, Action)], voter: u64) -> bool {
    can_vote_after_upgrade(replace_owner_before_migration(actions), voter)
}

/// Like [`can_vote_after_migration`], but upgrades only once no change of owner is listed as pending.
fn can_vote_after_checked_upgrade(actions: &[(u64, Action)], voter: u64) -> bool {
    let mut chain = replace_owner_before_migration(actions);
    assert!(
        Staking::find_in_snapshot(&chain.ledger)
            .unwrap()
            .list_pending_owners(chain.ledger.get_view())
            .contains(&derive_account(6))
    );
    chain.finish_epoch();
    assert_eq!(
        Staking::find_in_snapshot(&chain.ledger)
            .unwrap()
            .list_pending_owners(chain.ledger.get_view()),
        [].into()
    );
    can_vote_after_upgrade(chain, voter)
}

#[test]
fn migration_gives_no_vote_to_a_joiner_that_copied_an_address() {
    let actions = [
        (6, Action::SetAddress { address: "moved.invalid:1".into() }),
        (5, build_join(5, 5, 10)),
        (5, Action::SetAddress { address: "validator-0.invalid:1".into() }),
        (5, build_offer(8)),
    ];
    assert!(!can_vote_after_migration(&actions, 8));
}

#[test]
fn migration_gives_no_vote_to_a_joiner_after_the_new_owner_has_rejoined() {
    let actions = [
        (6, Action::Leave {}),
        (6, build_join(6, 6, 100)),
        (5, build_join(5, 5, 10)),
        (5, build_offer(8)),
    ];
    assert!(!can_vote_after_migration(&actions, 8));
}

#[test]
fn a_checked_upgrade_identifies_a_new_owner_among_two_candidates() {
    let actions = [(5, build_join(5, 5, 10)), (5, build_offer(8))];
    assert!(can_vote_after_checked_upgrade(&actions, 6), "the new owner has no vote");
}

#[test]
fn migration_ends_the_vote_of_a_replaced_owner_that_has_joined_again() {
    let actions = [(0, build_join(0, 9, 10))];
    assert!(can_vote_after_migration(&actions, 6), "the new owner has no vote");
    assert!(!can_vote_after_migration(&actions, 0), "the replaced owner key votes");
}

#[test]
fn a_checked_upgrade_ends_the_vote_of_a_replaced_owner_that_has_unbonded_as_much_as_its_stake() {
    let actions = vec![[(0, build_join(0, 9, 25)), (0, Action::Leave {})]; 4].concat();
    assert!(!can_vote_after_checked_upgrade(&actions, 0), "the replaced owner key votes");
}

#[test]
fn a_change_of_owner_is_listed_as_pending_although_the_new_owner_has_left() {
    let mut actions = vec![[(0, build_join(0, 9, 25)), (0, Action::Leave {})]; 4].concat();
    actions.extend([(5, build_join(5, 5, 10)), (6, Action::Leave {})]);
    assert!(!can_vote_after_checked_upgrade(&actions, 0), "the replaced owner key votes");
}

#[test]
fn joins_and_the_leaves_of_members_are_not_listed_as_changes_of_owner() {
    let mut chain = start_legacy_chain(build_parameters());
    for (sender, action) in [(5, build_join(5, 5, 100)), (0, Action::Leave {}), (1, set_stake(90))]
    {
        assert_eq!(chain.commit_action(sender, action), expect_change(1));
    }
    assert_eq!(
        Staking::find_in_snapshot(&chain.ledger)
            .unwrap()
            .list_pending_owners(chain.ledger.get_view()),
        [].into()
    );
}

#[test]
fn upgrade_ends_the_vote_of_a_replaced_owner_that_revision_3_has_migrated() {
    let mut chain = start_legacy_chain(build_parameters());
    chain.commit_action(0, build_offer(6));
    chain.commit_action(6, Action::RotateKeys { keys: TestChain::prove_keys(6, 6) });
    chain.protocol_version = ProtocolVersion::V3;
    chain.commit_action(1, set_stake(99));
    chain.protocol_version = ProtocolVersion::V4;
    let outcome = commit_vote(&mut chain, 0, &propose_removal(1));
    assert_ne!(outcome, VoteRecorded, "the replaced owner key votes");
    assert_eq!(commit_vote(&mut chain, 6, &propose_removal(1)), VoteRecorded);
}

#[test]
fn upgrade_keeps_the_vote_of_an_owner_that_revision_3_has_recorded() {
    let mut chain = start_chain(build_parameters());
    chain.protocol_version = ProtocolVersion::V3;
    chain.commit_action(0, set_stake(90));
    change_owner(&mut chain, 0, 6);
    assert_eq!(chain.commit_action(6, Action::Leave {}), expect_change(1));
    chain.protocol_version = ProtocolVersion::V4;
    assert_eq!(commit_vote(&mut chain, 6, &Proposal::FreezeNow { epoch: Epoch(0) }), VoteRecorded);
}

/// Returns the ledger's chunks after one block of release 0.4.0 that accepts all `actions`.
fn encode_legacy_state(actions: Vec<(u64, Action)>) -> Vec<Option<Vec<u8>>> {
    let mut chain =
        start_legacy_chain(Parameters { has_stake_limits: false, ..build_parameters() });
    let transactions =
        actions.into_iter().map(|(seed, action)| chain.build_transaction(seed, action));
    let transactions = transactions.collect();
    for entry in chain.commit_block(transactions, None).entries {
        assert!(!matches!(entry.outcome, Rejected(_)), "{entry:?}");
    }
    [ChunkId::ApplicationValue, ChunkId::ApplicationQueue(0), ChunkId::ApplicationTable(0)]
        .map(|id| chain.ledger.encode_chunk(id))
        .into()
}

/// Each pair of histories gives the vote of member 0 to different keys. No migration can therefore
/// pass the expected failures above.
#[test]
fn release_0_4_0_has_one_state_for_histories_with_different_owners() {
    let build_changes = |old_owner, owner| {
        let rotation = Action::RotateKeys { keys: TestChain::prove_keys(owner, owner) };
        let relocation = Action::SetAddress { address: format!("host-{owner}.invalid:1") };
        vec![(old_owner, build_offer(owner)), (owner, rotation), (owner, relocation)]
    };
    let (join, leave) = (vec![(5, build_join(5, 5, 100))], vec![(0, Action::Leave {})]);
    let (rejoin, payment) = (vec![(0, build_join(0, 9, 100))], vec![(0, build_transfer(5, 100))]);
    for histories in [
        [
            [build_changes(0, 6), join.clone(), build_changes(5, 8)].concat(),
            [build_changes(0, 8), join.clone(), build_changes(5, 6)].concat(),
        ],
        [
            [build_changes(0, 6), rejoin, leave.clone()].concat(),
            [payment, join, build_changes(5, 6), leave].concat(),
        ],
    ] {
        let [first_state, second_state] = histories.map(encode_legacy_state);
        assert_eq!(first_state, second_state);
    }
}

#[test]
fn decreases_of_one_account_for_one_epoch_take_at_most_16_queue_items() {
    compare_revisions(build_parameters(), [(41, 41), (17, 41)], |chain| {
        (60..100).rev().for_each(|stake| _ = chain.commit_action(0, set_stake(stake)));
        chain.advance_phase();
        assert_eq!(chain.commit_action(0, set_stake(59)), expect_change(2));
        let unbondings = chain.ledger.get_account(&derive_account(0)).unbondings;
        (unbondings.len(), unbondings.iter().map(|unbonding| unbonding.amount.0).sum::<u128>())
    });
}

#[test]
fn upgrade_clears_the_inactivity_of_a_validator_that_returned_under_revision_3() {
    let chain = &mut start_chain(build_parameters());
    chain.protocol_version = ProtocolVersion::V3;
    (0..2).for_each(|_| commit_placement(chain, [UNKNOWN_ROUND_TRIP_MS, 1, 1, 1]));
    pass_proposal(chain, propose_removal(0));
    chain.advance_phase();
    assert_eq!(chain.commit_action(0, build_join(0, 0, 100)), expect_change(2));
    (0..2).for_each(|_| chain.finish_epoch());
    chain.protocol_version = ProtocolVersion::V4;
    chain.finish_epoch();
    let inactive_validators = chain.ledger.summarize_governance().inactive_validators;
    assert_eq!(inactive_validators, [], "the returned validator is inactive");
}

#[test]
fn upgrade_keeps_the_inactivity_of_a_validator_that_has_stayed_in_the_set() {
    for epoch_count in 0..3 {
        let chain = &mut start_chain(build_parameters());
        chain.protocol_version = ProtocolVersion::V3;
        (0..2).for_each(|_| commit_placement(chain, [UNKNOWN_ROUND_TRIP_MS, 1, 1, 1]));
        (0..epoch_count).for_each(|_| chain.finish_epoch());
        chain.protocol_version = ProtocolVersion::V4;
        chain.finish_epoch();
        assert_eq!(chain.ledger.summarize_governance().inactive_validators, [derive_account(0)]);
    }
}
