//! A validator resumes without its nonce only with a witness or its operator's confirmation.

use handoff_engine::RecoveryState;

use crate::{
    Config, ConfirmationPolicy, DISCONNECT, Duration, Fault, INDEFINITELY, NodeIndex, Outcome,
    QUORUM_RESUME_DELAY, SECOND, Simulation, TIMEOUT, Violation, are_all_nodes_current,
    commit_transfers, is_current_in, start_configured_network, wait_for_blocks, wait_for_handoffs,
};

const VALIDATORS: [NodeIndex; 4] = [0, 1, 2, 3];
const SILENT_ROLLBACK: Fault = Fault::RollbackDisk { is_declared: false };

fn build_config(validator_count: usize) -> Config {
    let config = Config::with_default_parameters(1, vec![1; validator_count]);
    Config { confirmation_policy: ConfirmationPolicy::Never, ..config }
}

#[track_caller]
fn assert_chain_waits(simulation: &mut Simulation, nodes: &[NodeIndex], expected: RecoveryState) {
    simulation.run_for(2 * SECOND).unwrap();
    let height = simulation.get_model().get_height();
    simulation.run_for(2 * QUORUM_RESUME_DELAY).unwrap();
    assert_eq!(simulation.get_model().get_height(), height);
    for node in nodes {
        assert_eq!(simulation.get_status(*node).unwrap().recovery, expected, "node {node}");
    }
}

fn wait_for_prompt_commits(simulation: &mut Simulation) -> Outcome {
    let height = simulation.get_model().get_height().0 + 10;
    simulation.run_until(10 * SECOND, |simulation| simulation.get_model().get_height().0 >= height)
}

/// Copies the disks of `nodes`, commits transfers, and then applies `fault` to those nodes.
fn roll_back_nodes(
    config: Config,
    nodes: &[NodeIndex],
    fault: Fault,
) -> Result<Simulation, Violation> {
    let mut simulation = start_configured_network(config)?;
    nodes.iter().for_each(|node| simulation.take_backup(*node));
    commit_transfers(&mut simulation, 0, 3)?;
    wait_for_blocks(&mut simulation, 20)?;
    simulation.inject_fault(nodes, fault, SECOND).map(|()| simulation)
}

#[test]
fn killed_validators_resume_without_a_confirmation_also_after_a_second_kill() -> Outcome {
    let mut simulation = start_configured_network(build_config(4))?;
    simulation.inject_fault(&VALIDATORS, Fault::Kill, SECOND)?;
    simulation.run_for(2 * SECOND)?;
    simulation.inject_fault(&VALIDATORS, Fault::Kill, SECOND)?;
    wait_for_prompt_commits(&mut simulation)?;
    commit_transfers(&mut simulation, 3, 3)
}

#[test]
fn after_a_power_loss_the_chain_resumes_once_a_quorum_has_confirmed() -> Outcome {
    let mut simulation = start_configured_network(build_config(4))?;
    simulation.inject_fault(&VALIDATORS, Fault::PowerLoss, SECOND)?;
    assert_chain_waits(&mut simulation, &VALIDATORS, RecoveryState::AwaitingNonceOrConfirmation);
    [0, 1].into_iter().for_each(|node| simulation.confirm_record(node));
    assert_chain_waits(&mut simulation, &[0, 1], RecoveryState::AwaitingNonceOrQuorum);
    simulation.confirm_record(2);
    wait_for_prompt_commits(&mut simulation)?;
    simulation.run_until(TIMEOUT, are_all_nodes_current)?;
    // The resumption and the nonce have each written a witness.
    simulation.inject_fault(&[0], Fault::Kill, INDEFINITELY)?;
    simulation.inject_fault(&VALIDATORS[1..], Fault::Kill, SECOND)?;
    wait_for_prompt_commits(&mut simulation)?;
    commit_transfers(&mut simulation, 3, 3)
}

#[test]
fn neither_a_start_nor_an_unused_confirmation_witnesses_a_record_for_the_next_run() -> Outcome {
    let mut simulation = roll_back_nodes(build_config(4), &VALIDATORS, SILENT_ROLLBACK)?;
    simulation.run_for(5 * SECOND)?;
    simulation.confirm_record(0);
    simulation.run_for(5 * SECOND)?;
    simulation.inject_fault(&VALIDATORS, Fault::Kill, SECOND)?;
    assert_chain_waits(&mut simulation, &VALIDATORS, RecoveryState::AwaitingNonceOrConfirmation);
    Ok(())
}

#[test]
fn a_witness_that_is_ahead_of_the_record_overrides_a_confirmation() -> Outcome {
    let mut simulation = start_configured_network(build_config(4))?;
    VALIDATORS.into_iter().for_each(|node| simulation.take_backup(node));
    wait_for_blocks(&mut simulation, 20)?;
    simulation.set_confirmation_policy(ConfirmationPolicy::EveryStart);
    simulation.inject_fault(&VALIDATORS, Fault::RollbackDataDirectory, SECOND)?;
    VALIDATORS.into_iter().for_each(|node| simulation.remove_vote_counter(node));
    assert_chain_waits(&mut simulation, &VALIDATORS, RecoveryState::AwaitingNonce);
    Ok(())
}

/// The running validator has missed the lost blocks, and so has no evidence of them.
#[test]
fn a_rolled_back_quorum_does_not_resume_beside_a_running_validator() -> Outcome {
    let mut simulation = start_configured_network(build_config(4))?;
    simulation.inject_fault(&[3], DISCONNECT, 10 * SECOND)?;
    wait_for_blocks(&mut simulation, 10)?;
    VALIDATORS[..3].iter().for_each(|node| simulation.take_backup(*node));
    commit_transfers(&mut simulation, 0, 3)?;
    simulation.inject_fault(&VALIDATORS[..3], SILENT_ROLLBACK, 10 * SECOND)?;
    let expected = RecoveryState::AwaitingNonceOrConfirmation;
    assert_chain_waits(&mut simulation, &VALIDATORS[..3], expected);
    Ok(())
}

#[test]
fn a_rolled_back_minority_recovers_by_its_nonce_without_a_confirmation() -> Outcome {
    let mut simulation = roll_back_nodes(build_config(7), &[1, 2], SILENT_ROLLBACK)?;
    simulation.run_until(TIMEOUT, are_all_nodes_current)?;
    commit_transfers(&mut simulation, 3, 3)
}

/// `docs/protocol/safety.md` proves that no node can tell a false confirmation from a true one.
#[test]
fn a_rolled_back_quorum_forks_only_once_a_quorum_has_confirmed_falsely() -> Outcome {
    let mut simulation = roll_back_nodes(build_config(4), &VALIDATORS, SILENT_ROLLBACK)?;
    simulation.run_for(2 * SECOND)?;
    [0, 1].into_iter().for_each(|node| simulation.confirm_record(node));
    assert_chain_waits(&mut simulation, &[0, 1], RecoveryState::AwaitingNonceOrQuorum);
    simulation.confirm_record(2);
    let violation = simulation.run_for(10 * SECOND).unwrap_err().to_string();
    assert!(violation.contains("it signs after a lost disk, without a nonce"), "{violation}");
    Ok(())
}

#[test]
fn max_unwitnessed_downtime_ms_confirms_only_a_younger_record() -> Outcome {
    let mut simulation = start_configured_network(build_config(4))?;
    VALIDATORS.into_iter().for_each(|node| simulation.set_max_unwitnessed_downtime_ms(node, 5000));
    simulation.inject_fault(&VALIDATORS, Fault::PowerLoss, SECOND)?;
    wait_for_prompt_commits(&mut simulation)?;
    simulation.inject_fault(&VALIDATORS, Fault::PowerLoss, 5 * SECOND)?;
    assert_chain_waits(&mut simulation, &VALIDATORS, RecoveryState::AwaitingNonceOrConfirmation);
    Ok(())
}

/// Of seven validators, one is down and one has only just installed a snapshot, so without the
/// leader the quorum needs that one before its nonce has committed.
#[test]
fn commits_resume_within_seconds_if_the_leader_dies_while_a_snapshot_recipient_recovers() -> Outcome
{
    let mut config = build_config(7);
    (config.chain.epoch_duration_ms, config.snapshot_interval) = (3000, 400);
    config.segment_bytes = 8192;
    let mut simulation = start_configured_network(config)?;
    simulation.inject_fault(&[5, 6], Fault::Kill, INDEFINITELY)?;
    wait_for_handoffs(&mut simulation, 4)?;
    let epoch = simulation.get_model().get_epoch();
    simulation.start_node(6)?;
    simulation.run_until(TIMEOUT, |simulation| {
        simulation.get_status(6).is_some_and(|status| status.view.get_epoch() >= epoch)
    })?;
    simulation.inject_fault(&[simulation.find_leader().unwrap()], Fault::Kill, INDEFINITELY)?;
    simulation.run_for(Duration::from_millis(900))?;
    assert!(!is_current_in(&simulation, 6, 0), "the nonce has committed before the fault");
    wait_for_prompt_commits(&mut simulation)?;
    simulation.finish().map(drop)
}
