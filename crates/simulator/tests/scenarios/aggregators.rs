//! Faults in a network of five regions, in which votes travel through aggregators.

use handoff_consensus::ConsensusMessage;
use handoff_engine::{Delivery, Message, hash_proposal};
use handoff_types::{Barrier, Channel, Payload, encode};

use crate::{
    Conditions, Config, Content, Duration, Fault, INDEFINITELY, LatencySummary, Misbehavior,
    NodeIndex, Outcome, Regions, SECOND, Simulation, Stage, TIMEOUT, Verdict, Violation, drop_if,
    filter_with_state, find_votes, get_count, list_nodes, start_configured_network,
    wait_for_handoffs, wait_for_phase,
};

const VALIDATOR_COUNT: usize = 20;
const PROBE_INTERVAL: Duration = Duration::from_millis(20);
/// The bound while the leader is honest, and the bound if it may have to be replaced.
const MAX_LATENCY: Duration = Duration::from_millis(1500);
const MAX_LATENCY_WITH_REPLACEMENT: Duration = Duration::from_secs(2);

/// Returns once a leader has named aggregators in every region, with those of each region.
pub fn start_regional_network(seed: u64) -> Result<(Simulation, Vec<Vec<NodeIndex>>), Violation> {
    let mut config = Config::with_default_parameters(seed, vec![1; VALIDATOR_COUNT]);
    (config.regions, config.chain.epoch_duration_ms) = (Some(Regions::load_benchmark()), 7000);
    let mut simulation = start_configured_network(config)?;
    simulation.run_for(4 * SECOND)?;
    let groups = filter_with_state(&mut simulation, |groups: &mut Vec<_>, packet| {
        if let Content::Consensus(Message::Proposal { proposal, .. }) = packet.content {
            groups.clone_from(&proposal.routing.groups);
        }
        Verdict::Deliver
    });
    simulation.run_until(TIMEOUT, |_| groups.borrow().len() == 5)?;
    let find_node = |index| simulation.find_node(index).unwrap();
    let groups = groups.take().into_iter();
    let aggregators =
        groups.map(|group| group.aggregators.into_iter().map(find_node).collect()).collect();
    Ok((simulation, aggregators))
}

/// Probes every other node until a second after the next handoff.
fn probe_through_handoff(
    simulation: &mut Simulation,
    faulty_nodes: &[NodeIndex],
    max_latency: Duration,
) -> Result<LatencySummary, Violation> {
    let mut nodes = list_nodes(simulation);
    nodes.retain(|node| !faulty_nodes.contains(node));
    simulation.start_probes(&nodes, PROBE_INTERVAL);
    wait_for_handoffs(simulation, 1)?;
    simulation.run_for(SECOND)?;
    let summary = simulation.finish_probes(max_latency)?;
    simulation.finish().map(|_| summary)
}

/// Both aggregators of three regions fail, so their 60% of the votes needs another way.
fn check_faulty_aggregators(
    seed: u64,
    inject_fault: impl FnOnce(&mut Simulation, &[NodeIndex]) -> Outcome,
) -> Result<Simulation, Violation> {
    let (mut simulation, aggregators) = start_regional_network(seed)?;
    let faulty_nodes = aggregators[..3].concat();
    inject_fault(&mut simulation, &faulty_nodes)?;
    probe_through_handoff(&mut simulation, &faulty_nodes, MAX_LATENCY_WITH_REPLACEMENT)?;
    Ok(simulation)
}

fn check_byzantine_aggregators(seed: u64, misbehavior: Misbehavior) -> Outcome {
    let simulation = check_faulty_aggregators(seed, |simulation, nodes| {
        nodes.iter().for_each(|node| simulation.make_byzantine(*node, &[misbehavior], 100));
        Ok(())
    })?;
    assert!(get_count(&simulation, misbehavior.get_name()) > 0);
    Ok(())
}

#[test]
fn votes_get_past_aggregators_that_lose_power() -> Outcome {
    check_faulty_aggregators(1, |simulation, nodes| {
        simulation.inject_fault(nodes, Fault::PowerLoss, INDEFINITELY)
    })
    .map(drop)
}

#[test]
fn votes_get_past_slow_aggregators() -> Outcome {
    let delay_aggregates = |simulation: &mut Simulation, nodes: &[NodeIndex]| {
        let nodes = nodes.to_vec();
        simulation.set_filter(move |packet| match packet.content.get_consensus_message() {
            Some(ConsensusMessage::PartialAggregate(_) | ConsensusMessage::Certificate(_))
                if nodes.contains(&packet.sender) =>
            {
                Verdict::Delay(3 * SECOND)
            }
            _ => Verdict::Deliver,
        });
        Ok(())
    };
    check_faulty_aggregators(2, delay_aggregates).map(drop)
}

#[test]
fn votes_get_past_aggregators_that_withhold_them() -> Outcome {
    check_byzantine_aggregators(3, Misbehavior::SilentAggregator)
}

#[test]
fn votes_get_past_aggregators_that_send_false_sums() -> Outcome {
    check_byzantine_aggregators(4, Misbehavior::VoteAggregator)
}

#[test]
fn a_relayed_copy_with_another_payload_does_not_displace_the_correct_one() -> Outcome {
    let (mut simulation, aggregators) = start_regional_network(9)?;
    let (regions, leader) = (Regions::load_benchmark(), simulation.find_leader().unwrap());
    let mut far_nodes = list_nodes(&simulation);
    far_nodes.retain(|node| regions.get_region(*node) == regions.get_region(leader + 1));
    far_nodes.retain(|node| !aggregators.concat().contains(node));
    let (relay, victim) = (far_nodes[0], far_nodes[1]);
    let state =
        filter_with_state(&mut simulation, move |state: &mut (Option<_>, usize), packet| {
            match packet.content {
                Content::Consensus(Message::Proposal { proposal, .. })
                    if packet.sender == leader =>
                {
                    state.0 = Some(proposal.clone());
                }
                Content::Consensus(Message::FetchBlocks { .. }) if packet.sender == victim => {
                    state.1 += 1
                }
                _ => {}
            }
            Verdict::Deliver
        });
    simulation.run_until(TIMEOUT, |_| state.borrow().0.is_some())?;
    let proposal = state.borrow_mut().0.take().unwrap();
    let barriers = vec![Barrier([1; 16])];
    let payload = Delivery::Inline(Payload { barriers, ..Payload::default() }.into());
    let keys = &simulation.get_keyring(leader).0[0];
    let domains = &simulation.get_model().get_current().domains;
    let signature = keys.sign_proposal(&hash_proposal(domains, &proposal, &payload));
    let bytes = encode(&Message::SignedProposal { proposal, payload, signature });
    simulation.inject_message(relay, victim, Channel::Consensus, bytes);
    simulation.run_for(SECOND)?;
    assert_eq!(state.borrow().1, 0);
    simulation.finish().map(drop)
}

#[test]
fn a_gateway_refuses_a_routing_whose_other_gateway_is_no_member() -> Outcome {
    let (mut simulation, _) = start_regional_network(9)?;
    let leader = simulation.find_leader().unwrap();
    let state = filter_with_state(&mut simulation, move |state: &mut Option<_>, packet| {
        if let Content::Consensus(Message::Proposal { proposal, .. }) = packet.content
            && packet.sender == leader
        {
            *state = Some(proposal.clone());
        }
        Verdict::Deliver
    });
    simulation.run_until(TIMEOUT, |_| state.borrow().is_some())?;
    let mut proposal = state.borrow_mut().take().unwrap();
    proposal.routing.groups.iter_mut().for_each(|group| group.aggregators.insert(1, u16::MAX));
    let payload = Delivery::Inline(Payload::default().into());
    let keys = &simulation.get_keyring(leader).0[0];
    let domains = &simulation.get_model().get_current().domains;
    let signature = keys.sign_proposal(&hash_proposal(domains, &proposal, &payload));
    let bytes = encode(&Message::SignedProposal { proposal, payload, signature });
    // A copy from a gateway's own region arrives before the leader's valid one.
    let regions = Regions::load_benchmark();
    let mut far_nodes = list_nodes(&simulation);
    far_nodes.retain(|node| regions.get_region(*node) == regions.get_region(leader + 1));
    for (relay, gateway) in far_nodes.iter().zip(far_nodes.iter().cycle().skip(1)) {
        simulation.inject_message(*relay, *gateway, Channel::Consensus, bytes.clone());
    }
    simulation.run_for(SECOND)?;
    simulation.finish().map(drop)
}

fn count_timeouts(simulation: &Simulation, nodes: impl Iterator<Item = NodeIndex>) -> u64 {
    nodes.map(|node| simulation.get_status(node).unwrap().timeout_count).sum()
}

#[test]
fn false_complaints_of_30_percent_of_stake_end_no_term() -> Outcome {
    let (mut simulation, _) = start_regional_network(5)?;
    let faulty_nodes: Vec<_> = (0..6).collect();
    for node in &faulty_nodes {
        simulation.make_byzantine(*node, &[Misbehavior::Complainer], 20);
    }
    let timeout_count = count_timeouts(&simulation, 6..VALIDATOR_COUNT);
    probe_through_handoff(&mut simulation, &faulty_nodes, MAX_LATENCY)?;
    assert!(get_count(&simulation, Misbehavior::Complainer.get_name()) > 0);
    assert_eq!(count_timeouts(&simulation, 6..VALIDATOR_COUNT), timeout_count);
    Ok(())
}

#[test]
fn a_handoff_completes_while_one_percent_of_messages_is_retransmitted() -> Outcome {
    let (mut simulation, _) = start_regional_network(6)?;
    let conditions = Conditions { retransmitted_percent: 1, ..Conditions::default() };
    simulation.inject_fault(&[], Fault::Network(conditions), INDEFINITELY)?;
    probe_through_handoff(&mut simulation, &[], MAX_LATENCY_WITH_REPLACEMENT).map(drop)
}

#[test]
fn a_handoff_completes_while_one_percent_of_messages_is_lost() -> Outcome {
    let (mut simulation, _) = start_regional_network(7)?;
    let conditions = Conditions { loss_percent: 1, ..Conditions::default() };
    simulation.inject_fault(&[], Fault::Network(conditions), INDEFINITELY)?;
    probe_through_handoff(&mut simulation, &[], MAX_LATENCY_WITH_REPLACEMENT).map(drop)
}

#[test]
fn a_handoff_completes_after_the_region_of_the_leader_is_lost() -> Outcome {
    let (mut simulation, _) = start_regional_network(8)?;
    let (regions, leader) = (Regions::load_benchmark(), simulation.find_leader().unwrap());
    let mut lost_nodes = list_nodes(&simulation);
    lost_nodes.retain(|node| regions.get_region(*node) == regions.get_region(leader));
    let partition = Fault::Partition { is_silent: true, is_one_way: false };
    simulation.inject_fault(&lost_nodes, partition, INDEFINITELY)?;
    probe_through_handoff(&mut simulation, &lost_nodes, MAX_LATENCY_WITH_REPLACEMENT).map(drop)
}

/// Such a leader is in no group, since it cannot be its own aggregator.
#[test]
fn a_leader_that_is_alone_in_its_region_and_that_the_quorum_needs_hands_off_without_a_timeout()
-> Outcome {
    let regions =
        "region,a,b,c,d\na,2,200,200,200\nb,200,2,200,200\nc,200,200,2,200\nd,200,200,200,2";
    for validator_count in [3, 4] {
        let mut config = Config::with_default_parameters(1, vec![1; validator_count]);
        (config.regions, config.chain.epoch_duration_ms) = (Some(regions.parse().unwrap()), 5000);
        let mut simulation = start_configured_network(config)?;
        simulation.inject_fault(&Vec::from_iter(3..validator_count), Fault::Kill, INDEFINITELY)?;
        wait_for_handoffs(&mut simulation, 2)?;
        let count_timeouts =
            |simulation: &Simulation| simulation.get_status(0).unwrap().timeout_count;
        let expected_count = count_timeouts(&simulation);
        simulation.start_probes(&[0, 1, 2], PROBE_INTERVAL);
        wait_for_handoffs(&mut simulation, 4)?;
        let summary = simulation.finish_probes(TIMEOUT)?;
        println!("{summary}");
        assert_eq!(count_timeouts(&simulation), expected_count, "{validator_count} validators");
        assert!(summary.transfers.p99 <= SECOND, "{summary}");
    }
    Ok(())
}

/// The aggregator alone carries the leader's vote to the other region. That region then gets
/// certificates only in proposals, and none follows an epoch's last block.
#[test]
fn an_aggregator_that_begins_to_withhold_its_sums_during_a_handoff_causes_no_timeout() -> Outcome {
    for delay_ms in (0..300).step_by(50) {
        let mut config = Config::with_default_parameters(delay_ms, vec![1; 4]);
        let regions = "region,a,b\na,2,60\nb,60,2".parse().unwrap();
        (config.regions, config.chain.epoch_duration_ms) = (Some(regions), 2000);
        let mut simulation = start_configured_network(config)?;
        wait_for_phase(&mut simulation, 1, Stage::Frozen)?;
        simulation.run_for(Duration::from_millis(delay_ms))?;
        let leader = simulation.find_leader().unwrap();
        let aggregator = (leader + 2) % 4;
        let dropped_count = filter_with_state(&mut simulation, move |count: &mut usize, packet| {
            let is_dropped = packet.sender == aggregator
                && packet.recipient != leader
                && !matches!(packet.content, Content::Keys(_));
            *count += usize::from(is_dropped && find_votes(packet).is_some());
            drop_if(is_dropped)
        });
        let expected_count = count_timeouts(&simulation, 0..4);
        wait_for_phase(&mut simulation, 2, Stage::Frozen)?;
        assert!(*dropped_count.borrow() > 0);
        let timeout_count = count_timeouts(&simulation, 0..4);
        assert_eq!(timeout_count, expected_count, "seed and delay_ms: {delay_ms}");
    }
    Ok(())
}

/// Node 2 leads, and the other validators of its region, which are its aggregators, send nothing
/// although they stay connected. The odd nodes are `round_trip_ms` away.
fn assert_no_timeout_with_silent_aggregators(stakes: Vec<u64>, round_trip_ms: u64) -> Outcome {
    let (leader, node_count) = (2, stakes.len());
    let mut config = Config::with_default_parameters(1, stakes);
    let regions = format!("region,a,b\na,2,{round_trip_ms}\nb,{round_trip_ms},2");
    config.regions = Some(regions.parse().unwrap());
    let mut simulation = start_configured_network(config)?;
    simulation.run_for(4 * SECOND)?;
    simulation.run_until(10 * TIMEOUT, |simulation| simulation.find_leader() != Some(leader))?;
    simulation.run_until(10 * TIMEOUT, |simulation| simulation.find_leader() == Some(leader))?;
    simulation.run_for(SECOND)?;
    let dropped_count = filter_with_state(&mut simulation, move |count: &mut usize, packet| {
        let is_dropped = packet.sender != leader && packet.sender % 2 == 0;
        *count += usize::from(is_dropped && find_votes(packet).is_some());
        drop_if(is_dropped)
    });
    let expected_count = count_timeouts(&simulation, 0..node_count);
    simulation.start_probes(&[leader], Duration::from_millis(370));
    simulation.run_for(4 * SECOND)?;
    assert!(*dropped_count.borrow() > 0);
    assert_eq!(
        count_timeouts(&simulation, 0..node_count),
        expected_count,
        "the honest leader of {node_count} validators timed out"
    );
    simulation.finish_probes(MAX_LATENCY).map(drop)
}

/// No voter bypasses these aggregators, and the other region needs the leader's vote.
#[test]
fn a_leader_whose_region_has_only_silent_aggregators_does_not_time_out() -> Outcome {
    assert_no_timeout_with_silent_aggregators(vec![90, 1, 110, 90], 60)?;
    assert_no_timeout_with_silent_aggregators(vec![45, 30, 110, 30, 45, 31], 90)
}

#[test]
fn a_leader_does_not_time_out_if_silent_validators_leave_only_a_distant_quorum() -> Outcome {
    assert_no_timeout_with_silent_aggregators(vec![90, 1, 110, 90], 300)
}
