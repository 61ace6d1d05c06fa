use handoff_ledger::LedgerQueries;
use handoff_ledger::testing::{TestChain, build_parameters, derive_account};
use handoff_types::{
    Action, Amount, Epoch, Outcome, Parameters, Phase, Proposal, ProtocolVersion, Rejection, Stake,
    Term, UNKNOWN_ROUND_TRIP_MS,
};

use crate::governance::{expect_change, list_seeds, pass_proposal, start_chain};
use crate::owners::change_owner;
use crate::placement::build_placement;
use crate::staking::build_join;

const TOO_MUCH: Outcome = Outcome::Rejected(Rejection::TooMuchUnprovenStake);

pub fn set_stake(stake: u64) -> Action {
    Action::SetStake { stake: Stake(stake) }
}

pub fn commit_placement(chain: &mut TestChain, round_trips_ms: [u16; 4]) {
    chain.commit_block(Vec::new(), Some(build_placement(chain, round_trips_ms)));
}

#[test]
fn new_stake_stays_below_a_third_however_it_is_split() {
    let mut chain = start_chain(build_parameters());
    assert_eq!(chain.commit_action(5, build_join(5, 5, 200)), TOO_MUCH);
    assert_eq!(chain.commit_action(5, build_join(5, 5, 150)), expect_change(1));
    assert_eq!(chain.commit_action(6, build_join(6, 6, 50)), TOO_MUCH);
    assert_eq!(chain.commit_action(5, set_stake(200)), TOO_MUCH);
    assert_eq!(chain.commit_action(0, set_stake(150)), TOO_MUCH);
    assert_eq!(chain.commit_action(0, Action::Leave {}), TOO_MUCH);
    assert_eq!(chain.commit_action(5, set_stake(199)), expect_change(1));
    assert_eq!(chain.ledger.summarize_governance().unproven_stake, Amount(199));
    // The joiner is unproven after the freeze, and in its first epoch until a placement shows it.
    chain.advance_phase();
    assert_eq!(chain.commit_action(6, build_join(6, 6, 50)), TOO_MUCH);
    chain.finish_epoch();
    assert_eq!(chain.commit_action(6, build_join(6, 6, 50)), TOO_MUCH);
    chain.finish_epoch();
    assert_eq!(chain.commit_action(6, build_join(6, 6, 299)), expect_change(3));
}

#[test]
fn healthy_validator_cannot_leave_a_third_of_the_set_inactive() {
    let mut chain = start_chain(build_parameters());
    let with_one_down = [UNKNOWN_ROUND_TRIP_MS, 1, 1, 1];
    for (round_trips_ms, expected) in [
        (with_one_down, vec![]),
        ([1; 4], vec![]),
        (with_one_down, vec![]),
        (with_one_down, vec![derive_account(0)]),
    ] {
        commit_placement(&mut chain, round_trips_ms);
        assert_eq!(chain.ledger.summarize_governance().inactive_validators, expected);
    }
    chain.finish_epoch();
    assert_eq!(chain.commit_action(1, Action::Leave {}), TOO_MUCH);
    assert_eq!(chain.commit_action(5, build_join(5, 5, 50)), TOO_MUCH);
    assert_eq!(chain.commit_action(0, Action::Leave {}), expect_change(2));
    assert_eq!(chain.commit_action(5, build_join(5, 5, 100)), expect_change(2));
}

#[test]
fn admitted_joiner_may_exceed_the_limit_and_changes_that_do_not_worsen_it_pass() {
    let mut chain = start_chain(build_parameters());
    pass_proposal(&mut chain, Proposal::Admit { account: derive_account(5), stake: Stake(500) });
    assert_eq!(chain.commit_action(5, build_join(5, 5, 501)), TOO_MUCH);
    assert_eq!(chain.commit_action(5, build_join(5, 5, 500)), expect_change(1));
    assert_eq!(chain.commit_action(5, set_stake(400)), expect_change(1));
    assert_eq!(chain.commit_action(5, Action::Leave {}), expect_change(1));
    assert_eq!(chain.commit_action(5, build_join(5, 5, 500)), TOO_MUCH);
}

#[test]
fn stake_below_one_percent_of_the_mean_is_rejected() {
    let mut chain = start_chain(Parameters { min_stake: Stake(1), ..build_parameters() });
    pass_proposal(&mut chain, Proposal::Admit { account: derive_account(5), stake: Stake(4600) });
    chain.commit_action(5, build_join(5, 5, 4600));
    chain.finish_epoch();
    chain.finish_epoch();
    let too_low = Outcome::Rejected(Rejection::StakeBelowMeanShare);
    assert_eq!(chain.commit_action(6, build_join(6, 6, 9)), too_low);
    assert_eq!(chain.commit_action(0, set_stake(9)), too_low);
    assert_eq!(chain.commit_action(6, build_join(6, 6, 10)), expect_change(3));
}

#[test]
fn join_displaces_the_smallest_member_that_a_freeze_has_included() {
    let mut chain = start_chain(build_parameters());
    let (supply, full) =
        (chain.ledger.compute_supply(), Outcome::Rejected(Rejection::TooManyValidators));
    chain.commit_action(4, build_join(4, 4, 10));
    chain.commit_action(5, build_join(5, 5, 11));
    assert_eq!(chain.commit_action(6, build_join(6, 6, 100)), full);
    assert_eq!(chain.commit_action(6, build_join(6, 6, 150)), TOO_MUCH);
    chain.finish_epoch();
    assert_eq!(chain.commit_action(6, build_join(6, 6, 10)), full);
    let expected = Outcome::Displaced { effective_epoch: Epoch(2), account: derive_account(4) };
    assert_eq!(chain.commit_action(6, build_join(6, 6, 150)), expected);
    assert_eq!(chain.ledger.get_account(&derive_account(4)).unbondings[0].amount, Amount(10));
    chain.finish_epoch();
    assert_eq!(list_seeds(chain.ledger.get_view().get_validators()), [0, 1, 2, 3, 5, 6]);
    assert_eq!(chain.ledger.compute_supply(), supply);
}

#[test]
fn join_displaces_the_smallest_member_despite_its_pending_change() {
    // Only revision 4 keeps member 4 for the epoch in which its change takes effect.
    for (protocol_version, is_deferred) in
        [(ProtocolVersion::V3, false), (ProtocolVersion::V4, true)]
    {
        let mut chain = start_chain(build_parameters());
        chain.protocol_version = protocol_version;
        let (supply, account) = (chain.ledger.compute_supply(), derive_account(4));
        chain.commit_action(4, build_join(4, 4, 10));
        chain.commit_action(5, build_join(5, 5, 11));
        chain.finish_epoch();
        let relocation = Action::SetAddress { address: "moved.invalid:1".into() };
        assert_eq!(chain.commit_action(4, relocation), expect_change(2));
        let expected = Outcome::Displaced { effective_epoch: Epoch(2), account };
        assert_eq!(chain.commit_action(6, build_join(6, 6, 150)), expected);
        if is_deferred {
            chain.finish_epoch();
            assert_eq!(list_seeds(chain.ledger.get_view().get_validators()), [0, 1, 2, 3, 4, 5, 6]);
        }
        assert_eq!(chain.ledger.get_account(&account).unbondings[0].amount, Amount(10));
        chain.finish_epoch();
        assert_eq!(list_seeds(chain.ledger.get_view().get_validators()), [0, 1, 2, 3, 5, 6]);
        assert_eq!(chain.ledger.compute_supply(), supply);
    }
}

#[test]
fn blocks_of_release_0_3_0_replay_without_limits_or_displacement() {
    let mut chain = TestChain::new(10, Parameters { max_validators: 5, ..build_parameters() });
    assert_eq!(chain.term, Term(0));
    assert_eq!(chain.commit_action(5, build_join(5, 5, 900_000)), expect_change(1));
    chain.finish_epoch();
    assert_eq!(chain.commit_action(0, set_stake(10)), expect_change(2));
    let outcome = chain.commit_action(6, build_join(6, 6, 5000));
    assert_eq!(outcome, Outcome::Rejected(Rejection::TooManyValidators));
}

#[test]
fn withdrawal_is_rejected_where_a_leave_is() {
    let mut chain = start_chain(build_parameters());
    chain.commit_action(5, build_join(5, 5, 199));
    chain.advance_phase();
    chain.time_ms += 5000;
    let expected = Outcome::Rejected(Rejection::TooMuchUnprovenStake);
    assert_eq!(chain.commit_action(0, Action::Leave {}), expected);
    assert_eq!(chain.commit_action(0, Action::Withdraw { epoch: Epoch(1) }), expected);
}

#[test]
fn joiner_enters_with_more_stake_than_it_displaced() {
    let mut chain = start_chain(Parameters { max_validators: 4, ..build_parameters() });
    let outcome = chain.commit_action(5, build_join(5, 5, 101));
    let Outcome::Displaced { account: displaced, .. } = outcome else { panic!("{outcome:?}") };
    chain.commit_action(5, Action::SetStake { stake: Stake(10) });
    chain.finish_epoch();
    let set = chain.ledger.get_view().get_validators();
    let joiner_stake = set.find_account(&derive_account(5)).map(|index| set[index].stake);
    assert!(
        set.find_account(&displaced).is_some() || joiner_stake > Some(Stake(100)),
        "a stake of {joiner_stake:?} replaced one of 100"
    );
}

#[test]
fn pending_changes_of_a_small_member_do_not_block_joins() {
    let mut chain = start_chain(Parameters { max_validators: 5, ..build_parameters() });
    chain.commit_action(5, build_join(5, 5, 10));
    let outcomes: Vec<_> = (0..3)
        .map(|epoch| {
            // A change after the freeze stays pending for the whole next epoch.
            chain.advance_phase();
            let address = format!("host-{epoch}.invalid:1");
            chain.commit_action(5, Action::SetAddress { address });
            chain.finish_epoch();
            chain.commit_action(6, build_join(6, 6, 140))
        })
        .collect();
    assert!(
        outcomes.iter().any(|outcome| matches!(outcome, Outcome::Displaced { .. })),
        "{outcomes:?}"
    );
}

#[test]
fn members_that_withdraw_in_turn_discard_one_transcript() {
    let parameters = Parameters { max_validators: 100, min_stake: Stake(1), ..build_parameters() };
    let mut chain = TestChain::new(50, parameters);
    chain.term = Term::FIRST;
    for seed in 20..50 {
        assert_eq!(chain.commit_action(seed, build_join(seed, seed, 1)), expect_change(1));
    }
    chain.advance_phase();
    chain.time_ms += 5000;
    let mut discarded_count = 0;
    for seed in 20..50 {
        let transcript = chain.prepare_step();
        let withdrawal = chain.build_transaction(seed, Action::Withdraw { epoch: Epoch(1) });
        chain.commit_block(vec![withdrawal], transcript);
        if !matches!(chain.ledger.get_view().phase, Phase::Frozen { .. }) {
            break;
        }
        discarded_count += 1;
    }
    assert!(discarded_count <= 1, "members of stake 1 discarded {discarded_count} transcripts");
}

#[test]
fn displacing_joiner_cannot_free_its_slot_before_the_freeze_under_any_owner() {
    let mut chain = start_chain(Parameters { max_validators: 4, ..build_parameters() });
    chain.commit_action(5, build_join(5, 5, 120));
    change_owner(&mut chain, 5, 8);
    for action in [Action::Leave {}, set_stake(100)] {
        assert_eq!(
            chain.commit_action(8, action),
            Outcome::Rejected(Rejection::DisplacementPending)
        );
    }
    assert_eq!(chain.commit_action(8, set_stake(101)), expect_change(1));
    chain.advance_phase();
    assert_eq!(chain.commit_action(8, Action::Leave {}), expect_change(2));
}

#[test]
fn withdrawal_keeps_the_limit_in_the_frozen_set_when_the_pending_set_differs() {
    let mut chain = start_chain(build_parameters());
    chain.commit_action(5, build_join(5, 5, 199));
    chain.advance_phase();
    chain.time_ms += 5000;
    assert_eq!(chain.commit_action(5, Action::Leave {}), expect_change(2));
    assert_eq!(chain.commit_action(0, Action::Withdraw { epoch: Epoch(1) }), TOO_MUCH);
}

#[test]
fn each_restart_doubles_the_time_until_the_next_withdrawal() {
    let mut chain = start_chain(Parameters { max_validators: 8, ..build_parameters() });
    (4..8).for_each(|seed| _ = chain.commit_action(seed, build_join(seed, seed, 10)));
    chain.advance_phase();
    for (seed, backoff_ms) in [(4, 5000), (5, 10_000), (6, 20_000)] {
        chain.time_ms = chain.ledger.get_head().timestamp_ms + backoff_ms - 1;
        for expected in [Outcome::Rejected(Rejection::HandoffNotLate), expect_change(1)] {
            assert_eq!(chain.commit_action(seed, Action::Withdraw { epoch: Epoch(1) }), expected);
        }
    }
    // A vote does not wait.
    pass_proposal(
        &mut chain,
        Proposal::Drop { epoch: Epoch(1), accounts: vec![derive_account(7)] },
    );
    chain.finish_epoch();
    assert_eq!(list_seeds(chain.ledger.get_view().get_validators()), [0, 1, 2, 3]);
}
