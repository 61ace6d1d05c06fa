//! The numbers that `has_shared_cores` selects, with a window of one block.

use std::collections::BTreeSet;

use handoff_consensus::ConsensusMessage;
use handoff_types::{Term, VoteKind};

use crate::{
    Config, Duration, Fault, INDEFINITELY, NodeIndex, Outcome, Packet, SECOND, Simulation, Verdict,
    Violation, drop_if, filter_with_state, find_votes, list_nodes, start_configured_network,
    wait_for_handoffs,
};

const VALIDATOR_COUNT: usize = 20;
/// Less than a commit timeout, so the leader is not replaced.
const MAX_LATENCY: Duration = Duration::from_millis(700);

/// Node 0 has the largest stake. Any five nodes hold less than a third.
fn start_shared_network(seed: u64, epoch_duration_ms: u64) -> Result<Simulation, Violation> {
    let stakes = (0..VALIDATOR_COUNT as u64).map(|rank| 100 - rank).collect();
    let mut config = Config::with_default_parameters(seed, stakes);
    (config.has_shared_cores, config.chain.epoch_duration_ms) = (true, epoch_duration_ms);
    let mut simulation = start_configured_network(config)?;
    simulation.run_for(2 * SECOND).map(|()| simulation)
}

/// Returns the five largest validators that do not lead, and all others.
fn select_faulty_nodes(simulation: &Simulation) -> (Vec<NodeIndex>, Vec<NodeIndex>) {
    let (mut nodes, leader) = (list_nodes(simulation), simulation.find_leader());
    let faulty_nodes = nodes.extract_if(.., |node| Some(*node) != leader).take(5).collect();
    (faulty_nodes, nodes)
}

#[test]
fn large_validators_that_stop_cause_no_timeout() -> Outcome {
    for fault in [Fault::Pause, Fault::Kill] {
        let mut simulation = start_shared_network(2, 60_000)?;
        let (faulty_nodes, other_nodes) = select_faulty_nodes(&simulation);
        simulation.inject_fault(&faulty_nodes, fault, INDEFINITELY)?;
        simulation.check_latency(&other_nodes, 3 * SECOND, MAX_LATENCY)?;
    }
    Ok(())
}

#[test]
fn large_validators_that_send_only_prepare_votes_cause_no_timeout() -> Outcome {
    let mut simulation = start_shared_network(3, 60_000)?;
    let (faulty_nodes, other_nodes) = select_faulty_nodes(&simulation);
    simulation.set_filter(move |packet: &Packet| {
        let is_commit_vote = find_votes(packet).is_some_and(|(kind, _)| kind == VoteKind::Commit);
        drop_if(is_commit_vote && faulty_nodes.contains(&packet.sender))
    });
    simulation.check_latency(&other_nodes, 4 * SECOND, MAX_LATENCY).map(drop)
}

#[test]
fn a_tail_takes_few_certificates() -> Outcome {
    let mut simulation = start_shared_network(4, 4000)?;
    let epoch = simulation.get_model().get_epoch();
    let rounds = filter_with_state(&mut simulation, move |rounds: &mut BTreeSet<_>, packet| {
        if let Some(ConsensusMessage::Vote(vote)) = packet.content.get_consensus_message()
            && vote.target.epoch == epoch
        {
            rounds.insert(vote.target.round);
        }
        Verdict::Deliver
    });
    wait_for_handoffs(&mut simulation, 1)?;
    let indices: Vec<_> = rounds.borrow().iter().map(|round| round.get_index()).collect();
    let [.., previous_index, last_index] = indices[..] else { panic!("no votes") };
    assert!(last_index - previous_index >= 12, "the voted indices are {indices:?}");
    simulation.finish().map(drop)
}

#[test]
fn validators_that_were_silent_before_a_switch_do_not_delay_the_next_epoch() -> Outcome {
    let mut simulation = start_shared_network(7, 4000)?;
    let epoch = simulation.get_model().get_epoch();
    let (faulty_nodes, _) = select_faulty_nodes(&simulation);
    let votes = filter_with_state(&mut simulation, move |votes: &mut Vec<_>, packet| {
        let Some(ConsensusMessage::Vote(vote)) = packet.content.get_consensus_message() else {
            return Verdict::Deliver;
        };
        votes.extend((vote.target.epoch > epoch).then_some((vote.kind, vote.target.round)));
        drop_if(faulty_nodes.contains(&packet.sender))
    });
    wait_for_handoffs(&mut simulation, 1)?;
    simulation.run_for(SECOND)?;
    let mut steps = votes.borrow().clone();
    steps.dedup();
    let round = Term::FIRST.get_first_round();
    assert_eq!(steps[..2], [(VoteKind::Prepare, round), (VoteKind::Commit, round)]);
    Ok(())
}

#[test]
fn validators_that_stopped_before_a_switch_do_not_delay_the_next_epoch() -> Outcome {
    let mut simulation = start_shared_network(7, 4000)?;
    let epoch = simulation.get_model().get_epoch();
    let (faulty_nodes, _) = select_faulty_nodes(&simulation);
    simulation.inject_fault(&faulty_nodes, Fault::Pause, INDEFINITELY)?;
    let voters = filter_with_state(&mut simulation, move |voters: &mut BTreeSet<_>, packet| {
        if let Some(ConsensusMessage::Vote(vote)) = packet.content.get_consensus_message()
            && vote.target.epoch > epoch
            && vote.target.round == Term::FIRST.get_first_round()
            && vote.kind == VoteKind::Commit
        {
            voters.insert(packet.sender);
        }
        Verdict::Deliver
    });
    wait_for_handoffs(&mut simulation, 1)?;
    simulation.run_for(SECOND)?;
    assert!(voters.borrow().len() >= 13, "the first round's commit voters are {voters:?}");
    Ok(())
}

#[test]
fn a_standby_replaces_a_disconnected_leader_at_once() -> Outcome {
    let mut simulation = start_shared_network(5, 60_000)?;
    let (leader, mut nodes) = (simulation.find_leader().unwrap(), list_nodes(&simulation));
    nodes.retain(|node| *node != leader);
    simulation.inject_fault(&[leader], Fault::Kill, INDEFINITELY)?;
    simulation.check_latency(&nodes, SECOND, Duration::from_millis(200))?;
    assert_eq!(simulation.get_status(nodes[0]).unwrap().takeover_count, 1);
    Ok(())
}
