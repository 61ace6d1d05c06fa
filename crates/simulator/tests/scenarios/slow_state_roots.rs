//! Handoffs and checkpoints while state roots take longer than the checkpoint interval.

use handoff_engine::ActorId;
use handoff_types::Epoch;

use crate::{
    Fault, INDEFINITELY, Outcome, SECOND, Simulation, TIMEOUT, start_network, wait_for_handoffs,
};

const ALL_NODES: [usize; 4] = [0, 1, 2, 3];

fn get_checkpoint_epoch(simulation: &Simulation) -> Option<Epoch> {
    simulation.get_checkpoint(0).map(|checkpoint| checkpoint.epoch)
}

#[test]
fn handoffs_complete_while_no_validator_finishes_a_state_root() -> Outcome {
    let mut simulation = start_network(1, vec![1; 4])?;
    let stall = Fault::SlowActor { actor_id: ActorId::Hasher, max_delay: INDEFINITELY };
    simulation.inject_fault(&ALL_NODES, stall, INDEFINITELY)?;
    wait_for_handoffs(&mut simulation, 2)?;
    assert!(get_checkpoint_epoch(&simulation) <= Some(Epoch(0)));
    simulation.finish().map(drop)
}

#[test]
fn checkpoints_are_signed_while_each_validator_skips_states() -> Outcome {
    let mut simulation = start_network(1, vec![1; 4])?;
    let fault = Fault::SlowActor { actor_id: ActorId::Hasher, max_delay: 4 * SECOND };
    simulation.inject_fault(&ALL_NODES, fault, INDEFINITELY)?;
    for _ in 0..3 {
        let height = simulation.get_model().get_height();
        simulation.run_until(TIMEOUT, |simulation| {
            simulation.get_checkpoint(0).is_some_and(|checkpoint| checkpoint.height > height)
        })?;
    }
    simulation.finish().map(drop)
}
