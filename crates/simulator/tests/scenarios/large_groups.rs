//! Two regions whose groups are large enough for three gateways and two pairs of collectors.

use handoff_consensus::{Routing, VoteGroup};
use handoff_engine::{Delivery, Message};
use handoff_types::{Round, ValidatorIndex};

use crate::*;

const VALIDATOR_COUNT: usize = 28;
const PROBE_INTERVAL: Duration = Duration::from_millis(10);
/// Four one-way delays of 50 ms, a block interval, and the local hops.
const MAX_HEALTHY_LATENCY: Duration = Duration::from_millis(270);

/// Returns early in a term, with its routing.
fn start_network(epoch_duration_ms: u64) -> Result<(Simulation, Routing), Violation> {
    start_network_with_stakes(epoch_duration_ms, vec![1; VALIDATOR_COUNT])
}

fn start_network_with_stakes(
    epoch_duration_ms: u64,
    stakes: Vec<u64>,
) -> Result<(Simulation, Routing), Violation> {
    let mut config = Config::with_default_parameters(1, stakes);
    config.regions = Some("region,a,b\na,2,100\nb,100,2".parse().unwrap());
    config.chain.epoch_duration_ms = epoch_duration_ms;
    let mut simulation = start_configured_network(config)?;
    let routing = filter_with_state(&mut simulation, |routing: &mut Routing, packet| {
        record_routing(routing, packet);
        Verdict::Deliver
    });
    simulation.run_for(3 * SECOND)?;
    let routing = routing.take();
    let sizes = Vec::from_iter(routing.groups.iter().map(|group| group.aggregators.len()));
    assert_eq!(sizes, [7, 7]);
    Ok((simulation, routing))
}

fn record_routing(routing: &mut Routing, packet: &Packet) {
    if let Content::Consensus(Message::Proposal { proposal, .. }) = packet.content {
        routing.clone_from(&proposal.routing);
    }
}

/// Lists the nodes that `select_indices` returns for each group.
fn select_nodes(
    simulation: &Simulation,
    routing: &Routing,
    select_indices: impl Fn(&VoteGroup) -> Vec<ValidatorIndex>,
) -> Vec<NodeIndex> {
    let indices = routing.groups.iter().flat_map(select_indices);
    indices.map(|index| simulation.find_node(index).unwrap()).collect()
}

fn list_other_nodes(simulation: &Simulation, excluded_nodes: &[NodeIndex]) -> Vec<NodeIndex> {
    list_nodes(simulation).into_iter().filter(|node| !excluded_nodes.contains(node)).collect()
}

fn count_leader_changes(simulation: &Simulation, node: NodeIndex) -> u64 {
    simulation.get_status(node).map(|status| status.takeover_count + status.timeout_count).unwrap()
}

#[test]
fn a_member_gets_about_one_copy_of_each_message_and_the_leader_a_sample_of_the_sums() -> Outcome {
    let (mut simulation, routing) = start_network(3_600_000)?;
    let leader = simulation.find_leader().unwrap();
    let mut excluded_nodes = select_nodes(&simulation, &routing, |group| group.aggregators.clone());
    excluded_nodes.extend(routing.standbys.iter().flat_map(|index| simulation.find_node(*index)));
    excluded_nodes.push(leader);
    let member = list_other_nodes(&simulation, &excluded_nodes)[0];
    simulation.start_probes(&list_nodes(&simulation), PROBE_INTERVAL);
    let counts = filter_with_state(&mut simulation, move |counts: &mut [u64; 3], packet| {
        let is_proposal = matches!(packet.content, Content::Consensus(Message::Proposal { .. }));
        match packet.content.get_consensus_message() {
            _ if is_proposal && packet.recipient == member => counts[0] += 1,
            Some(ConsensusMessage::Certificate(_)) if packet.recipient == member => counts[1] += 1,
            Some(ConsensusMessage::PartialAggregate(_)) if packet.recipient == leader => {
                counts[2] += 1
            }
            _ => {}
        }
        Verdict::Deliver
    });
    wait_for_blocks(&mut simulation, 90)?;
    let [proposal_count, certificate_count, sum_count] = counts.take();
    assert!((90..=120).contains(&proposal_count), "{proposal_count} proposals");
    assert!((180..=220).contains(&certificate_count), "{certificate_count} certificates");
    assert!((100..=250).contains(&sum_count), "{sum_count} of 1,440 sums");
    simulation.finish_probes(MAX_HEALTHY_LATENCY).map(drop)
}

#[test]
fn two_paused_gateways_and_a_paused_pair_in_each_region_cost_little_and_are_replaced() -> Outcome {
    let (mut simulation, routing) = start_network(3_600_000)?;
    let paused_nodes = select_nodes(&simulation, &routing, |group| {
        [&group.get_gateways()[..2], group.get_collectors(Round(0))].concat()
    });
    let nodes = list_other_nodes(&simulation, &paused_nodes);
    let initial_count = count_leader_changes(&simulation, nodes[0]);
    simulation.start_probes(&nodes, PROBE_INTERVAL);
    simulation.run_for(SECOND / 2)?;
    let routing = filter_with_state(&mut simulation, |routing: &mut Routing, packet| {
        record_routing(routing, packet);
        Verdict::Deliver
    });
    simulation.inject_fault(&paused_nodes, Fault::Pause, INDEFINITELY)?;
    simulation.run_for(Duration::from_millis(600))?;
    let aggregators = select_nodes(&simulation, &routing.take(), |group| group.aggregators.clone());
    assert!(
        aggregators.len() == 14 && aggregators.iter().all(|node| nodes.contains(node)),
        "the aggregators are {aggregators:?}, and {paused_nodes:?} are paused"
    );
    simulation.run_for(SECOND / 2)?;
    simulation.finish_probes(MAX_HEALTHY_LATENCY + Duration::from_millis(60))?;
    assert_eq!(count_leader_changes(&simulation, nodes[0]), initial_count);
    Ok(())
}

#[test]
fn running_aggregators_keep_their_roles_if_two_members_with_most_of_the_group_s_stake_pause()
-> Outcome {
    // The two hold 16 of their region's 28, and the other region holds 28.
    let paused_nodes = [0, 2];
    let get_stake = |node| if paused_nodes.contains(&node) { 8 } else { 1 + node as u64 % 2 };
    let (mut simulation, routing) =
        start_network_with_stakes(3_600_000, (0..VALIDATOR_COUNT).map(get_stake).collect())?;
    let mut expected_nodes = select_nodes(&simulation, &routing, |group| group.aggregators.clone());
    expected_nodes.retain(|node| !paused_nodes.contains(node));
    simulation.start_probes(&list_other_nodes(&simulation, &paused_nodes), PROBE_INTERVAL);
    let routing = filter_with_state(&mut simulation, |routing: &mut Routing, packet| {
        record_routing(routing, packet);
        Verdict::Deliver
    });
    simulation.inject_fault(&paused_nodes, Fault::Pause, INDEFINITELY)?;
    for _ in 0..6 {
        simulation.run_for(SECOND / 4)?;
        let nodes = select_nodes(&simulation, &routing.take(), |group| group.aggregators.clone());
        assert!(
            expected_nodes.iter().all(|node| nodes.contains(node)),
            "the aggregators are {nodes:?}, expected at least {expected_nodes:?}"
        );
    }
    Ok(())
}

#[test]
fn a_leader_and_its_standbys_give_up_their_roles_once_they_leave_the_set() -> Outcome {
    let (mut simulation, routing) = start_network(3_600_000)?;
    let list_proposers = |simulation: &Simulation, routing: &Routing| {
        let standbys = routing.standbys.iter().flat_map(|index| simulation.find_node(*index));
        Vec::from_iter(standbys.chain(simulation.find_leader()))
    };
    let leavers = list_proposers(&simulation, &routing);
    let get_timeout_count =
        |simulation: &Simulation| simulation.get_status(0).unwrap().timeout_count;
    let initial_count = get_timeout_count(&simulation);
    simulation.start_probes(&list_nodes(&simulation), PROBE_INTERVAL);
    for &node in &leavers {
        simulation.change_stake(StakeChange::Leave { node })?;
    }
    let routing = filter_with_state(&mut simulation, |routing: &mut Routing, packet| {
        record_routing(routing, packet);
        Verdict::Deliver
    });
    simulation.run_for(2 * SECOND)?;
    let proposers = list_proposers(&simulation, &routing.take());
    assert!(
        proposers.len() == 3 && proposers.iter().all(|node| !leavers.contains(node)),
        "the proposers are {proposers:?}, and {leavers:?} leave"
    );
    simulation.finish_probes(MAX_HEALTHY_LATENCY + Duration::from_millis(60))?;
    assert_eq!(get_timeout_count(&simulation), initial_count);
    Ok(())
}

/// Pauses `gateway_count` gateways of each group under load.
fn check_paused_gateways(gateway_count: usize) -> Outcome {
    let (mut simulation, routing) = start_network(3_600_000)?;
    let paused_nodes =
        select_nodes(&simulation, &routing, |group| group.get_gateways()[..gateway_count].to_vec());
    let nodes = list_other_nodes(&simulation, &paused_nodes);
    let has_receipts = filter_with_state(&mut simulation, |has_receipts: &mut bool, packet| {
        *has_receipts |= matches!(packet.content, Content::Consensus(Message::StreamReceipt(_)));
        Verdict::Deliver
    });
    let offer_load = |simulation: &mut Simulation| {
        nodes.iter().for_each(|node| _ = simulation.submit_transfers(*node, 20));
        simulation.run_for(SECOND / 40)
    };
    (0..48).try_for_each(|_| offer_load(&mut simulation))?;
    assert!(has_receipts.take(), "the chain is not loaded");
    simulation.start_probes(&nodes, PROBE_INTERVAL);
    simulation.inject_fault(&paused_nodes, Fault::Pause, INDEFINITELY)?;
    (0..20).try_for_each(|_| offer_load(&mut simulation))?;
    simulation.finish_probes(MAX_HEALTHY_LATENCY + Duration::from_millis(100))?;
    Ok(())
}

#[test]
fn a_paused_gateway_costs_a_loaded_chain_little_although_each_origin_uses_only_one() -> Outcome {
    check_paused_gateways(1)
}

#[test]
fn an_origin_under_load_leaves_a_second_paused_gateway_as_soon_as_the_first() -> Outcome {
    check_paused_gateways(2)
}

/// Three other validators withhold their votes, so 9 of the 28 are faulty.
#[test]
fn aggregators_that_confirm_shares_without_serving_them_cause_no_timeout() -> Outcome {
    let (mut simulation, routing) = start_network(4500)?;
    let faulty_nodes = select_nodes(&simulation, &routing, |group| {
        let roles =
            [group.get_gateways(), group.get_collectors(Round(0)), group.get_collectors(Round(1))];
        roles.map(|holders| holders[0]).to_vec()
    });
    let aggregators = select_nodes(&simulation, &routing, |group| group.aggregators.clone());
    let leader = simulation.find_leader().unwrap();
    let mut members = list_other_nodes(&simulation, &aggregators);
    members.retain(|node| *node != leader);
    let silent_nodes = members.split_off(members.len() - 3);
    let nodes = list_other_nodes(&simulation, &[&faulty_nodes[..], &silent_nodes].concat());
    let initial_count = count_leader_changes(&simulation, leader);
    let dropped_count = filter_with_state(&mut simulation, move |count: &mut usize, packet| {
        let is_copy = matches!(
            packet.content,
            Content::Consensus(
                Message::Proposal { .. } | Message::Consensus(ConsensusMessage::Certificate(_))
            )
        );
        let is_withheld =
            is_copy && faulty_nodes.contains(&packet.sender) && members.contains(&packet.recipient);
        *count += usize::from(is_withheld);
        drop_if(
            is_withheld || (silent_nodes.contains(&packet.sender) && find_votes(packet).is_some()),
        )
    });
    simulation.start_probes(&nodes, PROBE_INTERVAL);
    wait_for_handoffs(&mut simulation, 1)?;
    simulation.run_for(SECOND / 2)?;
    println!("{}", simulation.finish_probes(SECOND)?);
    assert!(*dropped_count.borrow() > 0);
    assert_eq!(count_leader_changes(&simulation, leader), initial_count);
    Ok(())
}

#[test]
fn a_block_of_12_000_transfers_a_second_travels_compressed_and_needs_no_shards() -> Outcome {
    let (mut simulation, _) = start_network(3_600_000)?;
    let counts = filter_with_state(&mut simulation, |counts: &mut [usize; 2], packet| {
        match packet.content {
            Content::Consensus(Message::Proposal { payload: Delivery::Compressed(_), .. }) => {
                counts[0] += 1
            }
            Content::Consensus(Message::Shard(_) | Message::FetchBlocks { .. }) => counts[1] += 1,
            _ => {}
        }
        Verdict::Deliver
    });
    let leader = simulation.find_leader().unwrap();
    commit_transfers(&mut simulation, leader, 300)?;
    let [compressed_count, other_count] = counts.take();
    assert!(compressed_count >= VALIDATOR_COUNT - 1, "{compressed_count} compressed proposals");
    assert_eq!(other_count, 0, "expected no shard and no fetch");
    Ok(())
}

#[test]
fn the_largest_validators_relay_no_shards() -> Outcome {
    const LARGE_COUNT: usize = 4;
    let stakes = Vec::from_iter((0..32).map(|node| if node < LARGE_COUNT { 3 } else { 1 }));
    let (mut simulation, _) = start_network_with_stakes(3_600_000, stakes)?;
    let leader = simulation.find_leader().unwrap();
    let senders = filter_with_state(&mut simulation, |senders: &mut Vec<_>, packet| {
        if matches!(packet.content, Content::Consensus(Message::Shard(_))) {
            senders.push(packet.sender);
        }
        Verdict::Deliver
    });
    for node in 0..32 {
        simulation.submit_transfers(node, 100);
    }
    simulation.run_for(SECOND / 2)?;
    assert_eq!(simulation.find_leader(), Some(leader));
    let mut relays = senders.take();
    relays.retain(|node| *node != leader);
    assert!(relays.iter().min() >= Some(&LARGE_COUNT), "found the relays {relays:?}");
    Ok(())
}
