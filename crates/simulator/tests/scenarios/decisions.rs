//! The limits that prevent a stalled handoff, and the exits from one.

use std::collections::BTreeSet;
use std::time::Duration;

use handoff_simulator::{
    Config, Content, NodeIndex, Simulation, Stage, StakeChange, Verdict, Violation,
};
use handoff_types::{
    Action, Amount, Epoch, Outcome as EntryOutcome, ParameterChanges, Proposal, Rejection, Stake,
    TransactionId,
};

use crate::{
    Outcome, SECOND, TIMEOUT, filter_with_state, get_phase, start_configured_network,
    wait_for_commits, wait_for_handoffs, wait_for_phase,
};

const JOINER: NodeIndex = 4;

fn start_network(seed: u64, epoch_duration_ms: u64) -> Result<Simulation, Violation> {
    let mut config = Config::new(seed, vec![100; 4]);
    config.chain.epoch_duration_ms = epoch_duration_ms;
    start_configured_network(config)
}

fn wait_for_outcomes(
    simulation: &mut Simulation,
    ids: Vec<TransactionId>,
) -> Result<Vec<EntryOutcome>, Violation> {
    wait_for_commits(simulation, ids.clone())?;
    let model = simulation.get_model();
    Ok(ids.iter().map(|id| model.log[model.positions[id].0 as usize].outcome.clone()).collect())
}

fn join_offline(simulation: &mut Simulation, stake: u64) -> Result<EntryOutcome, Violation> {
    let id = simulation.change_stake(StakeChange::Join { stake })?;
    simulation.remove_node(JOINER)?;
    Ok(wait_for_outcomes(simulation, vec![id])?[0].clone())
}

fn count_validators(simulation: &Simulation) -> usize {
    simulation.get_model().get_current().validators.get_members().len()
}

#[test]
fn offline_joiner_with_a_third_of_the_stake_is_rejected() -> Outcome {
    let mut simulation = start_network(6, 5000)?;
    let outcome = join_offline(&mut simulation, 200)?;
    assert_eq!(outcome, EntryOutcome::Rejected(Rejection::TooMuchUnprovenStake));
    wait_for_handoffs(&mut simulation, 2)?;
    simulation.finish().map(drop)
}

/// Without an endorsement, no light client accepts the key that the joiner alone controls.
#[test]
fn admitted_offline_majority_gets_no_endorsement_and_the_handoff_follows_its_drop() -> Outcome {
    for is_withdrawal in [true, false] {
        let mut simulation = start_network(6, 5000)?;
        let proposal =
            Proposal::Admit { account: simulation.get_next_account(), stake: Stake(490) };
        let ids = simulation.submit_votes(&proposal);
        wait_for_commits(&mut simulation, ids)?;
        let effective_epoch = Epoch(1);
        assert_eq!(
            join_offline(&mut simulation, 490)?,
            EntryOutcome::StakeChanged { effective_epoch }
        );
        let endorsement_count = filter_with_state(&mut simulation, |count: &mut u32, packet| {
            let is_endorsement =
                matches!(packet.content, Content::Keys(handoff_dkg::Message::Endorsement { .. }));
            *count += u32::from(is_endorsement);
            Verdict::Deliver
        });
        simulation.run_for(20 * SECOND)?;
        assert_eq!((get_phase(&simulation), *endorsement_count.borrow()), ((0, Stage::Frozen), 0));
        simulation.change_stake(StakeChange::RotateKeys { node: 0 })?;
        simulation.request_drop(JOINER, is_withdrawal);
        wait_for_phase(&mut simulation, 2, Stage::Active)?;
        assert_eq!(count_validators(&simulation), 4);
        simulation.finish()?;
    }
    Ok(())
}

#[test]
fn vote_drops_a_validator_that_died_just_before_another_left() -> Outcome {
    let mut simulation = start_network(7, 3000)?;
    simulation.remove_node(0)?;
    simulation.change_stake(StakeChange::Leave { node: 3 })?;
    simulation.run_for(20 * SECOND)?;
    assert_eq!(get_phase(&simulation), (0, Stage::Frozen));
    simulation.request_drop(0, false);
    wait_for_phase(&mut simulation, 1, Stage::Active)?;
    assert_eq!(count_validators(&simulation), 2);
    simulation.finish().map(drop)
}

#[test]
fn operator_without_an_account_ends_a_late_handoff_under_a_fee() -> Outcome {
    let mut config = Config::new(7, vec![100; 4]);
    (config.chain.epoch_duration_ms, config.transaction_fee) = (3000, Amount(3));
    let mut simulation = start_configured_network(config)?;
    let operator = simulation.list_operator_keys()[1].get_public_key();
    let appointment = Action::SetOperator { operator: Some(operator) };
    let ids = (1..4).map(|owner| simulation.submit_action(owner, appointment.clone())).collect();
    wait_for_commits(&mut simulation, ids)?;
    simulation.remove_node(0)?;
    simulation.change_stake(StakeChange::Leave { node: 3 })?;
    simulation.run_for(20 * SECOND)?;
    assert_eq!(get_phase(&simulation), (0, Stage::Frozen));
    let ids = simulation.request_drop(0, false);
    wait_for_commits(&mut simulation, ids)?;
    wait_for_phase(&mut simulation, 1, Stage::Active)?;
    let model = simulation.get_model();
    let entries = model.log.iter().filter(|entry| entry.transaction.body.sender == operator);
    assert_eq!((entries.count(), model.has_account(&operator)), (3, false));
    simulation.finish().map(drop)
}

#[test]
fn vote_replaces_a_frozen_set_whose_running_members_were_all_dropped() -> Outcome {
    let mut simulation = start_network(8, 3000)?;
    let (account, epoch) = (simulation.get_next_account(), Epoch(1));
    let ids = simulation.submit_votes(&Proposal::Admit { account, stake: Stake(490) });
    wait_for_commits(&mut simulation, ids)?;
    join_offline(&mut simulation, 490)?;
    simulation.run_for(10 * SECOND)?;
    let members = simulation.get_model().get_current().validators.get_members().to_vec();
    let accounts = members.iter().map(|member| member.account).collect();
    let ids = simulation.submit_votes(&Proposal::Drop { epoch, accounts });
    wait_for_commits(&mut simulation, ids)?;
    simulation.run_for(5 * SECOND)?;
    assert_eq!(get_phase(&simulation), (0, Stage::Frozen));
    for owner in 0..4 {
        let account = simulation.get_account(owner);
        let member = members.iter().find(|member| member.account == account).unwrap();
        let (keys, address) = (simulation.prove_keys(owner, 0), member.address.clone());
        let id = simulation.submit_action(owner, Action::Join { stake: Stake(100), keys, address });
        let expected = EntryOutcome::StakeChanged { effective_epoch: Epoch(2) };
        assert_eq!(wait_for_outcomes(&mut simulation, vec![id])?, [expected]);
    }
    let ids = simulation.request_drop(JOINER, false);
    let expected = EntryOutcome::ProposalPassed { effective_epoch: epoch };
    assert!(wait_for_outcomes(&mut simulation, ids)?.contains(&expected));
    wait_for_phase(&mut simulation, 2, Stage::Active)?;
    assert_eq!(count_validators(&simulation), 4);
    simulation.finish().map(drop)
}

/// The delays span the DKG, so the transcript commits before, with and after the drop.
#[test]
fn drop_that_races_the_transcript_either_restarts_the_dkg_or_is_rejected() -> Outcome {
    let mut results = BTreeSet::new();
    // A withdrawal without a delay wins about half of its races, so further even seeds repeat it.
    for index in (0..16_u64).chain((16..36).step_by(2)) {
        let mut simulation = start_network(index, 1000)?;
        simulation.delay_handoff(TIMEOUT)?;
        let is_certified = filter_with_state(&mut simulation, |is_certified: &mut bool, packet| {
            *is_certified |=
                matches!(packet.content, Content::Keys(handoff_dkg::Message::Candidate { .. }));
            Verdict::Deliver
        });
        if (4..16).contains(&index) {
            simulation.run_until(TIMEOUT, |_| *is_certified.borrow())?;
            simulation.run_for(Duration::from_millis(15 * (index - 4)))?;
        }
        let (epoch, is_withdrawal) = (get_phase(&simulation).0, index.is_multiple_of(2));
        let ids = simulation.request_drop(3, is_withdrawal);
        let is_dropped = wait_for_outcomes(&mut simulation, ids)?.iter().any(|outcome| {
            matches!(
                outcome,
                EntryOutcome::StakeChanged { .. } | EntryOutcome::ProposalPassed { .. }
            )
        });
        wait_for_phase(&mut simulation, epoch + 1, Stage::Active)?;
        assert_eq!(count_validators(&simulation), 4 - usize::from(is_dropped), "seed {index}");
        results.insert((is_withdrawal, is_dropped));
        simulation.finish()?;
    }
    assert_eq!(results.len(), 4, "each kind of request must both win and lose: {results:?}");
    Ok(())
}

#[test]
fn consensus_follows_a_changed_leader_term() -> Outcome {
    let mut simulation = start_network(8, 3000)?;
    let changes = ParameterChanges { leader_term_rounds: Some(1000), ..Default::default() };
    simulation.submit_votes(&Proposal::SetParameters { changes });
    let mut highest_indices = [0; 2];
    simulation.run_until(TIMEOUT, |simulation| {
        let head =
            simulation.get_status(0).map(|status| (status.view.get_epoch().0, status.head.round));
        let Some((epoch @ 0..2, round)) = head else { return true };
        let (highest, index) = (&mut highest_indices[epoch as usize], round.get_index());
        // The tail after a switch extends its leader's term by 16 blocks.
        let is_tail =
            simulation.get_status(0).is_some_and(|status| status.view.get_next_epoch().is_some());
        if index < 1000 && !is_tail {
            *highest = index.max(*highest);
        }
        false
    })?;
    assert!(highest_indices[0] < 4 && highest_indices[1] > 8, "{highest_indices:?}");
    simulation.finish().map(drop)
}

#[test]
fn vote_to_freeze_now_ends_a_long_epoch_only_through_the_dkg() -> Outcome {
    let mut simulation = start_network(6, 7_200_000)?;
    let removal = Proposal::Remove { accounts: vec![simulation.get_account(0)] };
    let ids = simulation.submit_votes(&removal);
    wait_for_commits(&mut simulation, ids)?;
    simulation.submit_votes(&Proposal::FreezeNow { epoch: Epoch(0) });
    simulation.delay_handoff(TIMEOUT)?;
    assert_eq!((get_phase(&simulation), count_validators(&simulation)), ((0, Stage::Frozen), 4));
    wait_for_handoffs(&mut simulation, 1)?;
    simulation.run_for(5 * SECOND)?;
    assert_eq!((get_phase(&simulation), count_validators(&simulation)), ((1, Stage::Active), 3));
    Ok(())
}
