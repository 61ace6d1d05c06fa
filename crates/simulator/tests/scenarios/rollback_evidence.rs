//! Every validator restarts from a machine snapshot, and only an observer knows the later history.
//! The operators falsely confirm every record, so only that evidence prevents a fork.

use handoff_engine::{Message as ReplicaMessage, RecoveryState};
use handoff_sync::{Message, Response};
use handoff_types::{Channel, Epoch, Height, encode};

use crate::{
    Config, ConfirmationPolicy, Content, DISCONNECT, Duration, Fault, INDEFINITELY, NodeIndex,
    Outcome, QUORUM_RESUME_DELAY, SECOND, Simulation, TIMEOUT, Violation, are_all_nodes_current,
    drop_if, filter_with_state, start_configured_network, wait_for_blocks, wait_for_handoffs,
};

const VALIDATORS: [NodeIndex; 4] = [0, 1, 2, 3];
const OBSERVER: NodeIndex = 4;
const DOWNTIME: Duration = Duration::from_millis(10);

fn build_config() -> Config {
    let confirmation_policy = ConfirmationPolicy::EveryStart;
    Config { confirmation_policy, ..Config::with_default_parameters(1, vec![1; 4]) }
}

fn start_observed_network() -> Result<Simulation, Violation> {
    let mut config = build_config();
    config.chain.epoch_duration_ms = 3000;
    let mut simulation = start_configured_network(config)?;
    simulation.add_observer()?;
    simulation.run_until(TIMEOUT, are_all_nodes_current).map(|()| simulation)
}

/// Rolls the validators back by three epochs. No chunk of the observer's snapshot reaches them.
fn roll_back_validators() -> Result<Simulation, Violation> {
    let mut simulation = start_observed_network()?;
    VALIDATORS.into_iter().for_each(|node| simulation.take_backup(node));
    wait_for_handoffs(&mut simulation, 3)?;
    simulation.run_for(SECOND)?;
    simulation.inject_fault(&VALIDATORS, Fault::RollbackDisk { is_declared: false }, DOWNTIME)?;
    drop_chunks(&mut simulation);
    Ok(simulation)
}

fn drop_chunks(simulation: &mut Simulation) {
    simulation.set_filter(|packet| {
        let Content::Sync(Message::Response { response, .. }) = &packet.content else {
            return drop_if(false);
        };
        drop_if(matches!(response, Response::Bytes(_)))
    });
}

fn assert_no_validator_resumes(simulation: &mut Simulation) -> Outcome {
    assert_no_validator_resumes_within(simulation, 2 * QUORUM_RESUME_DELAY)
}

fn assert_no_validator_resumes_within(simulation: &mut Simulation, duration: Duration) -> Outcome {
    simulation.run_for(duration)?;
    for node in VALIDATORS {
        assert_ne!(simulation.get_status(node).unwrap().recovery, RecoveryState::Recovered);
    }
    Ok(())
}

#[test]
fn no_validator_resumes_below_a_verified_checkpoint_even_after_a_restart() -> Outcome {
    let mut simulation = roll_back_validators()?;
    assert_no_validator_resumes(&mut simulation)?;
    simulation.inject_fault(&[OBSERVER], Fault::Kill, INDEFINITELY)?;
    simulation.inject_fault(&VALIDATORS, Fault::Kill, DOWNTIME)?;
    assert_no_validator_resumes(&mut simulation)
}

#[test]
fn no_validator_resumes_before_a_running_observer_has_dialed_again() -> Outcome {
    let mut simulation = roll_back_validators()?;
    simulation.inject_fault(&[OBSERVER], DISCONNECT, 3 * SECOND)?;
    assert_no_validator_resumes(&mut simulation)
}

#[test]
fn no_validator_resumes_while_the_proof_of_a_later_epoch_is_delayed() -> Outcome {
    let mut simulation = roll_back_validators()?;
    simulation.set_filter(|packet| drop_if(matches!(packet.content, Content::Sync(_))));
    simulation.run_for(20 * SECOND)?;
    drop_chunks(&mut simulation);
    assert_no_validator_resumes(&mut simulation)
}

#[test]
fn a_silent_observer_delays_intact_validators_by_a_few_seconds() -> Outcome {
    let mut simulation = start_observed_network()?;
    simulation.set_filter(|packet| drop_if(packet.sender == OBSERVER));
    simulation.inject_fault(&VALIDATORS, Fault::PowerLoss, DOWNTIME)?;
    let stopped_at = simulation.get_time();
    wait_for_blocks(&mut simulation, 10)?;
    let duration = simulation.get_time() - stopped_at;
    assert!(duration < 8 * SECOND, "{duration:?}");
    simulation.finish().map(drop)
}

fn cut_links(simulation: &mut Simulation, peer: NodeIndex, nodes: &[NodeIndex]) -> Outcome {
    let fault = Fault::Link { peer, is_silent: false, is_one_way: false };
    simulation.inject_fault(nodes, fault, INDEFINITELY)
}

#[test]
fn no_validator_resumes_if_the_observer_reaches_only_one() -> Outcome {
    let mut simulation = roll_back_validators()?;
    cut_links(&mut simulation, OBSERVER, &VALIDATORS[1..])?;
    assert_no_validator_resumes(&mut simulation)
}

/// An unproven floor must not stop the others, so the journal has the floor with its proof.
#[test]
fn no_validator_resumes_beside_a_restarted_peer_with_a_higher_floor() {
    let mut simulation = roll_back_validators().unwrap();
    for node in &VALIDATORS[1..] {
        simulation.inject_fault(&[*node], DISCONNECT, 20 * SECOND).unwrap();
    }
    simulation.run_for(10 * SECOND).unwrap();
    simulation.inject_fault(&[OBSERVER], Fault::Kill, INDEFINITELY).unwrap();
    simulation.inject_fault(&[0], Fault::Kill, DOWNTIME).unwrap();
    assert_no_validator_resumes(&mut simulation).unwrap();
}

/// Restores node 0 to epoch 0, and the others to `epoch`. Only node 0 verifies the three later handoffs.
fn roll_back_to_different_epochs(epoch: u64) -> Result<Simulation, Violation> {
    let mut simulation = start_observed_network()?;
    simulation.take_backup(0);
    (0..epoch).try_for_each(|_| wait_for_handoffs(&mut simulation, 1))?;
    simulation.run_for(SECOND)?;
    VALIDATORS[1..].iter().for_each(|node| simulation.take_backup(*node));
    wait_for_handoffs(&mut simulation, 3)?;
    simulation.run_for(SECOND)?;
    simulation.inject_fault(&VALIDATORS, Fault::RollbackDisk { is_declared: false }, DOWNTIME)?;
    drop_chunks(&mut simulation);
    for node in &VALIDATORS[1..] {
        simulation.inject_fault(&[*node], DISCONNECT, 20 * SECOND)?;
    }
    simulation.run_for(10 * SECOND)?;
    simulation.inject_fault(&[OBSERVER], Fault::Kill, INDEFINITELY)?;
    Ok(simulation)
}

#[test]
fn no_validator_resumes_beside_a_peer_that_verified_its_floor_in_an_earlier_epoch() -> Outcome {
    for epoch in [1, 20] {
        let mut simulation = roll_back_to_different_epochs(epoch)?;
        simulation.set_filter(|_| drop_if(false));
        assert_no_validator_resumes(&mut simulation)?;
        assert_eq!(simulation.get_status(0).unwrap().view.get_epoch(), Epoch(epoch));
    }
    Ok(())
}

#[test]
fn no_validator_resumes_beside_a_peer_that_stays_in_an_earlier_epoch_with_its_floor() -> Outcome {
    let mut simulation = roll_back_to_different_epochs(2)?;
    assert_no_validator_resumes(&mut simulation)?;
    assert_eq!(simulation.get_status(0).unwrap().view.get_epoch(), Epoch(0));
    Ok(())
}

#[test]
fn the_floor_and_its_proof_for_a_later_epoch_survive_a_power_loss() -> Outcome {
    let mut simulation = roll_back_to_different_epochs(1)?;
    simulation.inject_fault(&[0], Fault::PowerLoss, DOWNTIME)?;
    assert_no_validator_resumes(&mut simulation)
}

/// Node 0 has recovered before it verifies the later history, and restarts only afterwards.
#[test]
fn a_running_validator_journals_the_later_history_that_it_verifies() -> Outcome {
    let mut simulation = start_observed_network()?;
    simulation.inject_fault(&[0], DISCONNECT, 20 * SECOND)?;
    wait_for_blocks(&mut simulation, 10)?;
    VALIDATORS[1..].iter().for_each(|node| simulation.take_backup(*node));
    drop_chunks(&mut simulation);
    simulation.run_for(30 * SECOND)?;
    simulation.inject_fault(&[OBSERVER], Fault::Kill, INDEFINITELY)?;
    simulation.inject_fault(
        &VALIDATORS[1..],
        Fault::RollbackDisk { is_declared: false },
        SECOND,
    )?;
    simulation.inject_fault(&[0], Fault::Kill, SECOND)?;
    assert_no_validator_resumes(&mut simulation)
}

/// Node 0 receives the checkpoints of its epoch, but none of their blocks.
#[test]
fn a_running_validator_journals_a_checkpoint_that_is_ahead_in_its_own_epoch() -> Outcome {
    let mut simulation = start_configured_network(build_config())?;
    simulation.run_for(2 * SECOND)?;
    simulation.set_filter(|packet| {
        drop_if(packet.recipient == 0 && !matches!(packet.content, Content::Keys(_)))
    });
    wait_for_blocks(&mut simulation, 10)?;
    VALIDATORS[1..].iter().for_each(|node| simulation.take_backup(*node));
    simulation.run_for(10 * SECOND)?;
    simulation.inject_fault(
        &VALIDATORS[1..],
        Fault::RollbackDisk { is_declared: false },
        SECOND,
    )?;
    simulation.inject_fault(&[0], Fault::Kill, SECOND)?;
    simulation.set_filter(|_| drop_if(false));
    assert_no_validator_resumes(&mut simulation)
}

/// Only node 0 verifies the later history, and its messages are lost until the others have forked.
/// Returns the error with which a node stops.
fn run_until_conflict(restarts_node: bool) -> Result<String, Violation> {
    let mut simulation = roll_back_validators()?;
    cut_links(&mut simulation, OBSERVER, &VALIDATORS[1..])?;
    simulation.set_filter(|packet| {
        let is_chunk = matches!(
            packet.content,
            Content::Sync(Message::Response { response: Response::Bytes(_), .. })
        );
        drop_if(is_chunk || (packet.sender == 0 && packet.recipient != OBSERVER))
    });
    simulation.run_for(10 * SECOND)?;
    simulation.inject_fault(&[OBSERVER], Fault::Kill, INDEFINITELY)?;
    if restarts_node {
        simulation.inject_fault(&[0], Fault::Kill, DOWNTIME)?;
    }
    simulation.run_for(QUORUM_RESUME_DELAY).unwrap_err();
    drop_chunks(&mut simulation);
    // The checker reports each block of the fork.
    let deadline = simulation.get_time() + 10 * SECOND;
    while simulation.get_time() < deadline {
        let error = simulation.run_for(DOWNTIME).err().map(|violation| violation.to_string());
        if let Some(error) = error.filter(|error| error.contains("NoFatalError")) {
            return Ok(error);
        }
        assert_ne!(simulation.get_status(0).unwrap().recovery, RecoveryState::Recovered);
    }
    panic!("no node has stopped");
}

#[test]
fn a_node_stops_at_a_block_that_contradicts_earlier_evidence() {
    let error = run_until_conflict(false).unwrap();
    assert!(error.contains("node 0") && error.contains("contradicts the blocks"), "{error}");
}

#[test]
fn a_node_stops_if_its_nonce_commits_below_its_journaled_floor() {
    let error = run_until_conflict(true).unwrap();
    assert!(error.contains("node 0") && error.contains("below the resume floor"), "{error}");
}

#[test]
fn the_last_commit_of_a_restarted_observer_reveals_a_rollback() -> Outcome {
    let mut simulation = start_configured_network(build_config())?;
    simulation.add_observer()?;
    simulation.run_until(TIMEOUT, are_all_nodes_current)?;
    VALIDATORS.into_iter().for_each(|node| simulation.take_backup(node));
    simulation.run_for(3 * SECOND)?;
    simulation.inject_fault(&VALIDATORS, Fault::RollbackDisk { is_declared: false }, SECOND)?;
    simulation.inject_fault(&[OBSERVER], Fault::Kill, SECOND)?;
    simulation.set_filter(|packet| drop_if(!matches!(packet.content, Content::Consensus(_))));
    assert_no_validator_resumes(&mut simulation)
}

#[test]
fn an_unproven_height_delays_intact_validators_for_a_bounded_time() -> Outcome {
    const FALSE_HEIGHT: Height = Height(1 << 40);
    let mut simulation = start_observed_network()?;
    simulation.inject_fault(&VALIDATORS, Fault::Kill, DOWNTIME)?;
    let responses = filter_with_state(&mut simulation, |responses: &mut Vec<_>, packet| {
        let Content::Consensus(message) = packet.content else { return drop_if(false) };
        let mut message = message.clone();
        let ReplicaMessage::Progress { height, .. } = &mut message else { return drop_if(false) };
        let is_replaced =
            packet.sender == OBSERVER && std::mem::replace(height, FALSE_HEIGHT) != FALSE_HEIGHT;
        responses.extend(is_replaced.then(|| (packet.recipient, encode(&message))));
        drop_if(is_replaced)
    });
    let stopped_at = simulation.get_time();
    let has_resumed = |simulation: &Simulation| {
        simulation.get_status(0).is_some_and(|status| status.recovery == RecoveryState::Recovered)
    };
    while !has_resumed(&simulation) {
        assert!(simulation.get_time() < stopped_at + QUORUM_RESUME_DELAY + 5 * SECOND);
        simulation.run_for(DOWNTIME)?;
        for (recipient, bytes) in responses.take() {
            simulation.inject_message(OBSERVER, recipient, Channel::Consensus, bytes);
        }
    }
    let duration = simulation.get_time() - stopped_at;
    assert!(duration >= QUORUM_RESUME_DELAY, "{duration:?}");
    wait_for_blocks(&mut simulation, 10)
}

#[test]
fn an_observer_that_connects_late_in_a_stall_has_time_for_its_proof() -> Outcome {
    let mut simulation = roll_back_validators()?;
    simulation.inject_fault(&[OBSERVER], DISCONNECT, 40 * SECOND)?;
    simulation.set_filter(|_| drop_if(true));
    simulation.run_for(41 * SECOND)?;
    simulation.set_filter(|packet| drop_if(packet.sender == OBSERVER));
    assert_no_validator_resumes_within(&mut simulation, 2 * SECOND)?;
    simulation.set_filter(|packet| drop_if(matches!(packet.content, Content::Sync(_))));
    assert_no_validator_resumes_within(&mut simulation, 15 * SECOND)?;
    drop_chunks(&mut simulation);
    assert_no_validator_resumes(&mut simulation)
}

/// The validators install the observer's snapshot of `delay` after the first checkpoint of epoch 3,
/// and receive neither a block nor a certificate of that epoch.
fn install_snapshot_after_rollback(delay: Duration) -> Result<Simulation, Violation> {
    let mut simulation = start_observed_network()?;
    VALIDATORS.into_iter().for_each(|node| simulation.take_backup(node));
    simulation.run_until(TIMEOUT, |simulation| {
        simulation.get_checkpoint(OBSERVER).is_some_and(|checkpoint| checkpoint.epoch == Epoch(3))
    })?;
    simulation.run_for(delay)?;
    simulation.inject_fault(&VALIDATORS, Fault::RollbackDisk { is_declared: false }, DOWNTIME)?;
    drop_chunks(&mut simulation);
    simulation.run_for(2 * SECOND)?;
    simulation.set_filter(|packet| {
        let has_certificate = matches!(
            packet.content,
            Content::Consensus(_)
                | Content::Sync(Message::Response {
                    response: Response::Blocks(_) | Response::BlockRange(_),
                    ..
                })
        );
        drop_if(packet.sender == OBSERVER && has_certificate)
    });
    simulation.run_until(TIMEOUT, |simulation| {
        let get_epoch = |node| Some(simulation.get_status(node)?.view.get_epoch());
        VALIDATORS.into_iter().all(|node| get_epoch(node) == Some(Epoch(3)))
    })?;
    Ok(simulation)
}

#[test]
fn no_validator_resumes_at_a_snapshot_above_every_lock() -> Outcome {
    assert_no_validator_resumes(&mut install_snapshot_after_rollback(2 * SECOND)?)
}

/// An epoch's first block needs no certificate, but intact validators have journaled its predecessor.
#[test]
fn no_validator_resumes_at_a_snapshot_of_an_epoch_boundary() {
    let mut simulation = install_snapshot_after_rollback(Duration::from_millis(100)).unwrap();
    assert_no_validator_resumes(&mut simulation).unwrap();
    simulation.inject_fault(&[3, OBSERVER], DISCONNECT, INDEFINITELY).unwrap();
    simulation.inject_fault(&VALIDATORS[..3], Fault::Kill, DOWNTIME).unwrap();
    assert_no_validator_resumes(&mut simulation).unwrap();
}

#[test]
fn an_intact_validator_that_the_quorum_needs_resumes_at_a_snapshot_of_an_epoch_boundary() -> Outcome
{
    let mut simulation = start_observed_network()?;
    simulation.inject_fault(&[3, OBSERVER], Fault::Kill, INDEFINITELY)?;
    simulation.set_filter(|packet| {
        drop_if(
            matches!(&packet.content, Content::Consensus(message) if message.get_epoch() == Some(Epoch(3))),
        )
    });
    simulation.run_until(TIMEOUT, |simulation| {
        simulation.get_checkpoint(0).is_some_and(|checkpoint| checkpoint.epoch == Epoch(3))
    })?;
    simulation.run_for(SECOND)?;
    simulation.inject_fault(&[2], Fault::Kill, INDEFINITELY)?;
    simulation.inject_fault(&[0, 1], Fault::PowerLoss, DOWNTIME)?;
    simulation.set_filter(|_| drop_if(false));
    simulation.start_node(3)?;
    simulation.run_for(QUORUM_RESUME_DELAY)?;
    wait_for_blocks(&mut simulation, 10)
}

#[test]
fn validators_from_images_before_the_launch_wait_for_a_running_observer() {
    let mut simulation = start_observed_network().unwrap();
    simulation.run_for(5 * SECOND).unwrap();
    simulation
        .inject_fault(&VALIDATORS, Fault::RollbackDisk { is_declared: false }, DOWNTIME)
        .unwrap();
    simulation.inject_fault(&[OBSERVER], DISCONNECT, 3 * SECOND).unwrap();
    assert_no_validator_resumes(&mut simulation).unwrap();
}

/// Until node 3 connects, the others cannot tell this from the restart of an intact quorum.
#[test]
fn no_validator_resumes_before_a_validator_that_is_absent_for_25_s_reveals_a_rollback() -> Outcome {
    let mut simulation = start_configured_network(build_config())?;
    let restored_nodes = &VALIDATORS[..3];
    restored_nodes.iter().for_each(|node| simulation.take_backup(*node));
    simulation.run_for(3 * SECOND)?;
    simulation.inject_fault(&[3], DISCONNECT, 25 * SECOND)?;
    simulation.inject_fault(restored_nodes, Fault::RollbackDisk { is_declared: false }, SECOND)?;
    simulation.run_for(2 * QUORUM_RESUME_DELAY)?;
    for node in restored_nodes {
        assert_ne!(simulation.get_status(*node).unwrap().recovery, RecoveryState::Recovered);
    }
    Ok(())
}

#[test]
fn no_validator_resumes_after_a_rollback_that_no_running_node_witnessed() -> Outcome {
    let mut simulation = roll_back_validators()?;
    simulation.set_confirmation_policy(ConfirmationPolicy::IntactDisks);
    simulation.inject_fault(&[OBSERVER], Fault::Kill, INDEFINITELY)?;
    assert_no_validator_resumes(&mut simulation)
}

/// A report has only what the journal has, and a recovery plan needs a certificate of the head.
#[test]
fn a_validator_journals_the_commit_certificate_of_an_installed_snapshot() -> Outcome {
    let mut simulation = start_observed_network()?;
    VALIDATORS.into_iter().for_each(|node| simulation.take_backup(node));
    wait_for_handoffs(&mut simulation, 3)?;
    simulation.run_for(SECOND)?;
    simulation.run_until(TIMEOUT, |simulation| {
        let height = simulation.get_checkpoint(OBSERVER).map(|checkpoint| checkpoint.height);
        height == Some(simulation.get_model().get_height())
    })?;
    simulation.inject_fault(&VALIDATORS, Fault::RollbackDisk { is_declared: true }, SECOND)?;
    simulation.run_for(10 * SECOND)?;
    let head = simulation.get_status(OBSERVER).unwrap().head;
    assert_eq!(simulation.get_checkpoint(0).unwrap().height, head.height);
    simulation.inject_fault(&[1, 2, 3, OBSERVER], Fault::Kill, INDEFINITELY)?;
    simulation.inject_fault(&[0], Fault::Kill, DOWNTIME)?;
    let committed_hash = filter_with_state(&mut simulation, |hash: &mut Option<_>, packet| {
        if let Content::Consensus(ReplicaMessage::Progress { certificates, .. }) = &packet.content {
            *hash = certificates.commit.as_ref().map(|commit| commit.get_target().block_hash);
        }
        drop_if(false)
    });
    simulation.start_node(1)?;
    simulation.run_for(5 * SECOND)?;
    assert_eq!(committed_hash.take(), Some(head.block_hash));
    Ok(())
}

#[test]
fn a_stalled_download_resumes_without_another_claim_of_its_only_source() -> Outcome {
    let mut simulation = roll_back_validators()?;
    simulation.run_for(2 * SECOND)?;
    simulation.set_filter(|packet| drop_if(packet.sender == OBSERVER));
    simulation.run_for(10 * SECOND)?;
    simulation.set_filter(|packet| {
        drop_if(packet.sender == OBSERVER && matches!(packet.content, Content::Consensus(_)))
    });
    simulation.run_until(10 * SECOND, |simulation| {
        simulation.get_status(0).unwrap().view.get_epoch() == Epoch(3)
    })
}
