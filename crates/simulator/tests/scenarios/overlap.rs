//! Faults between the commit of a switch and its boundary, while two epochs are live.

use handoff_consensus::ConsensusMessage;
use handoff_engine::Message;
use handoff_types::Epoch;

use crate::{
    Config, Content, Duration, Fault, INDEFINITELY, Misbehavior, NodeIndex, Outcome, SECOND,
    Simulation, Stage, StakeChange, TIMEOUT, Verdict, Violation, drop_if, filter_with_state,
    find_votes, get_count, get_phase, list_nodes, start_configured_network, wait_for_blocks,
    wait_for_handoffs, wait_for_phase,
};

const VALIDATOR_COUNT: usize = 7;
const OFFSETS_MS: [u64; 5] = [0, 15, 40, 80, 150];

/// Returns at the commit of a switch to a set that lacks the genesis validator 0.
fn start_overlap(seed: u64) -> Result<Simulation, Violation> {
    let mut config = Config::with_default_parameters(seed, vec![1; VALIDATOR_COUNT]);
    (config.max_latency, config.request_interval) = (Duration::from_millis(60), SECOND / 20);
    config.chain.epoch_duration_ms = 1500;
    let mut simulation = start_configured_network(config)?;
    simulation.change_stake(StakeChange::Leave { node: 0 })?;
    simulation.take_backup(1);
    wait_for_phase(&mut simulation, 0, Stage::Switching)?;
    assert_eq!(get_phase(&simulation), (0, Stage::Switching));
    Ok(simulation)
}

fn inject_at_each_offset(
    fault: Fault,
    duration: Duration,
    select_nodes: fn(&Simulation) -> Vec<NodeIndex>,
) -> Outcome {
    for offset_ms in OFFSETS_MS {
        let mut simulation = start_overlap(offset_ms)?;
        simulation.run_for(Duration::from_millis(offset_ms))?;
        let nodes = select_nodes(&simulation);
        simulation.inject_fault(&nodes, fault, duration)?;
        if duration == INDEFINITELY {
            let mut other_nodes = list_nodes(&simulation);
            other_nodes.retain(|node| !nodes.contains(node));
            simulation.check_latency(&other_nodes, 2 * SECOND, 2 * SECOND)?;
        }
        wait_for_phase(&mut simulation, 1, Stage::Frozen)?;
        simulation.finish()?;
    }
    Ok(())
}

fn select_leader(simulation: &Simulation) -> Vec<NodeIndex> {
    vec![simulation.find_leader().unwrap()]
}

#[test]
fn a_leader_that_pauses_inside_the_overlap_is_replaced_in_both_epochs() -> Outcome {
    inject_at_each_offset(Fault::Pause, INDEFINITELY, select_leader)
}

#[test]
fn the_leader_restarts_inside_the_overlap() -> Outcome {
    inject_at_each_offset(Fault::PowerLoss, Duration::from_millis(20), select_leader)
}

#[test]
fn every_node_restarts_inside_the_overlap() -> Outcome {
    inject_at_each_offset(Fault::PowerLoss, SECOND, list_nodes)
}

#[test]
fn a_disk_is_lost_or_rolled_back_inside_the_overlap() -> Outcome {
    inject_at_each_offset(Fault::WipeDisk, Duration::from_millis(5), |_| vec![1])?;
    inject_at_each_offset(Fault::RollbackDataDirectory, Duration::from_millis(5), |_| vec![1])
}

#[test]
fn blocks_of_the_next_epoch_execute_only_after_a_delayed_tail() -> Outcome {
    let mut simulation = start_overlap(1)?;
    let has_next_commit = filter_with_state(&mut simulation, |has_commit: &mut bool, packet| {
        match packet.content.get_consensus_message() {
            Some(ConsensusMessage::Certificate(certificate))
                if certificate.get_target().epoch == Epoch(1) =>
            {
                *has_commit |= certificate.kind == handoff_types::VoteKind::Commit;
                Verdict::Deliver
            }
            _ => drop_if(find_votes(packet).is_some_and(|(_, target)| target.epoch == Epoch(0))),
        }
    });
    simulation.run_until(TIMEOUT, |_| *has_next_commit.borrow())?;
    simulation.run_for(SECOND)?;
    assert_eq!(get_phase(&simulation), (0, Stage::Switching));
    // Both records must survive, and the journal holds blocks of both epochs.
    simulation.inject_fault(&list_nodes(&simulation), Fault::PowerLoss, SECOND)?;
    simulation.finish().map(drop)
}

/// Terms of three rounds put a handover in every pipeline, and short epochs put one in each tail.
#[test]
fn equivocation_inside_the_pipeline_and_at_a_handover_does_not_fork_the_log() -> Outcome {
    let mut config = Config::with_default_parameters(2, vec![1; VALIDATOR_COUNT]);
    (config.max_latency, config.request_interval) = (Duration::from_millis(80), SECOND / 50);
    (config.chain.epoch_duration_ms, config.chain.leader_term_rounds) = (1000, 3);
    let mut simulation = start_configured_network(config)?;
    for node in [1, 2] {
        simulation.make_byzantine(node, &[Misbehavior::Equivocator], 50);
    }
    let handover_count = filter_with_state(&mut simulation, |count: &mut usize, packet| {
        if let Content::Consensus(Message::Proposal { proposal, .. }) = packet.content {
            let round = proposal.header.round;
            let is_last = round == round.get_term().get_last_round();
            *count +=
                usize::from(is_last && [1, 2].contains(&packet.sender) && packet.recipient == 3);
        }
        Verdict::Deliver
    });
    while *handover_count.borrow() < 20 || get_count(&simulation, "forged descendants") < 20 {
        assert!(get_phase(&simulation).0 < 40, "{:?}", simulation.get_report());
        wait_for_handoffs(&mut simulation, 1)?;
    }
    wait_for_blocks(&mut simulation, 1)?;
    simulation.finish().map(drop)
}
