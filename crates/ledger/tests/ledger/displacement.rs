//! A displacement voids no accepted change, and no change of an active member prevents it.

use handoff_ledger::LedgerQueries;
use handoff_ledger::testing::{TestChain, build_parameters, derive_account};
use handoff_types::limits::MAX_VALIDATORS;
use handoff_types::{
    Action, Epoch, Outcome, ParameterChanges, Parameters, Proposal, ProtocolVersion, Rejection,
    Stake, UNKNOWN_ROUND_TRIP_MS,
};

use crate::governance::{
    commit_vote, expect_change, expect_pass, list_seeds, pass_proposal, propose_removal,
    start_chain,
};
use crate::limits::{commit_placement, set_stake};
use crate::owners::change_owner;
use crate::staking::build_join;
use crate::suspension::start_configured_chain;

/// In epoch 2, the set is full, and member 5 is its smallest.
fn start_full_chain() -> TestChain {
    let mut chain =
        start_chain(Parameters { min_validators: 4, max_validators: 5, ..build_parameters() });
    chain.commit_action(5, build_join(5, 5, 50));
    (0..2).for_each(|_| chain.finish_epoch());
    chain
}

fn expect_displacement(epoch: u64, seed: u64) -> Outcome {
    Outcome::Displaced { effective_epoch: Epoch(epoch), account: derive_account(seed) }
}

#[test]
fn displaced_member_leaves_one_epoch_after_its_accepted_change_takes_effect() {
    let rotation = Action::RotateKeys { keys: TestChain::prove_keys(5, 9) };
    let relocation = Action::SetAddress { address: "moved.invalid:1".into() };
    for (change, epoch) in [(set_stake(45), 3), (set_stake(50), 4), (rotation, 3), (relocation, 4)]
    {
        let mut chain = start_full_chain();
        let (supply, account) = (chain.ledger.compute_supply(), derive_account(5));
        if epoch == 4 {
            chain.advance_phase();
        }
        assert_eq!(chain.commit_action(5, change), expect_change(epoch));
        let expected = chain.ledger.get_pending_validator(&account).unwrap().clone();
        assert_eq!(chain.commit_action(6, build_join(6, 6, 60)), expect_displacement(epoch, 5));
        // This also restores the state from its snapshot.
        commit_vote(&mut chain, 0, &propose_removal(1));
        (2..epoch).for_each(|_| chain.finish_epoch());
        let validators = chain.ledger.get_view().get_validators();
        assert_eq!(list_seeds(validators), [0, 1, 2, 3, 5, 6]);
        assert!(validators.get_members().contains(&expected));
        chain.finish_epoch();
        assert_eq!(list_seeds(chain.ledger.get_view().get_validators()), [0, 1, 2, 3, 6]);
        let unbonding = chain.ledger.get_account(&account).unbondings.pop().unwrap();
        assert_eq!(unbonding.effective_epoch, Epoch(epoch + 1));
        assert_eq!(chain.ledger.compute_supply(), supply);
    }
}

#[test]
fn departing_member_cannot_stay_by_further_changes() {
    let mut chain = start_full_chain();
    chain.commit_action(5, set_stake(45));
    assert_eq!(chain.commit_action(6, build_join(6, 6, 60)), expect_displacement(3, 5));
    assert_eq!(chain.commit_action(5, set_stake(70)), expect_change(3));
    assert_eq!(change_owner(&mut chain, 5, 8), expect_change(3));
    chain.advance_phase();
    assert_eq!(chain.commit_action(8, set_stake(80)), Outcome::Rejected(Rejection::NotValidator));
    (0..2).for_each(|_| chain.finish_epoch());
    assert_eq!(list_seeds(chain.ledger.get_view().get_validators()), [0, 1, 2, 3, 6]);
}

#[test]
fn limits_hold_for_the_set_that_remains_after_a_departure() {
    let mut chain = start_full_chain();
    chain.commit_action(5, set_stake(45));
    assert_eq!(chain.commit_action(6, build_join(6, 6, 60)), expect_displacement(3, 5));
    for (sender, action, expected) in [
        (7, build_join(7, 7, 60), Outcome::Rejected(Rejection::TooManyValidators)),
        (6, set_stake(200), Outcome::Rejected(Rejection::TooMuchUnprovenStake)),
        (0, Action::Leave {}, expect_change(3)),
        (1, Action::Leave {}, Outcome::Rejected(Rejection::TooFewValidators)),
        (7, build_join(7, 7, 10), expect_change(3)),
        (5, Action::Leave {}, expect_change(3)),
    ] {
        assert_eq!(chain.commit_action(sender, action), expected, "sender {sender}");
    }
}

#[test]
fn departing_member_does_not_count_toward_a_proposed_max_validators() {
    let mut chain = start_full_chain();
    chain.commit_action(5, set_stake(45));
    assert_eq!(chain.commit_action(6, build_join(6, 6, 60)), expect_displacement(3, 5));
    assert_eq!(chain.commit_action(0, Action::Leave {}), expect_change(3));
    let changes = ParameterChanges { max_validators: Some(4), ..Default::default() };
    let proposal = Proposal::SetParameters { changes };
    let outcomes = [0, 1, 2, 3].map(|voter| commit_vote(&mut chain, voter, &proposal));
    assert_eq!(outcomes[3], expect_pass(3));
    chain.advance_phase();
    assert_eq!(chain.ledger.iter_pending_set().len(), 4);
}

/// Member 0 of a full set is inactive, has the least stake, and has an accepted change.
fn start_chain_with_inactive_member() -> TestChain {
    let mut chain = start_chain(Parameters { max_validators: 4, ..build_parameters() });
    (0..2).for_each(|_| commit_placement(&mut chain, [UNKNOWN_ROUND_TRIP_MS, 1, 1, 1]));
    assert_eq!(chain.commit_action(0, set_stake(90)), expect_change(1));
    chain
}

/// The member and the joiner are both unproven, beside a proven stake of 300.
#[test]
fn change_of_an_inactive_member_blocks_only_a_join_that_leaves_a_third_of_the_stake_unproven() {
    let rejection = Outcome::Rejected(Rejection::TooMuchUnprovenStake);
    for (stake, joiner_stake, expected) in [
        (20, 21, expect_displacement(1, 0)),
        (58, 91, expect_displacement(1, 0)),
        (59, 91, rejection.clone()),
        (74, 75, expect_displacement(1, 0)),
        (74, 76, rejection),
    ] {
        let mut chain = start_chain_with_inactive_member();
        assert_eq!(chain.commit_action(0, set_stake(stake)), expect_change(1));
        let outcome = chain.commit_action(5, build_join(5, 5, joiner_stake));
        assert_eq!(outcome, expected, "stake {stake}, joiner_stake {joiner_stake}");
    }
}

#[test]
fn changes_of_an_inactive_member_block_its_displacement_only_until_the_next_freeze() {
    let rejection = Outcome::Rejected(Rejection::TooMuchUnprovenStake);
    let relocation = Action::SetAddress { address: "moved.invalid:1".into() };
    let rotation = Action::RotateKeys { keys: TestChain::prove_keys(0, 9) };
    for change in [set_stake(90), set_stake(80), set_stake(74), relocation, rotation] {
        for phase_count in 1..=2 {
            let mut chain = start_chain_with_inactive_member();
            assert_eq!(chain.commit_action(5, build_join(5, 5, 91)), rejection);
            (0..phase_count).for_each(|_| _ = chain.advance_phase());
            // This also restores the state from its snapshot.
            commit_vote(&mut chain, 1, &propose_removal(2));
            assert_eq!(chain.commit_action(0, change.clone()), rejection);
            assert_eq!(chain.commit_action(5, build_join(5, 5, 91)), expect_displacement(2, 0));
        }
    }
}

#[test]
fn inactive_smallest_member_cannot_repeat_its_change_by_an_increase() {
    let mut chain = start_chain_with_inactive_member();
    chain.advance_phase();
    let outcome = chain.commit_action(0, set_stake(101));
    assert_eq!(outcome, Outcome::Rejected(Rejection::TooMuchUnprovenStake));
    assert_eq!(chain.commit_action(5, build_join(5, 5, 110)), expect_displacement(2, 0));
}

#[test]
fn inactive_smallest_member_cannot_increase_its_stake_by_a_join_or_under_a_new_owner() {
    let rejection = Outcome::Rejected(Rejection::TooMuchUnprovenStake);
    let mut chain = start_chain_with_inactive_member();
    chain.finish_epoch();
    assert_eq!(chain.commit_action(0, Action::Leave {}), expect_change(2));
    assert_eq!(chain.commit_action(0, build_join(0, 0, 101)), rejection);
    for epoch in [1, 2] {
        let mut chain = start_chain_with_inactive_member();
        (1..epoch).for_each(|_| chain.finish_epoch());
        assert_eq!(change_owner(&mut chain, 0, 8), expect_change(epoch));
        (epoch..2).for_each(|_| chain.finish_epoch());
        assert_eq!(chain.commit_action(8, set_stake(101)), rejection, "epoch {epoch}");
    }
}

#[test]
fn owner_change_of_an_inactive_member_delays_its_displacement_by_one_epoch_once_in_7_days() {
    let mut chain = start_chain_with_inactive_member();
    let rejection = Outcome::Rejected(Rejection::TooMuchUnprovenStake);
    chain.finish_epoch();
    assert_eq!(change_owner(&mut chain, 0, 8), expect_change(2));
    let changed_at_ms = chain.time_ms;
    assert_eq!(chain.commit_action(5, build_join(5, 5, 110)), rejection);
    chain.finish_epoch();
    // The new owner has no further means of delay until its lock ends.
    assert_eq!(chain.commit_action(8, set_stake(91)), rejection);
    let offer = Action::SetOwner { owner: derive_account(9) };
    let locked = Outcome::Rejected(Rejection::OwnerChangedRecently);
    assert_eq!(chain.commit_action(8, offer.clone()), locked);
    assert_eq!(chain.commit_action(5, build_join(5, 5, 110)), expect_displacement(3, 8));

    let mut chain = start_chain_with_inactive_member();
    chain.finish_epoch();
    change_owner(&mut chain, 0, 8);
    chain.time_ms = changed_at_ms + 7 * 24 * 3_600_000 - 2;
    assert_eq!(chain.commit_action(8, offer.clone()), locked);
    assert_eq!(chain.commit_action(8, offer), Outcome::Transferred);
}

#[test]
fn inactive_member_cannot_repeat_its_change_by_a_leave_and_a_join() {
    let mut chain = start_chain_with_inactive_member();
    chain.finish_epoch();
    assert_eq!(chain.commit_action(0, Action::Leave {}), expect_change(2));
    let outcome = chain.commit_action(0, build_join(0, 0, 90));
    assert_eq!(outcome, Outcome::Rejected(Rejection::TooMuchUnprovenStake));
}

#[test]
fn inactive_member_can_change_again_after_one_freeze_or_if_the_set_is_not_full() {
    let mut chain = start_chain_with_inactive_member();
    (0..2).for_each(|_| chain.finish_epoch());
    assert_eq!(chain.commit_action(0, set_stake(90)), expect_change(3));
    chain.finish_epoch();
    let changes = ParameterChanges { max_validators: Some(5), ..Default::default() };
    pass_proposal(&mut chain, Proposal::SetParameters { changes });
    assert_eq!(chain.commit_action(0, set_stake(74)), expect_change(4));
}

#[test]
fn removal_or_admission_permits_a_join_that_an_inactive_member_blocks() {
    let admission = Proposal::Admit { account: derive_account(5), stake: Stake(91) };
    for (proposal, expected) in
        [(propose_removal(0), expect_change(1)), (admission, expect_displacement(1, 0))]
    {
        let mut chain = start_chain_with_inactive_member();
        pass_proposal(&mut chain, proposal);
        assert_eq!(chain.commit_action(5, build_join(5, 5, 91)), expected);
    }
}

/// Members 0 to 3 change their addresses during a late handoff, `register_member` runs, and a vote
/// replaces the frozen set. Returns the members of the next two epochs.
fn replace_frozen_set(register_member: impl FnOnce(&mut TestChain)) -> [Vec<u64>; 2] {
    let mut chain = start_full_chain();
    chain.advance_phase();
    chain.time_ms += 5000;
    (0..4).for_each(|seed| change_address(&mut chain, seed));
    register_member(&mut chain);
    let proposal = Proposal::Drop { epoch: Epoch(3), accounts: vec![Proposal::ALL_MEMBERS] };
    let outcomes = [0, 1, 2, 3, 0].map(|seed| commit_vote(&mut chain, seed, &proposal));
    assert_eq!(outcomes[3..], [expect_pass(3), Outcome::Rejected(Rejection::TooFewValidators)]);
    [(); 2].map(|()| {
        chain.finish_epoch();
        list_seeds(chain.ledger.get_view().get_validators())
    })
}

fn change_address(chain: &mut TestChain, seed: u64) {
    let action = Action::SetAddress { address: format!("moved-{seed}.invalid:1") };
    assert_eq!(chain.commit_action(seed, action), expect_change(4));
}

#[test]
fn replacement_of_a_frozen_set_includes_a_departing_member() {
    let sets = replace_frozen_set(|chain| {
        change_address(chain, 5);
        assert_eq!(chain.commit_action(6, build_join(6, 6, 60)), expect_displacement(4, 5));
    });
    assert_eq!(sets, [vec![0, 1, 2, 3, 5], vec![0, 1, 2, 3, 5, 6]]);
}

#[test]
fn replacement_of_a_frozen_set_includes_a_member_that_joined_again_with_the_same_node() {
    for owner in [5, 8] {
        let sets = replace_frozen_set(|chain| {
            for action in [Action::Leave {}, build_join(5, 5, 50)] {
                assert_eq!(chain.commit_action(5, action), expect_change(4));
            }
            if owner != 5 {
                assert_eq!(change_owner(chain, 5, owner), expect_change(4));
            }
        });
        assert_eq!(sets, [[0, 1, 2, 3, owner]; 2]);
    }
}

/// The next freeze would leave the pending set empty.
#[test]
fn departing_members_alone_cannot_replace_a_frozen_set() {
    let parameters = Parameters { min_validators: 1, max_validators: 4, ..build_parameters() };
    let mut chain = start_chain(Parameters { has_stake_limits: false, ..parameters });
    (0..2).for_each(|_| chain.finish_epoch());
    chain.advance_phase();
    chain.time_ms += 5000;
    for (seed, joiner) in [(0, 5), (1, 6), (2, 7)] {
        change_address(&mut chain, seed);
        assert_eq!(chain.commit_action(seed, set_stake(50)), expect_change(4));
        let outcome = chain.commit_action(joiner, build_join(joiner, joiner, 60));
        assert_eq!(outcome, expect_displacement(4, seed));
    }
    for joiner in 5..=7 {
        assert_eq!(pass_proposal(&mut chain, propose_removal(joiner)), expect_pass(4));
    }
    let proposal = Proposal::Drop { epoch: Epoch(3), accounts: vec![Proposal::ALL_MEMBERS] };
    let outcome = commit_vote(&mut chain, 0, &proposal);
    assert_eq!(outcome, Outcome::Rejected(Rejection::TooFewValidators));
}

#[test]
fn removal_cannot_leave_proven_stake_only_to_a_departing_member() {
    let parameters = Parameters { min_validators: 1, max_validators: 4, ..build_parameters() };
    let mut chain = start_chain(parameters);
    assert_eq!(chain.commit_action(0, set_stake(90)), expect_change(1));
    assert_eq!(chain.commit_action(5, build_join(5, 5, 91)), expect_displacement(1, 0));
    let mut accounts: Vec<_> = (1..4).map(derive_account).collect();
    accounts.sort();
    let outcome = commit_vote(&mut chain, 0, &Proposal::Remove { accounts });
    assert_eq!(outcome, Outcome::Rejected(Rejection::TooMuchUnprovenStake));
}

#[test]
fn departing_member_and_a_raised_max_validators_never_freeze_an_oversized_set() {
    let last_seed = MAX_VALIDATORS as u64;
    for (version, expected_outcome, is_departing_frozen) in [
        (ProtocolVersion::V7, Outcome::Rejected(Rejection::TooManyValidators), true),
        (ProtocolVersion::V6, expect_change(1), false),
        (ProtocolVersion::V5, expect_change(1), false),
    ] {
        let parameters =
            Parameters { max_validators: 4, has_stake_limits: false, ..build_parameters() };
        let mut chain =
            start_configured_chain(&[50, 100, 100, 100], parameters, (version, last_seed + 1));
        let supply = chain.ledger.compute_supply();
        assert_eq!(chain.commit_action(0, set_stake(45)), expect_change(1));
        assert_eq!(chain.commit_action(4, build_join(4, 4, 60)), expect_displacement(1, 0));
        let max_validators = Some(MAX_VALIDATORS as u16);
        let changes = ParameterChanges { max_validators, ..ParameterChanges::default() };
        assert_eq!(pass_proposal(&mut chain, Proposal::SetParameters { changes }), expect_pass(1));
        for seed in 5..last_seed {
            assert_eq!(chain.commit_action(seed, build_join(seed, seed, 60)), expect_change(1));
        }
        let join = build_join(last_seed, last_seed, 60);
        assert_eq!(chain.commit_action(last_seed, join), expected_outcome, "version {version}");

        chain.advance_phase();
        let frozen = chain.ledger.get_view().get_next_validators().unwrap();
        assert_eq!(frozen.get_members().len(), MAX_VALIDATORS);
        assert_eq!(frozen.find_account(&derive_account(0)).is_some(), is_departing_frozen);
        assert_eq!(chain.ledger.compute_supply(), supply);
    }
}
