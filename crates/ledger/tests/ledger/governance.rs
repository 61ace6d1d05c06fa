use std::convert::Infallible;

use handoff_chain::Chain;
use handoff_ledger::testing::{
    START_TIME_MS, TestChain, build_parameters, build_transfer, derive_account,
};
use handoff_ledger::{Ledger, LedgerQueries};
use handoff_types::{
    Action, Amount, Epoch, Outcome, ParameterChanges, Parameters, Phase, Position, Proposal,
    Rejection, Stake, Term, TransactionError, UNKNOWN_ROUND_TRIP_MS, ValidatorSet, decode, encode,
};

use crate::limits::{commit_placement, set_stake};
use crate::owners::{build_acceptance, build_offer, change_owner};
use crate::staking::build_join;

const WITHDRAWAL: Action = Action::Withdraw { epoch: Epoch(1) };
const NOT_LATE: Outcome = Outcome::Rejected(Rejection::HandoffNotLate);
const NO_EFFECT: Outcome = Outcome::Rejected(Rejection::NoEffect);

pub fn start_chain(parameters: Parameters) -> TestChain {
    let mut chain = TestChain::new(10, parameters);
    chain.term = Term::FIRST;
    chain.commit_block(Vec::new(), None);
    chain
}

pub fn expect_change(epoch: u64) -> Outcome {
    Outcome::StakeChanged { effective_epoch: Epoch(epoch) }
}

pub fn expect_pass(epoch: u64) -> Outcome {
    Outcome::ProposalPassed { effective_epoch: Epoch(epoch) }
}

pub fn list_seeds(set: &ValidatorSet) -> Vec<u64> {
    (0..10).filter(|seed| set.find_account(&derive_account(*seed)).is_some()).collect()
}

/// Continues from a decoded snapshot, so that each vote also tests the stored form.
pub fn commit_vote(chain: &mut TestChain, voter: u64, proposal: &Proposal) -> Outcome {
    let outcome = chain.commit_action(voter, Action::Vote { proposal: proposal.clone().into() });
    let chunks = chain.ledger.encode_chunks().map(Ok::<_, Infallible>);
    chain.ledger = Chain::from_chunks::<Ledger>(chunks).unwrap();
    outcome
}

pub fn pass_proposal(chain: &mut TestChain, proposal: Proposal) -> Outcome {
    for voter in [1, 2] {
        assert_eq!(commit_vote(chain, voter, &proposal), Outcome::VoteRecorded);
    }
    commit_vote(chain, 3, &proposal)
}

/// Freezes the genesis validators and joiner 5.
fn start_late_handoff() -> TestChain {
    let mut chain = start_chain(build_parameters());
    chain.commit_action(5, build_join(5, 5, 150));
    assert_eq!(chain.commit_action(5, WITHDRAWAL), NOT_LATE);
    chain.advance_phase();
    assert_eq!(chain.commit_action(5, WITHDRAWAL), NOT_LATE);
    chain.time_ms += 5000;
    chain
}

fn propose_drop(seeds: &[u64]) -> Proposal {
    let mut accounts: Vec<_> = seeds.iter().copied().map(derive_account).collect();
    accounts.sort();
    Proposal::Drop { epoch: Epoch(1), accounts }
}

pub fn propose_removal(seed: u64) -> Proposal {
    Proposal::Remove { accounts: vec![derive_account(seed)] }
}

#[test]
fn withdrawal_restarts_the_session_and_other_changes_keep_their_epochs() {
    let mut chain = start_late_handoff();
    let (supply, before) = (chain.ledger.compute_supply(), chain.ledger.get_view().clone());
    assert_eq!(chain.commit_action(6, build_join(6, 6, 20)), expect_change(2));
    assert_eq!(chain.commit_action(6, WITHDRAWAL), Outcome::Rejected(Rejection::NotValidator));
    assert_eq!(chain.commit_action(5, Action::Withdraw { epoch: Epoch(2) }), NOT_LATE);
    assert_eq!(chain.commit_action(5, WITHDRAWAL), expect_change(1));
    let after = chain.ledger.get_view().clone();
    let [old, new] = [&before, &after].map(|state| state.phase.get_session().unwrap().session_id);
    assert_ne!(old, new);
    assert_eq!(after.summary, before.summary);
    for expected in [vec![0, 1, 2, 3], vec![0, 1, 2, 3, 6]] {
        chain.finish_epoch();
        assert_eq!(list_seeds(chain.ledger.get_view().get_validators()), expected);
    }
    assert_eq!(chain.ledger.get_account(&derive_account(5)).unbondings[0].amount, Amount(150));
    assert_eq!(chain.ledger.compute_supply(), supply);
}

#[test]
fn withdrawal_beats_a_transcript_in_its_own_or_a_later_block_only() {
    for transcript_index in 0..3 {
        let mut chain = start_late_handoff();
        let (transcript, withdrawal) =
            (chain.prepare_step(), chain.build_transaction(5, WITHDRAWAL));
        let mut entries = Vec::new();
        for index in 0..3 {
            let transactions = if index == 1 { vec![withdrawal.clone()] } else { Vec::new() };
            let command = transcript.clone().filter(|_| index == transcript_index);
            entries.extend(chain.commit_block(transactions, command).entries);
        }
        let has_won = transcript_index > 0;
        assert_eq!(entries[0].outcome, if has_won { expect_change(1) } else { NOT_LATE });
        assert_eq!(matches!(chain.ledger.get_view().phase, Phase::Frozen { .. }), has_won);
        chain.finish_epoch();
        assert_eq!(list_seeds(chain.ledger.get_view().get_validators()).contains(&5), !has_won);
    }
}

#[test]
fn withdrawals_in_one_block_stop_at_min_validators_and_a_vote_at_one_member() {
    let mut chain = start_late_handoff();
    let transactions = [5, 5, 0, 1].map(|seed| chain.build_transaction(seed, WITHDRAWAL));
    let entries = chain.commit_block(transactions.into(), None).entries;
    let too_few = Outcome::Rejected(Rejection::TooFewValidators);
    let expected = [
        expect_change(1),
        Outcome::Rejected(Rejection::NotValidator),
        expect_change(1),
        too_few.clone(),
    ];
    assert_eq!(entries.iter().map(|entry| entry.outcome.clone()).collect::<Vec<_>>(), expected);
    assert_eq!(commit_vote(&mut chain, 1, &propose_drop(&[1, 2, 3])), too_few);
    assert_eq!(pass_proposal(&mut chain, propose_drop(&[0, 1, 2])), expect_pass(1));
    chain.finish_epoch();
    assert_eq!(list_seeds(chain.ledger.get_view().get_validators()), [3]);
}

#[test]
fn last_vote_for_a_drop_fails_after_the_transcript() {
    let mut chain = start_late_handoff();
    for voter in [0, 1] {
        assert_eq!(commit_vote(&mut chain, voter, &propose_drop(&[5])), Outcome::VoteRecorded);
    }
    chain.advance_phase();
    assert_eq!(commit_vote(&mut chain, 2, &propose_drop(&[5])), NOT_LATE);
    chain.finish_epoch();
    assert_eq!(list_seeds(chain.ledger.get_view().get_validators()), [0, 1, 2, 3, 5]);
    assert_eq!(chain.ledger.summarize_governance().proposals, []);
}

#[test]
fn only_open_votes_of_distinct_current_owners_count() {
    let mut chain = start_chain(build_parameters());
    let proposal = propose_removal(0);
    chain.commit_action(5, build_join(5, 5, 50));
    assert_eq!(commit_vote(&mut chain, 5, &proposal), Outcome::Rejected(Rejection::NotValidator));
    chain.finish_epoch();
    // 300 of 450 is exactly 2/3.
    for voter in [1, 1, 2, 3, 3] {
        assert_eq!(commit_vote(&mut chain, voter, &proposal), Outcome::VoteRecorded);
    }
    let retraction = Action::RetractVote { proposal: proposal.clone().into() };
    assert_eq!(chain.commit_action(3, retraction.clone()), Outcome::VoteRecorded);
    assert_eq!(chain.commit_action(3, retraction), NO_EFFECT);
    assert_eq!(commit_vote(&mut chain, 5, &proposal), Outcome::VoteRecorded);
    chain.commit_action(5, Action::Leave {});
    chain.finish_epoch();
    assert_eq!(chain.ledger.summarize_governance().proposals[0].stake, Amount(200));
    chain.time_ms += 7 * 24 * 60 * 60 * 1000;
    assert_eq!(commit_vote(&mut chain, 3, &proposal), Outcome::VoteRecorded);
    assert_eq!(commit_vote(&mut chain, 2, &proposal), Outcome::VoteRecorded);
    assert_eq!(commit_vote(&mut chain, 1, &proposal), expect_pass(4));
    assert_eq!(commit_vote(&mut chain, 0, &proposal), NO_EFFECT);
    assert_eq!(chain.ledger.get_account(&derive_account(0)).unbondings[0].amount, Amount(100));
}

#[test]
fn ninth_vote_of_an_owner_replaces_its_oldest() {
    let mut chain = start_chain(build_parameters());
    let propose = |stake| Proposal::Admit { account: derive_account(5), stake: Stake(stake) };
    (1..=9).for_each(|stake| _ = commit_vote(&mut chain, 0, &propose(stake)));
    let open =
        chain.ledger.summarize_governance().proposals.into_iter().map(|summary| summary.proposal);
    assert_eq!(open.collect::<Vec<_>>(), (2..=9).map(propose).collect::<Vec<_>>());
}

#[test]
fn join_needs_an_admission_if_genesis_requires_it() {
    let mut chain = start_chain(Parameters { requires_join_approval: true, ..build_parameters() });
    let not_approved = Outcome::Rejected(Rejection::JoinNotApproved);
    let propose = |stake| Proposal::Admit { account: derive_account(5), stake: Stake(stake) };
    assert_eq!(chain.commit_action(5, build_join(5, 5, 50)), not_approved);
    for (approved_stake, expected) in
        [(49, not_approved.clone()), (0, not_approved), (50, expect_change(1))]
    {
        assert_eq!(pass_proposal(&mut chain, propose(approved_stake)), expect_pass(0));
        assert_eq!(chain.commit_action(5, build_join(5, 5, 50)), expected);
    }
}

#[test]
fn parameters_change_at_the_handoff_that_a_stake_change_would() {
    let mut chain = start_chain(build_parameters());
    let propose = |changes| Proposal::SetParameters { changes };
    let invalid = ParameterChanges { block_interval_ms: Some(126), ..Default::default() };
    let outcome = commit_vote(&mut chain, 0, &propose(invalid));
    assert_eq!(outcome, Outcome::Rejected(Rejection::InvalidParameters));
    let first = ParameterChanges { epoch_duration_ms: Some(20_000), ..Default::default() };
    assert_eq!(pass_proposal(&mut chain, propose(first.clone())), expect_pass(1));
    assert_eq!(commit_vote(&mut chain, 0, &propose(first)), NO_EFFECT);
    chain.advance_phase();
    let second = ParameterChanges { block_interval_ms: Some(50), ..Default::default() };
    assert_eq!(pass_proposal(&mut chain, propose(second)), expect_pass(2));
    let select =
        |parameters: &Parameters| (parameters.epoch_duration_ms, parameters.block_interval_ms);
    for expected in [(10_000, 30), (20_000, 30), (20_000, 50), (20_000, 50)].windows(2) {
        let actual =
            [chain.ledger.get_parameters(), chain.ledger.get_next_parameters()].map(select);
        assert_eq!(actual, expected);
        chain.finish_epoch();
    }
    let summary = chain.ledger.get_epoch_summary(Epoch(1)).unwrap();
    assert_eq!(summary.freeze_timestamp_ms, Some(summary.start_timestamp_ms + 20_000));
}

#[test]
fn limits_on_the_validator_count_must_hold_for_the_pending_set() {
    let mut chain = start_chain(build_parameters());
    let invalid = Outcome::Rejected(Rejection::InvalidParameters);
    for (min_validators, max_validators, expected) in [
        (None, Some(3), invalid.clone()),
        (Some(5), None, invalid),
        (Some(4), Some(4), Outcome::VoteRecorded),
    ] {
        let changes = ParameterChanges { min_validators, max_validators, ..Default::default() };
        assert_eq!(commit_vote(&mut chain, 0, &Proposal::SetParameters { changes }), expected);
    }
}

#[test]
fn freeze_now_freezes_in_the_next_block_and_the_dkg_gates_the_handoff() {
    let mut chain = start_chain(build_parameters());
    let propose = |epoch| Proposal::FreezeNow { epoch: Epoch(epoch) };
    assert_eq!(pass_proposal(&mut chain, propose_removal(0)), expect_pass(1));
    assert_eq!(commit_vote(&mut chain, 1, &propose(1)), NO_EFFECT);
    let vote = Action::Vote { proposal: propose(0).into() };
    let mut transactions: Vec<_> =
        (0..4).map(|voter| chain.build_transaction(voter, vote.clone())).collect();
    transactions.push(chain.build_transaction(5, build_join(5, 5, 20)));
    let entries = chain.commit_block(transactions, None).entries;
    let outcomes: Vec<_> = entries.iter().map(|entry| entry.outcome.clone()).collect();
    assert_eq!(outcomes[1..], [Outcome::VoteRecorded, expect_pass(1), NO_EFFECT, expect_change(1)]);
    let freeze_position = Position(chain.ledger.get_log_size());
    assert_eq!(chain.commit_action(6, build_join(6, 6, 20)), expect_change(2));
    assert_eq!(commit_vote(&mut chain, 1, &propose(0)), NO_EFFECT);
    assert!(matches!(chain.ledger.get_view().phase, Phase::Frozen { .. }));
    assert_eq!(chain.ledger.get_view().summary.freeze_position, Some(freeze_position));

    chain.finish_epoch();
    chain.commit_block(Vec::new(), None);
    assert!(chain.time_ms < START_TIME_MS + 100);
    assert!(matches!(chain.ledger.get_view().phase, Phase::Active));
    assert_eq!(list_seeds(chain.ledger.get_view().get_validators()), [1, 2, 3, 5]);
}

#[test]
fn proposal_with_repeated_accounts_and_a_redundant_parameter_encoding_are_invalid() {
    let proposal = Proposal::Remove { accounts: vec![derive_account(0); 2] }.into();
    let vote = start_chain(build_parameters()).build_transaction(1, Action::Vote { proposal });
    assert_eq!(vote.body.check_form(), Err(TransactionError::ProposalAccounts(2)));
    let parameters = Parameters { requires_join_approval: true, ..Parameters::default() };
    let mut bytes = encode(&parameters);
    assert_eq!(decode(&bytes), Ok(parameters));
    bytes[24] = 0;
    assert!(decode::<Parameters>(&bytes).is_err());
}

/// The joiner never starts its node, so the handoff to a set of only the joiner cannot complete.
#[test]
fn the_owners_can_end_a_handoff_to_a_set_of_only_absent_members() {
    let mut chain = start_chain(Parameters { min_validators: 1, ..build_parameters() });
    assert_eq!(chain.commit_action(5, build_join(5, 5, 100)), expect_change(1));
    let mut accounts: Vec<_> = (0..4).map(derive_account).collect();
    accounts.sort();
    let removal = Proposal::Remove { accounts };
    for voter in 0..3 {
        commit_vote(&mut chain, voter, &removal);
    }
    chain.advance_phase();
    chain.time_ms += 5000;
    for seed in 0..4 {
        chain.commit_action(seed, build_join(seed, seed, 100));
    }
    for voter in 0..3 {
        assert_ne!(commit_vote(&mut chain, voter, &propose_drop(&[5])), NOT_LATE);
    }
    chain.commit_action(5, WITHDRAWAL);
    let frozen_seeds = chain.ledger.get_view().get_next_validators().map(|set| list_seeds(set));
    assert_ne!(frozen_seeds, Some(vec![5]), "the frozen set still has only the absent joiner");
}

#[test]
fn a_removal_of_all_proven_stake_is_rejected_from_revision_4() {
    use handoff_types::ProtocolVersion;
    let rejected = Outcome::Rejected(Rejection::TooMuchUnprovenStake);
    for (protocol_version, removed_count, expected) in [
        (ProtocolVersion::V3, 4, Outcome::VoteRecorded),
        (ProtocolVersion::V4, 3, Outcome::VoteRecorded),
        (ProtocolVersion::V4, 4, rejected),
    ] {
        let mut chain = start_chain(Parameters { min_validators: 1, ..build_parameters() });
        chain.protocol_version = protocol_version;
        assert_eq!(chain.commit_action(5, build_join(5, 5, 100)), expect_change(1));
        let mut accounts: Vec<_> = (0..removed_count).map(derive_account).collect();
        accounts.sort();
        assert_eq!(commit_vote(&mut chain, 0, &Proposal::Remove { accounts }), expected);
    }
}

#[test]
fn the_owners_can_end_a_handoff_after_dropping_every_running_member() {
    let mut chain = start_chain(Parameters { min_validators: 1, ..build_parameters() });
    assert_eq!(chain.commit_action(5, build_join(5, 5, 100)), expect_change(1));
    chain.advance_phase();
    chain.time_ms += 5000;
    for seeds in [&[0, 1, 2, 3][..], &[5]] {
        for voter in 0..3 {
            assert_ne!(commit_vote(&mut chain, voter, &propose_drop(seeds)), NOT_LATE);
        }
        for seed in 0..4 {
            chain.commit_action(seed, build_join(seed, seed, 100));
        }
    }
    let frozen_seeds = chain.ledger.get_view().get_next_validators().map(|set| list_seeds(set));
    assert_ne!(frozen_seeds, Some(vec![5]), "the frozen set still has only the absent joiner");
}

/// The handoff is late, and its frozen set has only the absent joiner 5.
fn start_chain_with_absent_frozen_set() -> TestChain {
    let parameters =
        Parameters { min_validators: 1, has_stake_limits: false, ..build_parameters() };
    let mut chain = start_chain(parameters);
    assert_eq!(chain.commit_action(5, build_join(5, 5, 100)), expect_change(1));
    chain.advance_phase();
    chain.time_ms += 5000;
    assert_eq!(pass_proposal(&mut chain, propose_drop(&[0, 1, 2, 3])), expect_pass(1));
    chain
}

#[test]
fn only_a_quorum_of_current_validators_replaces_a_frozen_set() {
    let mut chain = start_chain_with_absent_frozen_set();
    let supply = chain.ledger.compute_supply();
    for seed in [6, 0, 1, 2] {
        let outcome = commit_vote(&mut chain, 0, &propose_drop(&[5]));
        assert_eq!(outcome, Outcome::Rejected(Rejection::TooFewValidators));
        assert_eq!(chain.commit_action(seed, build_join(seed, seed, 100)), expect_change(2));
    }
    chain.protocol_version = handoff_types::ProtocolVersion::V3;
    let outcome = commit_vote(&mut chain, 0, &propose_drop(&[5]));
    assert_eq!(outcome, Outcome::Rejected(Rejection::TooFewValidators));
    chain.protocol_version = Default::default();
    assert_eq!(pass_proposal(&mut chain, propose_drop(&[5])), expect_pass(1));
    for expected in [&[0, 1, 2][..], &[0, 1, 2, 6]] {
        chain.finish_epoch();
        assert_eq!(list_seeds(chain.ledger.get_view().get_validators()), expected);
    }
    assert_eq!(chain.ledger.compute_supply(), supply);
}

#[test]
fn validator_that_restored_its_keys_stays_when_its_frozen_set_is_replaced() {
    let mut chain = start_chain(Parameters { min_validators: 1, ..build_parameters() });
    let rotate_keys = |chain: &mut TestChain, seed, key_seed| {
        chain
            .commit_action(seed, Action::RotateKeys { keys: TestChain::prove_keys(seed, key_seed) })
    };
    (0..4).for_each(|seed| assert_eq!(rotate_keys(&mut chain, seed, seed + 8), expect_change(1)));
    chain.advance_phase();
    chain.time_ms += 5000;
    change_owner(&mut chain, 0, 7);
    for (owner, key_seed) in [(7, 0), (1, 1), (2, 2)] {
        assert_eq!(rotate_keys(&mut chain, owner, key_seed), expect_change(2));
    }
    assert_eq!(pass_proposal(&mut chain, propose_drop(&[0, 1, 2, 3])), expect_pass(1));
    chain.finish_epoch();
    let validators = chain.ledger.get_view().get_validators().clone();
    assert_eq!(list_seeds(&validators), [1, 2, 7]);
    assert!(
        chain.ledger.iter_pending_set().all(|member| validators.get_members().contains(member))
    );
    let unbondings: Vec<_> = chain.ledger.iter_unbonding_stake().collect();
    assert_eq!(unbondings, [(derive_account(3), Amount(100))]);
    assert_eq!(commit_vote(&mut chain, 7, &propose_removal(1)), Outcome::VoteRecorded);
}

#[test]
fn changes_in_the_block_of_a_replacement_follow_it() {
    let mut chain = start_chain_with_absent_frozen_set();
    for (seed, key_seed) in [(0, 0), (1, 9), (2, 2)] {
        chain.commit_action(seed, build_join(seed, key_seed, 100));
    }
    let vote = Action::Vote { proposal: propose_drop(&[5]).into() };
    let actions = [
        (0, vote.clone()),
        (1, vote.clone()),
        (2, vote),
        (0, build_offer(8)),
        (8, build_acceptance(0)),
        (1, Action::Leave {}),
        (6, build_join(6, 9, 100)),
    ];
    let transactions = actions.map(|(sender, action)| chain.build_transaction(sender, action));
    let entries = chain.commit_block(transactions.into(), None).entries;
    assert_eq!(entries[6].outcome, Outcome::Rejected(Rejection::DuplicateKey));
    chain.finish_epoch();
    assert_eq!(list_seeds(chain.ledger.get_view().get_validators()), [1, 2, 8]);
    assert_eq!(commit_vote(&mut chain, 8, &propose_removal(2)), Outcome::VoteRecorded);
}

/// The frozen set has 34 members. Each current validator changes its address and lowers its stake.
fn start_chain_with_large_frozen_set() -> TestChain {
    let mut chain = start_chain(Parameters {
        max_validators: 40,
        has_stake_limits: false,
        ..build_parameters()
    });
    for seed in 20..50 {
        chain.commit_action(9, build_transfer(seed, 10));
        assert_eq!(chain.commit_action(seed, build_join(seed, seed, 10)), expect_change(1));
    }
    chain.advance_phase();
    chain.time_ms += 5000;
    for seed in 0..4 {
        chain
            .commit_action(seed, Action::SetAddress { address: format!("moved-{seed}.invalid:1") });
        assert_eq!(chain.commit_action(seed, set_stake(90)), expect_change(2));
    }
    chain
}

#[test]
fn one_vote_replaces_a_frozen_set_of_more_than_32_members_and_advances_its_unbondings() {
    let mut chain = start_chain_with_large_frozen_set();
    let proposal = Proposal::Drop { epoch: Epoch(1), accounts: vec![Proposal::ALL_MEMBERS] };
    chain.protocol_version = handoff_types::ProtocolVersion::V3;
    assert_eq!(commit_vote(&mut chain, 0, &proposal), NO_EFFECT);
    chain.protocol_version = Default::default();
    assert_eq!(pass_proposal(&mut chain, proposal.clone()), expect_pass(1));
    let late_outcome = commit_vote(&mut chain, 0, &proposal);
    assert_eq!(late_outcome, Outcome::Rejected(Rejection::TooFewValidators));
    chain.finish_epoch();
    assert_eq!(chain.ledger.get_view().get_validators().get_total_stake(), 4 * 90);
    let unbondings = chain.ledger.get_account(&derive_account(0)).unbondings;
    let actual: Vec<_> =
        unbondings.iter().map(|unbonding| (unbonding.amount, unbonding.effective_epoch)).collect();
    assert_eq!(actual, [(Amount(10), Epoch(1))]);
}

#[test]
fn owner_change_of_an_inactive_smallest_member_counts_as_its_change_for_that_epoch() {
    let mut chain = start_chain(Parameters { max_validators: 4, ..build_parameters() });
    assert_eq!(chain.commit_action(0, set_stake(90)), expect_change(1));
    chain.finish_epoch();
    (0..2).for_each(|_| commit_placement(&mut chain, [UNKNOWN_ROUND_TRIP_MS, 1, 1, 1]));
    assert_eq!(change_owner(&mut chain, 0, 8), expect_change(2));
    chain.finish_epoch();
    let outcome = chain.commit_action(8, Action::SetAddress { address: "moved.invalid:1".into() });
    assert_eq!(outcome, Outcome::Rejected(Rejection::TooMuchUnprovenStake));
    let expected = Outcome::Displaced { effective_epoch: Epoch(3), account: derive_account(8) };
    assert_eq!(chain.commit_action(5, build_join(5, 5, 110)), expected);
}

#[test]
fn departing_member_that_has_left_enters_a_replacement_once_a_vote_frees_its_slot() {
    let parameters = Parameters { min_validators: 1, max_validators: 4, ..build_parameters() };
    let mut chain = start_chain(parameters);
    chain.advance_phase();
    chain.time_ms += 5000;
    assert_eq!(chain.commit_action(0, set_stake(50)), expect_change(2));
    let displacement = Outcome::Displaced { effective_epoch: Epoch(2), account: derive_account(0) };
    assert_eq!(chain.commit_action(5, build_join(5, 5, 60)), displacement);
    assert_eq!(chain.commit_action(0, Action::Leave {}), expect_change(2));
    let outcome = chain.commit_action(0, build_join(0, 0, 100));
    assert_eq!(outcome, Outcome::Rejected(Rejection::TooManyValidators));
    for seed in [1, 2] {
        let action = Action::SetAddress { address: format!("moved-{seed}.invalid:1") };
        assert_eq!(chain.commit_action(seed, action), expect_change(2));
    }
    let proposal = Proposal::Drop { epoch: Epoch(1), accounts: vec![Proposal::ALL_MEMBERS] };
    let too_few = Outcome::Rejected(Rejection::TooFewValidators);
    assert_eq!(commit_vote(&mut chain, 1, &proposal), too_few);

    assert_eq!(pass_proposal(&mut chain, propose_removal(5)), expect_pass(2));
    assert_eq!(chain.commit_action(0, build_join(0, 0, 100)), expect_change(2));
    let vote = Action::Vote { proposal: proposal.clone().into() };
    let votes = (0..4).map(|seed| chain.build_transaction(seed, vote.clone())).collect();
    let entries = chain.commit_block(votes, None).entries;
    assert_eq!(
        [entries[2].outcome.clone(), entries[3].outcome.clone()],
        [expect_pass(1), NO_EFFECT]
    );
    assert_eq!(commit_vote(&mut chain, 3, &proposal), too_few);
}
