//! What nodes serve and accept while no new checkpoint can be signed, or none can be trusted.

use handoff_engine::Message;
use handoff_types::{
    Channel, Epoch, Generation, Hash, Height, Lineage, Parameters, Round, TrustedHash, encode,
};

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

/// Stops nodes 1 and 2, so that nothing commits, and returns the trusted hash of node 0.
fn stop_chain(simulation: &mut Simulation) -> Result<TrustedHash, Violation> {
    simulation.run_for(SECOND)?;
    simulation.inject_fault(&[1, 2], Fault::Kill, INDEFINITELY)?;
    simulation.run_for(2 * SECOND)?;
    Ok(simulation.get_trusted_hash(0).unwrap())
}

/// Restarts nodes 0, 1 and 3 after the trusting period, with the trusted hash of node 0. Node 3 gets
/// `statement_hash` instead, if there is one.
fn resume_with_trusted_hash(simulation: &mut Simulation, statement_hash: Option<Hash>) -> Outcome {
    let trusted_hash = stop_chain(simulation)?;
    simulation.inject_fault(&[0], Fault::Kill, INDEFINITELY)?;
    simulation.set_filter(|_| drop_if(false));
    for node in [0, 1, 3] {
        simulation.inject_fault(&[node], build_trust_expiry_fault(), INDEFINITELY)?;
        let statement_hash = statement_hash.filter(|_| node == 3);
        simulation.set_trusted_hash(node, statement_hash.map_or(trusted_hash, TrustedHash::from));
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
    let statement_hash = simulation.get_status(0).unwrap().view.compute_statement_hash();
    resume_with_trusted_hash(&mut simulation, Some(statement_hash))
}

/// A signature of the trusted epoch needs node 3.
#[test]
fn a_trusted_hash_resumes_a_chain_that_stopped_before_the_first_checkpoint_of_its_epoch() {
    let mut simulation = start_chain().unwrap();
    hand_off_without_checkpoint(&mut simulation).unwrap();
    resume_with_trusted_hash(&mut simulation, None).unwrap();
}

/// Restarts node 3 with expired trust and `trusted_hash`, and returns its epoch 20 s later.
fn restart_lagging_node(
    simulation: &mut Simulation,
    trusted_hash: TrustedHash,
) -> Result<Epoch, Violation> {
    simulation.inject_fault(&[3], Fault::Kill, INDEFINITELY)?;
    simulation.inject_fault(&[3], build_trust_expiry_fault(), INDEFINITELY)?;
    simulation.set_trusted_hash(3, trusted_hash);
    simulation.start_node(3)?;
    simulation.run_for(20 * SECOND)?;
    Ok(simulation.get_status(3).unwrap().view.get_epoch())
}

#[test]
fn an_unsigned_state_needs_both_of_its_hashes_and_one_peer() -> Outcome {
    let mut simulation = start_chain()?;
    hand_off_without_checkpoint(&mut simulation)?;
    let expected = stop_chain(&mut simulation)?;
    let other_hash = Hash([7; 32]);
    simulation.start_node(1)?;
    for trusted_hash in [
        TrustedHash { state_hash: None, ..expected },
        TrustedHash { state_hash: Some(other_hash), ..expected },
        TrustedHash { statement_hash: other_hash, ..expected },
    ] {
        assert_eq!(restart_lagging_node(&mut simulation, trusted_hash)?, Epoch(0));
        let error = simulation.get_sync_status(3).unwrap().error.clone().unwrap_or_default();
        assert!(error.contains("--allow-not-ready"), "{trusted_hash}: {error}");
    }
    assert_eq!(simulation.get_trusted_hash(1), Some(expected), "a restart changed the hash");
    simulation.inject_fault(&[1], Fault::Kill, INDEFINITELY)?;
    assert_eq!(restart_lagging_node(&mut simulation, expected)?, Epoch(1));
    assert_eq!(simulation.get_trusted_hash(3), Some(expected));
    Ok(())
}

#[test]
fn a_hash_with_a_state_still_works_once_a_signed_checkpoint_has_replaced_that_state() -> Outcome {
    let mut simulation = start_chain()?;
    hand_off_without_checkpoint(&mut simulation)?;
    let trusted_hash = stop_chain(&mut simulation)?;
    assert!(trusted_hash.state_hash.is_some());
    simulation.inject_fault(&[0], Fault::Kill, INDEFINITELY)?;
    simulation.set_filter(|packet| drop_if(matches!(packet.content, Content::Consensus(_))));
    (0..3).try_for_each(|node| simulation.start_node(node))?;
    simulation.run_for(5 * SECOND)?;
    assert!((0..3).all(|node| simulation.get_trusted_hash(node).unwrap().state_hash.is_none()));
    simulation.inject_fault(&[1, 2], Fault::Kill, INDEFINITELY)?;
    simulation.set_filter(|_| drop_if(false));
    assert_eq!(restart_lagging_node(&mut simulation, trusted_hash)?, Epoch(1));
    Ok(())
}

/// The plan was made during the switch, and the chain stopped again before `Recover` committed. Node 3
/// did not take part, and its expired trust lets it verify no proof of the generation.
#[test]
fn a_trusted_hash_proves_a_generation_that_its_state_does_not_name() -> Outcome {
    let mut simulation = start_chain()?;
    hand_off_without_checkpoint(&mut simulation)?;
    let discarded_hash = stop_chain(&mut simulation)?;
    let generation = Generation {
        number: 1,
        parent_id: Hash::default(),
        plan_hash: Hash([1; 32]),
        branch_epoch: Epoch(0),
        branch_rounds: [Round(u64::MAX / 2); 2],
        log_size: simulation.get_status(0).unwrap().log_size,
        first_trusted_epoch: Epoch(2),
    };
    let lineage = Lineage::try_from(vec![generation]).unwrap();
    simulation.inject_fault(&[0], Fault::Kill, INDEFINITELY)?;
    simulation.write_lineage(0, &lineage)?;
    simulation.start_node(0)?;
    assert_eq!(restart_lagging_node(&mut simulation, discarded_hash)?, Epoch(0));
    let trusted_hash = simulation.get_trusted_hash(0).unwrap();
    assert_eq!(restart_lagging_node(&mut simulation, trusted_hash)?, Epoch(1));
    let [expected, actual] = [0, 3].map(|node| simulation.get_status(node).unwrap());
    assert_eq!((actual.head, &actual.lineage), (expected.head, &lineage));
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
    let newest_hash = simulation.get_trusted_hash(first_node).unwrap();
    let previous_hash = simulation.get_genesis().compute_hash().into();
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
