//! Every validator restarts from a machine snapshot, and only an observer knows the later history.

use handoff_engine::RecoveryState;
use handoff_sync::{Message, Response};

use crate::{
    Config, Content, DISCONNECT, Duration, Fault, INDEFINITELY, NodeIndex, Outcome,
    QUORUM_RESUME_DELAY, SECOND, Simulation, TIMEOUT, Violation, are_all_nodes_current, drop_if,
    start_configured_network, wait_for_blocks, wait_for_handoffs,
};

const VALIDATORS: [NodeIndex; 4] = [0, 1, 2, 3];
const OBSERVER: NodeIndex = 4;
const DOWNTIME: Duration = Duration::from_millis(10);

fn start_observed_network() -> Result<Simulation, Violation> {
    let mut config = Config::with_default_parameters(1, vec![1; 4]);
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
    simulation.run_for(2 * QUORUM_RESUME_DELAY)?;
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

/// `docs/safety.md` proves that no node can tell this from a power loss.
#[test]
#[should_panic(expected = "is not the block committed at height")]
fn no_validator_resumes_after_a_rollback_that_no_running_node_witnessed() {
    let mut simulation = roll_back_validators().unwrap();
    simulation.inject_fault(&[OBSERVER], Fault::Kill, INDEFINITELY).unwrap();
    assert_no_validator_resumes(&mut simulation).unwrap();
}
