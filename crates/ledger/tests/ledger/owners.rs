//! A validator keeps one identity when its owner changes.

use handoff_ledger::LedgerQueries;
use handoff_ledger::testing::{GENESIS_BALANCE, TestChain, build_parameters, derive_account};
use handoff_types::{Action, Amount, Epoch, Outcome, Proposal, Rejection, UNKNOWN_ROUND_TRIP_MS};

use crate::governance::{
    commit_vote, expect_change, expect_pass, list_seeds, pass_proposal, propose_removal,
    start_chain,
};
use crate::limits::commit_placement;
use crate::staking::build_join;

pub fn build_offer(new_owner: u64) -> Action {
    Action::SetOwner { owner: derive_account(new_owner) }
}

pub fn build_acceptance(old_owner: u64) -> Action {
    Action::AcceptOwnership { account: derive_account(old_owner) }
}

pub fn change_owner(chain: &mut TestChain, old_owner: u64, new_owner: u64) -> Outcome {
    assert_eq!(chain.commit_action(old_owner, build_offer(new_owner)), Outcome::Transferred);
    chain.commit_action(new_owner, build_acceptance(old_owner))
}

#[test]
fn a_validator_moves_only_when_the_key_of_its_latest_offer_accepts() {
    let mut chain = start_chain(build_parameters());
    let no_offer = Outcome::Rejected(Rejection::NoOwnershipOffer);
    chain.commit_action(0, build_offer(7));
    chain.finish_epoch();
    assert_eq!(list_seeds(chain.ledger.get_view().get_validators()), [0, 1, 2, 3]);
    assert_eq!(chain.commit_action(8, build_acceptance(0)), no_offer);
    for cancellation in [build_offer(8), build_offer(0), Action::Leave {}] {
        assert_eq!(chain.commit_action(0, build_offer(7)), Outcome::Transferred);
        chain.commit_action(0, cancellation);
        assert_eq!(chain.commit_action(7, build_acceptance(0)), no_offer);
    }
    chain.commit_action(1, build_offer(7));
    assert_eq!(change_owner(&mut chain, 2, 7), expect_change(2));
    assert_eq!(
        chain.commit_action(7, build_acceptance(1)),
        Outcome::Rejected(Rejection::OwnerInUse)
    );
}

#[test]
fn the_new_key_votes_at_once_and_the_votes_of_the_old_key_end() {
    let mut chain = start_chain(build_parameters());
    let proposal = propose_removal(3);
    commit_vote(&mut chain, 0, &proposal);
    change_owner(&mut chain, 0, 8);
    // The removal follows validator 3 to its new owner.
    change_owner(&mut chain, 3, 9);
    let outcomes = [0, 1, 2, 8].map(|voter| commit_vote(&mut chain, voter, &proposal));
    let not_validator = Outcome::Rejected(Rejection::NotValidator);
    assert_eq!(
        outcomes,
        [not_validator, Outcome::VoteRecorded, Outcome::VoteRecorded, expect_pass(1)]
    );
    chain.finish_epoch();
    assert_eq!(list_seeds(chain.ledger.get_view().get_validators()), [1, 2, 8]);
}

#[test]
fn an_inactive_validator_stays_inactive_under_its_new_owner() {
    let mut chain = start_chain(build_parameters());
    (0..2).for_each(|_| commit_placement(&mut chain, [UNKNOWN_ROUND_TRIP_MS, 1, 1, 1]));
    change_owner(&mut chain, 0, 8);
    chain.finish_epoch();
    let summary = chain.ledger.summarize_governance();
    assert_eq!(summary.inactive_validators, [derive_account(8)]);
    assert_eq!(summary.unproven_stake, Amount(100));
}

#[test]
fn a_former_owner_cannot_register_the_keys_that_its_validator_still_uses() {
    let mut chain = start_chain(build_parameters());
    change_owner(&mut chain, 0, 8);
    let rotation = Action::RotateKeys { keys: TestChain::prove_keys(8, 8) };
    assert_eq!(chain.commit_action(8, rotation), expect_change(1));
    assert_eq!(
        chain.commit_action(0, build_join(0, 0, 50)),
        Outcome::Rejected(Rejection::DuplicateKey)
    );
}

#[test]
fn new_owner_controls_the_validator_at_once_and_receives_its_stake() {
    let mut chain = start_chain(build_parameters());
    assert_eq!(chain.commit_action(0, build_offer(1)), Outcome::Rejected(Rejection::OwnerInUse));
    assert_eq!(change_owner(&mut chain, 0, 7), expect_change(1));
    assert_eq!(
        chain.commit_action(0, Action::Leave {}),
        Outcome::Rejected(Rejection::NotValidator)
    );
    assert_eq!(
        chain.commit_action(0, build_join(0, 0, 50)),
        Outcome::Rejected(Rejection::DuplicateKey)
    );
    assert_eq!(chain.ledger.summarize_governance().unproven_stake, Amount(0));
    chain.finish_epoch();
    assert_eq!(list_seeds(chain.ledger.get_view().get_validators()), [1, 2, 3, 7]);
    assert_eq!(chain.commit_action(7, Action::Leave {}), expect_change(2));
    let [old, new] = [0, 7].map(|seed| chain.ledger.get_account(&derive_account(seed)));
    assert_eq!((old.balance, old.unbondings.len()), (GENESIS_BALANCE, 0));
    assert_eq!(new.unbondings[0].amount, Amount(100));
}

#[test]
fn a_thief_cannot_change_the_owner_again_within_the_lifetime_of_a_vote() {
    let mut chain = start_chain(build_parameters());
    let too_recent = Outcome::Rejected(Rejection::OwnerChangedRecently);
    assert_eq!(change_owner(&mut chain, 0, 7), expect_change(1));
    let changed_at_ms = chain.time_ms;
    let proposal = Proposal::Remove { accounts: vec![derive_account(7)] };
    for voter in [1, 2] {
        assert_eq!(commit_vote(&mut chain, voter, &proposal), Outcome::VoteRecorded);
        assert_eq!(chain.commit_action(7, build_offer(8)), too_recent);
        chain.finish_epoch();
    }
    assert_eq!(commit_vote(&mut chain, 3, &proposal), expect_pass(3));
    assert_eq!(change_owner(&mut chain, 1, 9), expect_change(3));
    chain.finish_epoch();
    assert_eq!(list_seeds(chain.ledger.get_view().get_validators()), [2, 3, 9]);

    let week_ms = 7 * 24 * 60 * 60 * 1000;
    let later_ms = chain.time_ms + week_ms;
    chain.time_ms = changed_at_ms + week_ms - 1000;
    assert_eq!(chain.commit_action(9, build_offer(8)), too_recent);
    chain.time_ms = later_ms;
    assert_eq!(change_owner(&mut chain, 9, 8), expect_change(5));
}

#[test]
fn a_join_by_a_former_owner_is_unproven() {
    let mut chain = start_chain(build_parameters());
    assert_eq!(change_owner(&mut chain, 0, 8), expect_change(1));
    // Account 0 registers a second node, with new keys, that has never run.
    assert_eq!(chain.commit_action(0, build_join(0, 9, 100)), expect_change(1));
    let unproven_stake = chain.ledger.summarize_governance().unproven_stake;
    // New stake would be 349 of 749.
    let outcome = chain.commit_action(5, build_join(5, 5, 249));
    let expected = Outcome::Rejected(Rejection::TooMuchUnprovenStake);
    assert_eq!((unproven_stake.0, outcome), (100, expected));
}

#[test]
fn a_dropped_member_does_not_return_under_its_new_owner() {
    let mut chain = start_chain(build_parameters());
    chain.commit_action(5, build_join(5, 5, 199));
    chain.advance_phase();
    chain.time_ms += 5000;
    assert_eq!(change_owner(&mut chain, 5, 8), expect_change(2));
    let proposal = Proposal::Drop { epoch: Epoch(1), accounts: vec![derive_account(5)] };
    let outcome = pass_proposal(&mut chain, proposal);
    assert_eq!(outcome, Outcome::ProposalPassed { effective_epoch: Epoch(1) });
    chain.finish_epoch();
    chain.finish_epoch();
    assert_eq!(list_seeds(chain.ledger.get_view().get_validators()), [0, 1, 2, 3]);
}

#[test]
fn the_new_key_withdraws_and_the_old_key_cannot() {
    let mut chain = start_chain(build_parameters());
    chain.advance_phase();
    chain.time_ms += 5000;
    assert_eq!(change_owner(&mut chain, 0, 8), expect_change(2));
    let outcomes =
        [8, 0].map(|seed| chain.commit_action(seed, Action::Withdraw { epoch: Epoch(1) }));
    assert_eq!(outcomes, [expect_change(1), Outcome::Rejected(Rejection::NotValidator)]);
}
