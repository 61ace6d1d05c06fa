//! Handoffs and checkpoints while state roots take longer than the checkpoint interval.

use handoff_engine::ActorId;
use handoff_simulator::Stage;
use handoff_types::Epoch;

use crate::{Fault, INDEFINITELY, Outcome, SECOND, TIMEOUT, start_network};

const ALL_NODES: [usize; 4] = [0, 1, 2, 3];

#[test]
fn a_transcript_commits_while_no_validator_finishes_a_state_root() -> Outcome {
    let mut simulation = start_network(1, vec![1; 4])?;
    simulation.run_until(TIMEOUT, |simulation| simulation.get_checkpoint(0).is_some())?;
    let stall = Fault::SlowActor { actor_id: ActorId::Hasher, max_delay: INDEFINITELY };
    simulation.inject_fault(&ALL_NODES, stall, INDEFINITELY)?;
    simulation.run_until(TIMEOUT, |simulation| {
        let model = simulation.get_model();
        (model.get_epoch(), model.get_stage()) >= (Epoch(1), Stage::KeyCommitted)
    })?;
    assert!(simulation.get_checkpoint(0).is_none_or(|checkpoint| checkpoint.epoch == Epoch(0)));
    simulation.finish().map(drop)
}

#[test]
fn each_epoch_has_a_signed_checkpoint_although_a_state_root_takes_longer() -> Outcome {
    let mut simulation = start_network(1, vec![1; 4])?;
    let fault = Fault::SlowActor { actor_id: ActorId::Hasher, max_delay: 4 * SECOND };
    simulation.inject_fault(&ALL_NODES, fault, INDEFINITELY)?;
    for epoch in (1..8).map(Epoch) {
        simulation.run_until(TIMEOUT, |simulation| {
            simulation.get_checkpoint(0).is_some_and(|checkpoint| checkpoint.epoch == epoch)
        })?;
    }
    simulation.finish().map(drop)
}
