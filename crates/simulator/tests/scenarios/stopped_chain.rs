//! What nodes serve and accept while no new checkpoint can be signed, or none can be trusted.

use handoff_engine::Message;
use handoff_types::{Channel, Epoch, Hash, Height, Parameters, encode};

use crate::{
    Config, Content, Fault, INDEFINITELY, Outcome, QUORUM_RESUME_DELAY, SECOND, Simulation, Stage,
    StakeChange, Violation, drop_if, filter_with_state, start_configured_network, wait_for_blocks,
    wait_for_handoffs, wait_for_phase,
};

fn start_chain() -> Result<Simulation, Violation> {
    let mut config = Config::with_default_parameters(1, vec![1; 4]);
    config.chain.epoch_duration_ms = 4000;
    let mut simulation = start_configured_network(config)?;
    simulation.run_for(2 * SECOND).map(|()| simulation)
}

fn build_trust_expiry_fault() -> Fault {
    Fault::ClockSkew { skew_ms: Parameters::default().trusting_period_ms as i64 }
}

#[test]
fn a_node_that_restarts_alone_has_its_newest_checkpoint() -> Outcome {
    let mut simulation = start_chain()?;
    simulation.inject_fault(&[1, 2, 3], Fault::Kill, INDEFINITELY)?;
    simulation.run_for(2 * SECOND)?;
    let expected = simulation.get_checkpoint(0).unwrap().clone();
    for fault in [Fault::Kill, Fault::PowerLoss] {
        simulation.inject_fault(&[0], fault, SECOND)?;
        simulation.run_for(2 * SECOND)?;
        assert_eq!(simulation.get_checkpoint(0), Some(&expected));
    }
    Ok(())
}

/// Restarts nodes 0, 1 and 3 after the trusting period, with the hash of node 0's epoch. Node 3 gets
/// `earlier_hash` instead, if there is one.
fn resume_with_trusted_hash(simulation: &mut Simulation, earlier_hash: Option<Hash>) -> Outcome {
    simulation.run_for(SECOND)?;
    let trusted_hash = simulation.get_status(0).unwrap().view.compute_statement_hash();
    simulation.inject_fault(&[0, 1, 2], Fault::Kill, INDEFINITELY)?;
    simulation.set_filter(|_| drop_if(false));
    for node in [0, 1, 3] {
        simulation.inject_fault(&[node], build_trust_expiry_fault(), INDEFINITELY)?;
        simulation
            .set_trusted_hash(node, earlier_hash.filter(|_| node == 3).unwrap_or(trusted_hash));
        simulation.start_node(node)?;
    }
    simulation.run_for(QUORUM_RESUME_DELAY)?;
    wait_for_blocks(simulation, 10)
}

#[test]
fn a_trusted_hash_resumes_a_chain_whose_quorum_needs_a_validator_of_an_earlier_epoch() -> Outcome {
    let mut simulation = start_chain()?;
    simulation.inject_fault(&[3], Fault::Kill, INDEFINITELY)?;
    wait_for_handoffs(&mut simulation, 1)?;
    resume_with_trusted_hash(&mut simulation, None)
}

/// A signature of the trusted epoch needs node 3.
#[test]
fn a_trusted_hash_resumes_a_chain_that_stopped_before_the_first_checkpoint_of_its_epoch() {
    let mut simulation = start_chain().unwrap();
    hand_off_without_checkpoint(&mut simulation).unwrap();
    resume_with_trusted_hash(&mut simulation, None).unwrap();
}

#[test]
fn a_trusted_hash_does_not_accept_the_unsigned_state_of_a_quarter_of_the_stake() -> Outcome {
    let mut simulation = start_chain()?;
    hand_off_without_checkpoint(&mut simulation)?;
    simulation.run_for(SECOND)?;
    let trusted_hash = simulation.get_status(0).unwrap().view.compute_statement_hash();
    simulation.inject_fault(&[1, 2], Fault::Kill, INDEFINITELY)?;
    simulation.inject_fault(&[3], build_trust_expiry_fault(), INDEFINITELY)?;
    simulation.set_trusted_hash(3, trusted_hash);
    simulation.start_node(3)?;
    simulation.run_for(20 * SECOND)?;
    assert_eq!(simulation.get_status(3).unwrap().view.get_epoch(), Epoch(0));
    simulation.start_node(1)?;
    simulation.run_until(20 * SECOND, |simulation| {
        simulation.get_status(3).unwrap().view.get_epoch() == Epoch(1)
    })
}

/// Intact disks with exactly 1/3 of the stake suffice for a lossless recovery plan.
#[test]
fn a_trusted_hash_accepts_the_unsigned_state_of_at_least_a_third_of_the_stake() -> Outcome {
    for (attesting_stake, expected) in [(99, Epoch(0)), (100, Epoch(1))] {
        let mut config = Config::with_default_parameters(1, vec![attesting_stake, 80, 80, 40]);
        config.chain.epoch_duration_ms = 4000;
        let mut simulation = start_configured_network(config)?;
        simulation.run_for(2 * SECOND)?;
        hand_off_without_checkpoint(&mut simulation)?;
        simulation.run_for(SECOND)?;
        let trusted_hash = simulation.get_status(0).unwrap().view.compute_statement_hash();
        simulation.inject_fault(&[1, 2], Fault::Kill, INDEFINITELY)?;
        simulation.inject_fault(&[3], build_trust_expiry_fault(), INDEFINITELY)?;
        simulation.set_trusted_hash(3, trusted_hash);
        simulation.start_node(3)?;
        simulation.run_for(20 * SECOND)?;
        assert_eq!(simulation.get_status(3).unwrap().view.get_epoch(), expected);
    }
    Ok(())
}

/// Stops the chain when only one node has entered epoch 1, and restarts all nodes after the trusting
/// period. Each gets the hash of its own epoch if `uses_own_hashes`, and else that of epoch 1.
fn resume_with_one_node_ahead(mut simulation: Simulation, uses_own_hashes: bool) -> Outcome {
    let find_first_node = |simulation: &Simulation| {
        (0..4).find(|node| simulation.get_status(*node).unwrap().view.get_epoch() == Epoch(1))
    };
    simulation.run_until(30 * SECOND, |simulation| find_first_node(simulation).is_some())?;
    let first_node = find_first_node(&simulation).unwrap();
    let other_nodes = Vec::from_iter((0..4).filter(|node| *node != first_node));
    simulation.inject_fault(&other_nodes, Fault::Kill, INDEFINITELY)?;
    simulation.run_for(SECOND)?;
    let newest_hash = simulation.get_status(first_node).unwrap().view.compute_statement_hash();
    let previous_hash = simulation.get_genesis().compute_hash();
    simulation.inject_fault(&[first_node], Fault::Kill, INDEFINITELY)?;
    for node in 0..4 {
        let is_previous = uses_own_hashes && node != first_node;
        simulation.inject_fault(&[node], build_trust_expiry_fault(), INDEFINITELY)?;
        simulation.set_trusted_hash(node, if is_previous { previous_hash } else { newest_hash });
        simulation.start_node(node)?;
    }
    simulation.run_for(QUORUM_RESUME_DELAY)?;
    wait_for_blocks(&mut simulation, 10)
}

#[test]
fn the_hashes_of_their_own_epochs_resume_nodes_of_which_a_quarter_is_ahead() -> Outcome {
    resume_with_one_node_ahead(start_chain()?, true)
}

#[test]
fn a_trusted_hash_resumes_a_chain_on_which_a_quarter_of_the_stake_has_entered_its_epoch() {
    resume_with_one_node_ahead(start_chain().unwrap(), false).unwrap();
}

/// Every quorum of epoch 0 has a key that retires with that epoch.
#[test]
#[should_panic(expected = "no progress")]
fn a_trusted_hash_resumes_a_chain_whose_last_blocks_retired_keys_certify() {
    let mut simulation = start_chain().unwrap();
    for node in [0, 1] {
        simulation.change_stake(StakeChange::RotateKeys { node }).unwrap();
    }
    resume_with_one_node_ahead(simulation, false).unwrap();
}

#[test]
fn the_previous_hash_resumes_a_chain_that_stopped_before_the_first_checkpoint_of_its_epoch()
-> Outcome {
    let mut simulation = start_chain()?;
    let previous_hash = simulation.get_genesis().compute_hash();
    hand_off_without_checkpoint(&mut simulation)?;
    resume_with_trusted_hash(&mut simulation, Some(previous_hash))
}

#[test]
fn a_checkpoint_that_was_unsigned_at_a_restart_is_signed_without_a_commit() -> Outcome {
    let mut simulation = start_chain()?;
    hand_off_without_checkpoint(&mut simulation)?;
    wait_for_blocks(&mut simulation, 3)?;
    simulation.inject_fault(&[0, 1, 2], Fault::Kill, SECOND)?;
    simulation.set_filter(|packet| drop_if(matches!(packet.content, Content::Consensus(_))));
    simulation.run_for(5 * SECOND)?;
    assert_eq!(simulation.get_checkpoint(0).unwrap().epoch, Epoch(1));
    Ok(())
}

/// Stops node 3 in epoch 0. The others enter epoch 1 and sign no further checkpoint.
fn hand_off_without_checkpoint(simulation: &mut Simulation) -> Outcome {
    simulation.inject_fault(&[3], Fault::Kill, INDEFINITELY)?;
    simulation.set_filter(|packet| {
        drop_if(matches!(
            packet.content,
            Content::Keys(handoff_dkg::Message::CheckpointPart { .. })
        ))
    });
    wait_for_handoffs(simulation, 1)
}

#[test]
fn a_trusted_hash_outlasts_a_handoff_that_blocks_from_before_the_stop_complete() -> Outcome {
    let mut simulation = start_chain()?;
    wait_for_phase(&mut simulation, 0, Stage::Frozen)?;
    let trusted_hash = simulation.get_status(3).unwrap().view.compute_statement_hash();
    simulation.inject_fault(&[3], Fault::Kill, INDEFINITELY)?;
    wait_for_handoffs(&mut simulation, 1)?;
    wait_for_blocks(&mut simulation, 10)?;
    let height = simulation.get_model().get_height();
    simulation.inject_fault(&[3], build_trust_expiry_fault(), INDEFINITELY)?;
    simulation.set_trusted_hash(3, trusted_hash);
    simulation.start_node(3)?;
    simulation.run_for(2 * SECOND)?;
    assert!(simulation.get_status(3).unwrap().head.height >= height);
    Ok(())
}

#[test]
fn a_node_with_expired_trust_accepts_no_checkpoint() -> Outcome {
    let mut simulation = start_chain()?;
    simulation.inject_fault(&[3], build_trust_expiry_fault(), INDEFINITELY)?;
    simulation.run_for(SECOND / 100)?;
    let expected = simulation.get_checkpoint(3).unwrap().clone();
    simulation.run_for(5 * SECOND)?;
    assert!(simulation.get_checkpoint(0).unwrap().height > expected.height);
    assert_eq!(simulation.get_checkpoint(3), Some(&expected));
    Ok(())
}

/// A node whose `peer_height` is far ahead reports that it is catching up, and no stop.
#[test]
fn the_false_height_of_one_validator_does_not_hide_a_stop() {
    const FALSE_HEIGHT: Height = Height(1 << 40);
    let mut simulation = start_chain().unwrap();
    simulation.inject_fault(&[2], Fault::Kill, INDEFINITELY).unwrap();
    let forgery = filter_with_state(&mut simulation, |forgery: &mut Option<Vec<u8>>, packet| {
        if let Content::Consensus(mut message) = packet.content.clone()
            && let Message::Progress { height, .. } = &mut message
        {
            *height = FALSE_HEIGHT;
            *forgery = Some(encode(&message));
        }
        drop_if(packet.sender == 3)
    });
    simulation.run_for(5 * SECOND).unwrap();
    let bytes = forgery.take().unwrap();
    for _ in 0..60 {
        simulation.inject_message(3, 0, Channel::Consensus, bytes.clone());
        simulation.run_for(SECOND / 4).unwrap();
    }
    let peer_height = simulation.get_status(0).unwrap().peer_height;
    assert_ne!(peer_height, FALSE_HEIGHT, "peer_height is one validator's false height");
}
