//! Keys that move between machines, and disks that are older than they seem.

use handoff_consensus::ConsensusMessage;
use handoff_engine::{Message, RecoveryState, ReplicaStatus};
use handoff_types::Epoch;

use crate::{
    Config, Content, DISCONNECT, Duration, Fault, INDEFINITELY, Outcome, SECOND, Simulation, Stage,
    StakeChange, TIMEOUT, Violation, are_all_nodes_current, drop_if, get_phase,
    start_configured_network, start_default_network, wait_for_blocks, wait_for_handoffs,
    wait_for_phase,
};

/// A validator is cut off for a second and stops. Its keys then move to a running standby node.
fn fail_over_to_standby(should_restart: bool) -> Outcome {
    let mut simulation = start_default_network(4, vec![1; 4])?;
    let standby = simulation.add_observer()?;
    simulation.run_until(TIMEOUT, are_all_nodes_current)?;
    let previous_leader = simulation.find_leader();
    simulation.run_until(TIMEOUT, |simulation| simulation.find_leader() != previous_leader)?;
    wait_for_blocks(&mut simulation, 3)?;
    let leader = simulation.find_leader().unwrap();
    let [validator, other_validator] = [1, 2].map(|offset| (leader + offset) % 4);
    let partition = Fault::Partition { is_silent: true, is_one_way: false };
    simulation.inject_fault(&[validator], partition, SECOND)?;
    simulation.run_for(SECOND)?;
    simulation.move_keys(validator, standby)?;
    if should_restart {
        simulation.inject_fault(&[standby], Fault::Kill, Duration::from_millis(10))?;
    }
    simulation.run_for(20 * SECOND)?;
    // Now each certificate needs the vote of the standby.
    simulation.inject_fault(&[other_validator], Fault::Pause, INDEFINITELY)?;
    wait_for_blocks(&mut simulation, 10)
}

#[test]
fn a_key_that_is_loaded_at_run_time_signs_only_after_a_recovery() -> Outcome {
    fail_over_to_standby(false)
}

#[test]
fn a_key_that_is_loaded_just_before_a_restart_signs_only_after_a_recovery() -> Outcome {
    fail_over_to_standby(true)
}

/// Node 0 is Byzantine and discards its state. Node 1 is honest, and restarts from an old disk.
/// Both can reach only node 3, which has missed the blocks that node 2 committed.
fn restart_from_old_disk(fault: Fault) -> Result<Simulation, Violation> {
    let mut simulation = start_default_network(5, vec![1; 4])?;
    simulation.set_confirmation_policy(crate::ConfirmationPolicy::EveryStart);
    simulation.run_for(20 * SECOND)?;
    let (byzantine_node, restored_node, committing_node, lagging_node) = (0, 1, 2, 3);
    simulation.take_backup(byzantine_node);
    simulation.take_backup(restored_node);
    simulation.inject_fault(&[lagging_node], DISCONNECT, INDEFINITELY)?;
    wait_for_blocks(&mut simulation, 10)?;
    simulation.heal_faults()?;
    simulation.inject_fault(&[committing_node], DISCONNECT, INDEFINITELY)?;
    let (downtime, undeclared) =
        (Duration::from_millis(10), Fault::RollbackDisk { is_declared: false });
    simulation.inject_fault(&[byzantine_node], undeclared, downtime)?;
    simulation.inject_fault(&[restored_node], fault, downtime)?;
    Ok(simulation)
}

#[test]
fn a_rollback_and_one_byzantine_validator_do_not_fork_the_log() -> Outcome {
    for fault in [Fault::RollbackDisk { is_declared: true }, Fault::RollbackDataDirectory] {
        let mut simulation = restart_from_old_disk(fault)?;
        simulation.run_for(90 * SECOND)?;
        assert_eq!(simulation.get_status(1).unwrap().recovery, RecoveryState::AwaitingNonce);
    }
    Ok(())
}

/// The node's operator confirms falsely and nothing reveals this rollback, so the node counts as Byzantine once it resumes.
#[test]
fn a_node_without_its_vote_counter_does_not_resume_on_two_thirds_of_stake_for_30_seconds() -> Outcome
{
    let mut simulation = restart_from_old_disk(Fault::RollbackDisk { is_declared: false })?;
    simulation.run_for(30 * SECOND)?;
    assert_ne!(simulation.get_status(1).unwrap().recovery, RecoveryState::Recovered);
    Ok(())
}

/// An epoch that began with these keys could never commit the nonces that they need.
#[test]
fn an_epoch_does_not_begin_until_a_quorum_of_its_keys_has_recovered() -> Outcome {
    let mut config = Config::with_default_parameters(6, vec![1; 4]);
    config.chain.epoch_duration_ms = 1500;
    let mut simulation = start_configured_network(config)?;
    let leader = simulation.find_leader().unwrap();
    let rotating_nodes = [1, 2].map(|offset| (leader + offset) % 4);
    simulation.set_filter(move |packet| {
        let is_request = matches!(
            packet.content,
            Content::Consensus(
                Message::Stream(_)
                    | Message::GatewayStream(..)
                    | Message::InclusionRequest(_)
                    | Message::Consensus(ConsensusMessage::Complaint { .. })
            )
        );
        drop_if(is_request && rotating_nodes.contains(&packet.sender))
    });
    for node in rotating_nodes {
        simulation.change_stake(StakeChange::RotateKeys { node })?;
    }
    wait_for_phase(&mut simulation, 0, Stage::Frozen)?;
    simulation.run_for(3 * SECOND)?;
    let phase = get_phase(&simulation);
    simulation.finish()?;
    assert_eq!(phase, (0, Stage::Frozen));
    Ok(())
}

/// A response is stored with an index into the set, and the last index does not exist in the next set.
#[test]
fn a_snapshot_of_a_later_epoch_discards_the_responses_to_a_recovery_challenge() -> Outcome {
    let config = Config { snapshot_interval: 1, segment_bytes: 2048, ..Config::new(7, vec![1; 7]) };
    let mut simulation = start_configured_network(config)?;
    let [recovering_node, leaver] = [0, 6].map(|index| simulation.find_node(index).unwrap());
    let id = simulation.change_stake(StakeChange::Leave { node: leaver })?;
    crate::wait_for_commits(&mut simulation, vec![id])?;
    simulation.inject_fault(&[recovering_node, leaver], DISCONNECT, INDEFINITELY)?;
    simulation.inject_fault(&[recovering_node], Fault::Kill, Duration::from_millis(10))?;
    wait_for_handoffs(&mut simulation, 4)?;

    simulation.heal_faults()?;
    simulation.set_filter(move |packet| {
        let is_progress = matches!(packet.content, Content::Consensus(Message::Progress { .. }));
        let is_sync = matches!(packet.content, Content::Sync(_));
        drop_if(packet.recipient == recovering_node && !is_progress && !is_sync)
    });
    simulation.run_until(TIMEOUT, |simulation| {
        simulation
            .get_status(recovering_node)
            .is_some_and(|status| status.view.get_epoch() >= Epoch(3))
    })?;
    // The node stalls again before it executes a block.
    simulation.set_filter(move |packet| drop_if(packet.recipient == recovering_node));
    simulation.run_for(3 * SECOND)?;
    let recovery = simulation.get_status(recovering_node).unwrap().recovery;
    assert_eq!(recovery, RecoveryState::AwaitingNonceOrQuorum);
    simulation.finish().map(drop)
}

/// Kills ten validators and a joiner at the commit of the switch, and rolls back 23% of the stake.
/// Returns the time until the next epoch has committed ten blocks.
fn measure_restart_in_handoff(absent_nodes: &[usize]) -> Result<Duration, Violation> {
    let mut config =
        Config::with_default_parameters(8, vec![12, 11, 2, 10, 10, 11, 11, 11, 11, 11]);
    config.chain.epoch_duration_ms = 8000;
    let mut simulation = start_configured_network(config)?;
    [0, 1].into_iter().for_each(|node| simulation.take_backup(node));
    simulation.change_stake(StakeChange::Join { stake: 20 })?;
    let joiner = 10;
    wait_for_phase(&mut simulation, 0, Stage::Switching)?;

    let downtime = Duration::from_millis(10);
    let restarted_nodes: Vec<_> = (2..10).filter(|node| !absent_nodes.contains(node)).collect();
    simulation.inject_fault(&[0, 1], Fault::RollbackDataDirectory, downtime)?;
    // Only a validator without a witness waits for absent ones.
    simulation.inject_fault(&restarted_nodes, Fault::PowerLoss, downtime)?;
    simulation.inject_fault(&[joiner], Fault::PowerLoss, SECOND)?;
    simulation.inject_fault(absent_nodes, Fault::Kill, INDEFINITELY)?;
    let killed_at = simulation.get_time();
    simulation.run_until(100 * SECOND, |simulation| get_phase(simulation).0 == 1)?;
    wait_for_blocks(&mut simulation, 10)?;
    let duration = simulation.get_time() - killed_at;
    simulation.finish().map(|_| duration)
}

#[test]
fn a_quorum_resumes_at_once_if_every_other_validator_responds_that_it_has_no_record() -> Outcome {
    let duration = measure_restart_in_handoff(&[])?;
    assert!(duration < 8 * SECOND, "{duration:?}");
    Ok(())
}

#[test]
fn the_wait_for_an_absent_validator_is_not_repeated_in_the_next_epoch() -> Outcome {
    let duration = measure_restart_in_handoff(&[2])?;
    assert!((30 * SECOND..38 * SECOND).contains(&duration), "{duration:?}");
    Ok(())
}

/// An operator who sees such a node as current may stop another validator, and with it the next epoch.
#[test]
fn a_node_whose_nonce_committed_in_the_tail_is_not_current_before_its_next_nonce() -> Outcome {
    let mut config = Config::with_default_parameters(9, vec![1; 4]);
    config.chain.epoch_duration_ms = 3000;
    let mut simulation = start_configured_network(config)?;
    let node = (simulation.find_leader().unwrap() + 1) % 4;
    simulation.inject_fault(&[node], Fault::Kill, Duration::from_millis(10))?;
    simulation.set_filter(move |packet| {
        drop_if(packet.sender == node && matches!(packet.content, Content::Consensus(_)))
    });
    wait_for_phase(&mut simulation, 0, Stage::KeyCommitted)?;
    // Without votes, the leader proposes the switch and then the tail, which takes the nonce.
    for (isolated_node, duration_ms) in [(Some(node), 60), (None, 1000)] {
        simulation.set_filter(move |packet| {
            let is_vote = matches!(packet.content, Content::Consensus(Message::Consensus(_)));
            drop_if(is_vote || Some(packet.sender) == isolated_node)
        });
        simulation.run_for(Duration::from_millis(duration_ms))?;
    }
    simulation.set_filter(|_| drop_if(false));

    let wait_for_status = |simulation: &mut Simulation, is_match: fn(&ReplicaStatus) -> bool| {
        simulation
            .run_until(TIMEOUT, |simulation| simulation.get_status(node).is_some_and(is_match))
    };
    wait_for_status(&mut simulation, |status| status.is_current)?;
    wait_for_status(&mut simulation, |status| status.view.get_epoch() == Epoch(1))?;
    assert_eq!(simulation.get_status(node).unwrap().recovery, RecoveryState::Recovered);
    simulation.finish().map(drop)
}

/// Node 3 rotates its keys while it is down. It then restarts after `fault`, and node 2 loses its disk.
fn rotate_keys_while_down(fault: Fault) -> Result<Simulation, Violation> {
    let mut simulation = start_configured_network(Config::new(10, vec![1; 4]))?;
    simulation.inject_fault(&[3], Fault::Kill, INDEFINITELY)?;
    let id = simulation.change_stake(StakeChange::RotateKeys { node: 3 })?;
    crate::wait_for_commits(&mut simulation, vec![id])?;
    wait_for_handoffs(&mut simulation, 2)?;
    simulation.inject_fault(&[2], Fault::WipeDisk, SECOND)?;
    simulation.inject_fault(&[3], fault, SECOND).map(|()| simulation)
}

#[test]
fn a_rotation_while_down_and_one_lost_disk_do_not_stop_the_chain() -> Outcome {
    rotate_keys_while_down(Fault::Kill)?.finish().map(drop)
}

#[test]
fn a_restored_record_does_not_cover_a_generated_key() -> Outcome {
    let mut simulation = rotate_keys_while_down(Fault::RollbackDisk { is_declared: true })?;
    simulation.run_for(60 * SECOND)?;
    assert_eq!(simulation.get_status(3).unwrap().recovery, RecoveryState::AwaitingNonce);
    Ok(())
}
