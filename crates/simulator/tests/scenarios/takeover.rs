//! A standby continues the term of a silent leader, and a view change needs few messages.

use std::collections::BTreeSet;

use handoff_consensus::Routing;
use handoff_engine::{ActorId, Message};
use handoff_types::{Channel, encode};

use crate::*;

const VALIDATOR_COUNT: usize = 20;
/// A view change alone takes longer than this, with the commit that follows it.
const MAX_LATENCY: Duration = Duration::from_millis(700);

fn count_changes(simulation: &Simulation, node: NodeIndex) -> (u64, u64) {
    let status = simulation.get_status(node).unwrap();
    (status.takeover_count, status.timeout_count)
}

/// Runs a network of five regions until `stage`, and returns the leader's routing there.
fn start_until_stage(seed: u64, stage: Stage) -> Result<(Simulation, Routing), Violation> {
    let mut config = Config::with_default_parameters(seed, vec![1; VALIDATOR_COUNT]);
    (config.regions, config.chain.epoch_duration_ms) = (Some(Regions::load_benchmark()), 6000);
    let mut simulation = start_configured_network(config)?;
    let routing = filter_with_state(&mut simulation, |routing: &mut Routing, packet| {
        if let Content::Consensus(Message::Proposal { proposal, .. }) = packet.content {
            routing.clone_from(&proposal.routing);
        }
        Verdict::Deliver
    });
    wait_for_phase(&mut simulation, 0, stage)?;
    Ok((simulation, routing.take()))
}

/// Pauses the nodes that `select_nodes` returns, and counts the takeovers and the timeouts.
fn pause_nodes(
    stage: Stage,
    max_latency: Duration,
    select_nodes: impl Fn(&Simulation, &Routing) -> Vec<NodeIndex>,
) -> Result<(u64, u64), Violation> {
    let (mut simulation, routing) = start_until_stage(1, stage)?;
    let (paused_nodes, mut nodes) = (select_nodes(&simulation, &routing), list_nodes(&simulation));
    nodes.retain(|node| !paused_nodes.contains(node));
    let initial_counts = count_changes(&simulation, nodes[0]);
    simulation.inject_fault(&paused_nodes, Fault::Pause, INDEFINITELY)?;
    simulation.check_latency(&nodes, 3 * SECOND, max_latency)?;
    let counts = count_changes(&simulation, nodes[0]);
    assert_eq!(get_phase(&simulation).0, 1);
    simulation.finish().map(|_| (counts.0 - initial_counts.0, counts.1 - initial_counts.1))
}

fn list_leaders(
    simulation: &Simulation,
    routing: &Routing,
    standby_count: usize,
) -> Vec<NodeIndex> {
    let standbys =
        routing.standbys[..standby_count].iter().map(|index| simulation.find_node(*index));
    standbys.chain([simulation.find_leader()]).map(Option::unwrap).collect()
}

#[test]
fn a_leader_that_pauses_in_any_phase_of_a_handoff_is_replaced_without_a_timeout() -> Outcome {
    for stage in [Stage::Frozen, Stage::KeyCommitted, Stage::Switching] {
        let (takeover_count, timeout_count) =
            pause_nodes(stage, MAX_LATENCY, |simulation, routing| {
                list_leaders(simulation, routing, 0)
            })?;
        assert!(takeover_count > 0 && timeout_count == 0, "{timeout_count} timeouts in {stage:?}");
    }
    Ok(())
}

#[test]
fn the_second_standby_takes_over_if_the_first_pauses_with_the_leader() -> Outcome {
    let (takeover_count, timeout_count) =
        pause_nodes(Stage::Frozen, MAX_LATENCY, |simulation, routing| {
            list_leaders(simulation, routing, 1)
        })?;
    assert!(takeover_count > 0 && timeout_count == 0, "{timeout_count} timeouts");
    Ok(())
}

#[test]
fn a_leader_that_stops_between_a_proposal_and_its_shards_is_replaced_without_a_timeout() -> Outcome
{
    let mut config = Config::with_default_parameters(1, vec![1; VALIDATOR_COUNT]);
    config.regions = Some(Regions::load_benchmark());
    let mut simulation = start_configured_network(config)?;
    simulation.run_for(5 * SECOND)?;
    let (leader, mut nodes) = (simulation.find_leader().unwrap(), list_nodes(&simulation));
    nodes.retain(|node| *node != leader);
    let (takeover_count, timeout_count) = count_changes(&simulation, nodes[0]);
    let has_lost_shard = filter_with_state(&mut simulation, move |has_lost: &mut bool, packet| {
        let is_lost = packet.sender == leader
            && matches!(packet.content, Content::Consensus(Message::Shard(_)));
        *has_lost |= is_lost;
        if is_lost { Verdict::Drop } else { Verdict::Deliver }
    });
    simulation.submit_transfers(leader, 1000);
    simulation.run_until(SECOND, |_| *has_lost_shard.borrow())?;
    simulation.inject_fault(&[leader], Fault::Pause, INDEFINITELY)?;
    simulation.check_latency(&nodes, 2 * SECOND, MAX_LATENCY)?;
    assert_eq!(count_changes(&simulation, nodes[0]), (takeover_count + 1, timeout_count));
    Ok(())
}

#[test]
fn one_paused_aggregator_in_each_region_changes_no_leader() -> Outcome {
    let select_aggregators = |simulation: &Simulation, routing: &Routing| {
        let indices =
            routing.groups.iter().zip(0..).map(|(group, rank)| group.aggregators[rank % 2]);
        indices.map(|index| simulation.find_node(index).unwrap()).collect()
    };
    assert_eq!(pause_nodes(Stage::Frozen, Duration::from_millis(530), select_aggregators)?, (0, 0));
    Ok(())
}

#[test]
fn only_the_candidates_send_to_everyone_in_a_view_change() -> Outcome {
    let (mut simulation, routing) = start_until_stage(2, Stage::Frozen)?;
    let (paused_nodes, mut nodes) =
        (list_leaders(&simulation, &routing, 2), list_nodes(&simulation));
    nodes.retain(|node| !paused_nodes.contains(node));
    let links = filter_with_state(&mut simulation, |links: &mut BTreeSet<_>, packet| {
        let message = packet.content.get_consensus_message();
        if let Some(ConsensusMessage::Complaint(_) | ConsensusMessage::Timeout(_)) = message {
            links.insert((packet.sender, packet.recipient));
        }
        Verdict::Deliver
    });
    let (_, initial_timeout_count) = count_changes(&simulation, nodes[0]);
    simulation.inject_fault(&paused_nodes, Fault::Pause, INDEFINITELY)?;
    simulation.check_latency(&nodes, 2 * SECOND, Duration::from_millis(1200))?;
    assert_eq!(count_changes(&simulation, nodes[0]).1, initial_timeout_count + 1);
    // There are at most eight candidates, and the leader is told too.
    let count_links = |node| links.borrow().iter().filter(|(sender, _)| *sender == node).count();
    let broadcaster_count = nodes.iter().filter(|node| count_links(**node) > 9).count();
    assert!((1..=8).contains(&broadcaster_count), "{broadcaster_count} nodes sent to everyone");
    simulation.finish().map(drop)
}

#[test]
fn false_abstentions_shorten_one_term() -> Outcome {
    let mut simulation = start_default_network(3, vec![1; 4])?;
    let get_term = |simulation: &Simulation| simulation.get_status(1).unwrap().round.get_term();
    let initial_term = get_term(&simulation);
    for _ in 0..300 {
        let abstention =
            ConsensusMessage::Abstention { epoch: Epoch(0), term: get_term(&simulation) };
        let bytes = encode(&Message::Consensus(abstention));
        (1..4)
            .for_each(|node| simulation.inject_message(0, node, Channel::Consensus, bytes.clone()));
        simulation.run_for(SECOND / 10)?;
    }
    let term_count = get_term(&simulation).0 - initial_term.0;
    assert!(term_count <= 4, "expected at most 4 terms in 30 s, found {term_count}");
    Ok(())
}

/// The quorum needs every running validator, so one vote for the wrong branch costs a view change.
#[test]
fn a_leader_that_stalls_in_a_handoff_does_not_split_the_votes_with_its_standby() -> Outcome {
    let (mut simulation, routing) = start_until_stage(3, Stage::Frozen)?;
    let roles = routing.iter_aggregators().filter_map(|index| simulation.find_node(index));
    let roles = Vec::from_iter(roles.chain(list_leaders(&simulation, &routing, 2)));
    let mut nodes = list_nodes(&simulation);
    let paused_nodes = Vec::from_iter(nodes.extract_if(.., |node| !roles.contains(node)).take(6));
    assert_eq!(paused_nodes.len(), 6);
    simulation.inject_fault(&paused_nodes, Fault::Pause, INDEFINITELY)?;
    simulation.start_probes(&nodes, Duration::from_millis(10));
    let initial_counts = count_changes(&simulation, nodes[0]);
    for stall_ms in (70..170).step_by(10) {
        let leader = simulation.find_leader().unwrap();
        simulation.inject_fault(&[leader], Fault::Pause, Duration::from_millis(stall_ms))?;
        simulation.run_for(Duration::from_millis(430))?;
    }
    let (takeover_count, timeout_count) = count_changes(&simulation, nodes[0]);
    assert!(takeover_count > initial_counts.0 && get_phase(&simulation).0 == 1);
    assert_eq!(timeout_count, initial_counts.1);
    simulation.finish_probes(SECOND)?;
    // A status can be older than the last stall's timeout.
    simulation.run_for(SECOND)?;
    assert_eq!(count_changes(&simulation, nodes[0]).1, initial_counts.1);
    Ok(())
}

/// Slows down the leader, or every node, and returns the takeovers and the timeouts of 8 s.
fn count_changes_on_slow_hosts(
    is_general: bool,
    slow_down: fn(&mut Hardware),
) -> Result<(u64, u64), Violation> {
    let mut config = Config::with_default_parameters(4, vec![1; 7]);
    config.hardware = Some(Hardware::default());
    let mut simulation = start_configured_network(config)?;
    simulation.run_for(3 * SECOND)?;
    let (leader, nodes) = (simulation.find_leader().unwrap(), list_nodes(&simulation));
    let observer = (leader + 1) % nodes.len();
    let initial_counts = count_changes(&simulation, observer);
    for &node in nodes.iter().filter(|node| is_general || **node == leader) {
        slow_down(simulation.get_hardware_mut(node));
    }
    simulation.check_latency(&[observer], 8 * SECOND, SECOND)?;
    let counts = count_changes(&simulation, observer);
    Ok((counts.0 - initial_counts.0, counts.1 - initial_counts.1))
}

#[test]
fn a_slow_leader_resigns_unless_its_peers_are_slow_too() -> Outcome {
    type Row = (bool, fn(&mut Hardware));
    let rows: [Row; 4] = [
        (false, |hardware| hardware.sync_ms = 300),
        (false, |hardware| hardware.delay_ms = 40),
        (true, |hardware| hardware.sync_ms = 50),
        (true, |hardware| hardware.delay_ms = 20),
    ];
    for (index, (is_general, slow_down)) in rows.into_iter().enumerate() {
        assert_eq!(
            count_changes_on_slow_hosts(is_general, slow_down)?,
            (u64::from(!is_general), 0),
            "row {index}"
        );
    }
    Ok(())
}

/// Offers 40,000 transfers/s for 7 s. After 2.5 s, the payload actor of the leader, or of every node,
/// waits up to `max_delay_ms` for a core. Returns the takeovers and the timeouts.
fn count_changes_without_idle_time(
    is_general: bool,
    max_delay_ms: u64,
) -> Result<(u64, u64), Violation> {
    let mut config = Config::with_default_parameters(8, vec![1; 4]);
    config.regions = Some("region,a,b\na,2,60\nb,60,2".parse().unwrap());
    let mut simulation = start_configured_network(config)?;
    simulation.run_for(3 * SECOND)?;
    let (leader, nodes) = (simulation.find_leader().unwrap(), list_nodes(&simulation));
    let observer = (leader + 1) % nodes.len();
    let initial_counts = count_changes(&simulation, observer);
    for step in 0..700 {
        if step == 250 {
            let (actor_id, max_delay) = (ActorId::Payload, Duration::from_millis(max_delay_ms));
            let slow_nodes = if is_general { &nodes[..] } else { &[leader] };
            let fault = Fault::SlowActor { actor_id, max_delay };
            simulation.inject_fault(slow_nodes, fault, INDEFINITELY)?;
        }
        simulation.submit_transfers(nodes[step % nodes.len()], 400);
        simulation.run_for(Duration::from_millis(10))?;
    }
    let counts = count_changes(&simulation, observer);
    Ok((counts.0 - initial_counts.0, counts.1 - initial_counts.1))
}

#[test]
fn a_leader_without_idle_time_resigns_if_it_falls_behind() -> Outcome {
    assert_eq!(count_changes_without_idle_time(false, 300)?, (1, 0));
    Ok(())
}

#[test]
fn a_leader_without_idle_time_stays_if_it_carries_the_load() -> Outcome {
    assert_eq!(count_changes_without_idle_time(true, 100)?, (0, 0));
    Ok(())
}

/// Each proposal waits 10 ms longer than the previous one, as in a full link. Pings do not wait.
#[test]
fn a_leader_whose_blocks_queue_up_resigns_and_declines_the_next_term() -> Outcome {
    const SLOW_NODE: NodeIndex = 0;
    // The slow node is the first candidate of about every third term.
    let mut config = Config::with_default_parameters(7, vec![3, 1, 1, 1, 1, 1, 1, 1]);
    config.chain.leader_term_rounds = 100;
    config.regions = Some("region,a,b\na,2,60\nb,60,2".parse().unwrap());
    let mut simulation = start_configured_network(config)?;
    let is_leading = |simulation: &Simulation| simulation.find_leader() == Some(SLOW_NODE);
    simulation.run_for(3 * SECOND)?;
    simulation.start_probes(&Vec::from_iter(1..8), Duration::from_millis(5));
    simulation.run_until(TIMEOUT, |simulation| !is_leading(simulation))?;
    simulation.run_until(TIMEOUT, is_leading)?;
    let (takeover_count, timeout_count) = count_changes(&simulation, 1);
    let index = (0..8).find(|index| simulation.find_node(*index) == Some(SLOW_NODE)).unwrap();
    filter_with_state(&mut simulation, move |rounds: &mut BTreeSet<_>, packet| {
        match packet.content {
            Content::Consensus(
                Message::Proposal { proposal, .. } | Message::SignedProposal { proposal, .. },
            ) if packet.sender == SLOW_NODE && proposal.header.proposer == index => {
                rounds.insert(proposal.header.round);
                Verdict::Delay(Duration::from_millis(10) * rounds.len() as u32)
            }
            _ => Verdict::Deliver,
        }
    });
    simulation.run_for(2 * SECOND)?;
    let has_never_led = simulation.run_while(9 * SECOND, |simulation| !is_leading(simulation))?;
    assert!(has_never_led, "the slow node leads at {:?}", simulation.get_time());
    assert_eq!(count_changes(&simulation, 1), (takeover_count + 1, timeout_count));
    simulation.finish_probes(MAX_LATENCY).map(drop)
}

#[test]
fn the_preferred_leaders_in_the_best_location_lead_most_of_the_time() -> Outcome {
    let mut config = Config::with_default_parameters(6, vec![1; 10]);
    config.regions = Some(Regions::load_benchmark());
    let mut simulation = start_configured_network(config)?;
    simulation.run_for(5 * SECOND)?;
    let mut seconds_by_region = [0; 5];
    for _ in 0..60 {
        simulation.run_for(SECOND)?;
        seconds_by_region[simulation.find_leader().unwrap() % 5] += 1;
    }
    let [east, west, ..] = seconds_by_region;
    assert!(east >= 45 && west > 0 && east + west == 60, "found {seconds_by_region:?}");
    Ok(())
}

#[test]
fn a_handover_skips_a_validator_on_a_slow_host_without_a_dispute() -> Outcome {
    const SLOW_NODE: NodeIndex = 0;
    let mut config = Config::with_default_parameters(5, vec![3, 1, 1, 1, 1, 1, 1, 1]);
    (config.hardware, config.chain.leader_term_rounds) = (Some(Hardware::default()), 20);
    config.regions = Some("region,a,b\na,2,60\nb,60,2".parse().unwrap());
    let mut simulation = start_configured_network(config)?;
    let is_leading = |simulation: &Simulation| simulation.find_leader() == Some(SLOW_NODE);
    simulation.run_for(3 * SECOND)?;
    simulation.run_until(TIMEOUT, is_leading)?;
    let (_, timeout_count) = count_changes(&simulation, 1);
    simulation.get_hardware_mut(SLOW_NODE).sync_ms = 25;
    simulation.run_for(6 * SECOND)?;
    let has_never_led = simulation.run_while(20 * SECOND, |simulation| !is_leading(simulation))?;
    assert!(has_never_led, "the slow node leads at {:?}", simulation.get_time());
    simulation.get_hardware_mut(SLOW_NODE).sync_ms = 1;
    simulation.run_until(TIMEOUT, is_leading)?;
    assert_eq!(count_changes(&simulation, 1).1, timeout_count);
    Ok(())
}
