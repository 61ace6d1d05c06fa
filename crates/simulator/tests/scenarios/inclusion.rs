//! Everything that a node waits for has an inclusion bound, and no single path delays it.

use handoff_engine::Message;
use handoff_types::{Action, ParameterChanges, Proposal, Stake};

use crate::admission::{create_lan_config, sign_action};
use crate::aggregators::start_regional_network;
use crate::*;

const MAX_LATENCY: Duration = Duration::from_secs(2);
const VALIDATOR_COUNT: usize = 7;

/// Returns a network early in a term of 10 s, with its leader and another validator.
fn start_term(epoch_duration_ms: u64) -> Result<(Simulation, NodeIndex, NodeIndex), Violation> {
    let mut config = create_lan_config(VALIDATOR_COUNT);
    config.chain.epoch_duration_ms = epoch_duration_ms;
    let simulation = start_configured_network(config)?;
    let leader = simulation.find_leader().unwrap();
    Ok((simulation, leader, (leader + 1) % VALIDATOR_COUNT))
}

/// Returns a network whose leader omits everything from one validator, with those two nodes.
fn start_censored_term() -> Result<(Simulation, NodeIndex, NodeIndex), Violation> {
    let (mut simulation, first_leader, _) = start_term(3_600_000)?;
    // The first term is short if a validator is still recovering.
    simulation.run_until(10 * TIMEOUT, |simulation| {
        simulation.find_leader().is_some_and(|leader| leader != first_leader)
    })?;
    let leader = simulation.find_leader().unwrap();
    let victim = (leader + 1) % VALIDATOR_COUNT;
    simulation.inject_fault(&[leader], Fault::Censor { victim: Some(victim) }, INDEFINITELY)?;
    Ok((simulation, leader, victim))
}

fn check_omitted_action(action: Action) -> Outcome {
    let (mut simulation, _, victim) = start_censored_term()?;
    let transaction =
        sign_action(&simulation, simulation.get_owner_key(victim), (0, 60_000), action);
    let id = transaction.get_id();
    simulation.submit_transactions(victim, vec![transaction]);
    simulation
        .run_until(MAX_LATENCY, |simulation| simulation.get_model().positions.contains_key(&id))?;
    assert!(get_count(&simulation, "censored messages") > 0);
    Ok(())
}

#[test]
fn an_omitted_stake_change_commits_within_two_seconds() -> Outcome {
    check_omitted_action(Action::SetStake { stake: Stake(2) })
}

#[test]
fn an_omitted_governance_vote_commits_within_two_seconds() -> Outcome {
    let changes = ParameterChanges { epoch_duration_ms: Some(600_000), ..Default::default() };
    check_omitted_action(Action::Vote { proposal: Box::new(Proposal::SetParameters { changes }) })
}

#[test]
fn an_omitted_recovery_nonce_commits_within_two_seconds_despite_false_inclusion_requests() -> Outcome
{
    let (mut simulation, leader, victim) = start_censored_term()?;
    let (flood, source) = (Flood::BarrierInclusionRequests, FloodSource::Node(leader));
    let fault = Fault::Flood { flood, source, interval: SECOND / 100 };
    simulation.inject_fault(&list_nodes(&simulation), fault, INDEFINITELY)?;
    simulation.inject_fault(&[victim], Fault::Kill, INDEFINITELY)?;
    simulation.start_node(victim)?;
    assert!(!is_current_in(&simulation, victim, 0));
    simulation.run_until(MAX_LATENCY, |simulation| is_current_in(simulation, victim, 0))?;
    assert!(get_count(&simulation, "censored messages") > 0);
    Ok(())
}

/// From `stage` on, the leader gets no message of the DKG and no command.
fn check_omitted_command(stage: Stage) -> Outcome {
    let (mut simulation, ..) = start_term(4000)?;
    wait_for_phase(&mut simulation, 0, stage)?;
    let leader = simulation.find_leader().unwrap();
    let has_command = filter_with_state(&mut simulation, move |has_command: &mut bool, packet| {
        let is_command = matches!(packet.content, Content::Consensus(Message::Command(_)));
        *has_command |= is_command;
        drop_if(
            packet.recipient == leader
                && (is_command || matches!(packet.content, Content::Keys(_))),
        )
    });
    simulation.run_until(TIMEOUT, |_| *has_command.borrow())?;
    assert_eq!((simulation.find_leader(), get_phase(&simulation)), (Some(leader), (0, stage)));
    simulation.run_until(MAX_LATENCY, |simulation| get_phase(simulation) > (0, stage))
}

#[test]
fn an_omitted_transcript_commits_within_two_seconds() -> Outcome {
    check_omitted_command(Stage::Frozen)
}

#[test]
fn an_omitted_switch_commits_within_two_seconds() -> Outcome {
    check_omitted_command(Stage::KeyCommitted)
}

#[test]
fn a_leader_cannot_censor_by_proposing_40000_own_transfers_a_second() -> Outcome {
    let (mut simulation, leader, victim) = start_censored_term()?;
    for step in 0..30 {
        if step == 8 {
            simulation.start_probes(&[victim], SECOND / 10);
        }
        simulation.submit_transfers(leader, 4000);
        simulation.run_for(SECOND / 10)?;
        if simulation.find_leader() != Some(leader) {
            assert!(step > 8, "the leader was replaced before it omitted anything");
            break;
        }
    }
    simulation.finish_probes(MAX_LATENCY).map(drop)
}

#[test]
fn inclusion_requests_carry_100_transfers_a_second_past_a_leader_that_obeys_only_them() -> Outcome {
    let (mut simulation, leader, victim) = start_censored_term()?;
    simulation.heal_faults()?;
    simulation.set_filter(move |packet| {
        let is_stream = matches!(
            packet.content,
            Content::Consensus(Message::Stream(_) | Message::InclusionRequest(_))
        );
        drop_if(is_stream && (packet.sender, packet.recipient) == (victim, leader))
    });
    simulation.start_probes(&[victim], SECOND / 100);
    simulation.run_for(12 * SECOND)?;
    assert_eq!(simulation.finish_probes(Duration::from_millis(1500))?.refusal_count, 0);
    Ok(())
}

/// Counts the resends and the block requests under a load of sharded blocks, while the leader and
/// all other nodes get no stream and no shard from one validator of each region.
#[test]
fn a_silent_gateway_and_a_silent_relay_in_each_region_cause_no_retransmission() -> Outcome {
    let (mut simulation, aggregators) = start_regional_network(21)?;
    let (leader, gateways) = (simulation.find_leader().unwrap(), aggregators.concat());
    let mut origins = list_nodes(&simulation);
    origins.retain(|node| *node != leader && !gateways.contains(node));
    let silent_gateways: Vec<_> = aggregators.iter().map(|nodes| nodes[0]).collect();
    let regions = Regions::load_benchmark();
    let mut silent_relays = origins.clone();
    silent_relays.sort_by_key(|node| regions.get_region(*node));
    silent_relays.dedup_by_key(|node| regions.get_region(*node));
    let senders = origins.clone();
    // The counts are of dropped streams, dropped shards and retransmissions.
    let counts = filter_with_state(&mut simulation, move |counts: &mut [usize; 3], packet| {
        let Content::Consensus(message) = packet.content else { return Verdict::Deliver };
        let index = match message {
            Message::GatewayStream(..) if silent_gateways.contains(&packet.recipient) => 0,
            Message::Shard(_) if silent_relays.contains(&packet.sender) => 1,
            Message::Stream(_)
                if senders.contains(&packet.sender) && packet.recipient == leader =>
            {
                2
            }
            Message::FetchBlocks { .. } => 2,
            _ => return Verdict::Deliver,
        };
        counts[index] += 1;
        drop_if(index < 2)
    });
    let ids = origins.iter().flat_map(|node| simulation.submit_transfers(*node, 500)).collect();
    wait_for_commits(&mut simulation, ids)?;
    let counts = counts.take();
    assert!(counts[0] > 0 && counts[1] > 0 && counts[2] == 0, "{counts:?}");
    Ok(())
}

#[test]
fn an_observer_without_a_link_to_the_leader_sends_through_its_upstream() -> Outcome {
    let (mut simulation, ..) = start_term(3_600_000)?;
    let observer = simulation.add_observer()?;
    simulation.run_for(3 * SECOND)?;
    let peer = simulation.find_leader().unwrap();
    let fault = Fault::Link { peer, is_silent: false, is_one_way: false };
    simulation.inject_fault(&[observer], fault, INDEFINITELY)?;
    simulation.run_for(SECOND)?;
    simulation.check_latency(&[observer], 2 * SECOND, SECOND / 4).map(drop)
}
