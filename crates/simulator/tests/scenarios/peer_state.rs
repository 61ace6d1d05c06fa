//! A peer cannot take over the tables and buffers that a node keeps for its validators.

use handoff_engine::{ActorId, Message};
use handoff_simulator::{Flood, FloodSource, create_proposal_message};
use handoff_types::{Channel, Header, PublicKey, Randomness, encode};

use crate::{
    Config, Content, Duration, Fault, Outcome, Regions, SECOND, Simulation, Stage, TIMEOUT,
    Verdict, Violation, commit_transfers, drop_if, filter_with_state, start_configured_network,
    start_default_network, wait_for_phase,
};

/// The delay of the old epoch's messages to the node that learns of a switch late.
const LAG: Duration = Duration::from_millis(30);

#[test]
fn an_observer_cannot_make_itself_the_source_of_missing_blocks() -> Outcome {
    let mut simulation = start_default_network(1, vec![1; 4])?;
    let observer = simulation.add_observer()?;
    simulation.run_for(SECOND)?;
    let victim = (simulation.find_leader().unwrap() + 1) % 4;
    // The victim gets certificates, but misses the blocks that they name.
    let recipients = filter_with_state(&mut simulation, move |recipients: &mut Vec<_>, packet| {
        let Content::Consensus(message) = packet.content else { return Verdict::Deliver };
        if matches!(message, Message::FetchBlocks { .. }) && packet.sender == victim {
            recipients.push(packet.recipient);
        }
        let is_proposal = matches!(message, Message::Proposal { .. });
        drop_if(packet.sender == observer || (is_proposal && packet.recipient == victim))
    });
    let bytes = encode(&create_proposal_message(Header::default(), Default::default()));
    simulation.start_probes(&[(victim + 1) % 4], SECOND / 2);
    for _ in 0..2000 {
        simulation.inject_message(observer, victim, Channel::Consensus, bytes.clone());
        simulation.run_for(Duration::from_millis(10))?;
    }
    let recipients = recipients.take();
    let observer_count = recipients.iter().filter(|node| **node == observer).count();
    assert!(recipients.len() >= 20, "only {} blocks were fetched", recipients.len());
    // A uniform choice among its four peers would give the observer a quarter.
    assert!(4 * observer_count < recipients.len(), "{observer_count} of {}", recipients.len());
    Ok(())
}

/// Returns how many shards the relays of a large payload send to another region.
fn count_shards_between_regions(unstaked_peer_count: usize) -> Result<usize, Violation> {
    const VALIDATOR_COUNT: usize = 20;
    let regions = Regions::load_benchmark();
    let mut config = Config::with_default_parameters(2, vec![1; VALIDATOR_COUNT]);
    config.regions = Some(regions.clone());
    let mut simulation = Simulation::new(config)?;
    let mut randomness = Randomness::from_seed(2);
    for _ in 0..unstaked_peer_count {
        let identity = PublicKey(randomness.sample_bytes());
        let bytes = encode(&Message::Locality { anchor: identity, vote_delay_ms: 0 });
        for node in 0..VALIDATOR_COUNT {
            let bytes = bytes.clone().into();
            simulation.inject_from_unstaked_peer(identity, node, Channel::Consensus, bytes);
        }
    }
    simulation.run_until(TIMEOUT, crate::are_all_nodes_current)?;
    simulation.run_for(2 * SECOND)?;
    let mut proposer = None;
    let counts = filter_with_state(&mut simulation, move |counts: &mut [usize; 2], packet| {
        if let Content::Consensus(Message::Proposal { .. }) = packet.content {
            proposer = Some(packet.sender);
        }
        if let Content::Consensus(Message::Shard(_)) = packet.content
            && proposer != Some(packet.sender)
        {
            let is_remote =
                regions.get_region(packet.sender) != regions.get_region(packet.recipient);
            counts[usize::from(is_remote)] += 1;
        }
        Verdict::Deliver
    });
    commit_transfers(&mut simulation, 0, 600)?;
    let [local_count, remote_count] = counts.take();
    assert!(local_count > 0);
    Ok(remote_count)
}

#[test]
fn unstaked_peers_cannot_displace_the_localities_of_validators() -> Outcome {
    assert_eq!(count_shards_between_regions(0)?, 0);
    assert_eq!(count_shards_between_regions(5000)?, 0);
    Ok(())
}

/// One node learns of the switch after the next epoch's first proposals. Returns how many blocks
/// it then has to fetch.
fn count_fetches_after_late_switch(
    is_flooded: bool,
    should_block_dkg: bool,
) -> Result<usize, Violation> {
    let mut config = Config::with_default_parameters(3, vec![1; 7]);
    config.chain.epoch_duration_ms = 1000;
    // Links in a region keep their order, so no proposal overtakes its parent.
    config.regions = Some("region,a\na,10".parse().unwrap());
    let mut simulation = start_configured_network(config)?;
    if should_block_dkg {
        simulation.set_filter(|packet| drop_if(crate::is_dealing(packet)));
    }
    wait_for_phase(&mut simulation, 0, Stage::Frozen)?;
    let leader = simulation.find_leader().unwrap();
    let [victim, first_flooder, second_flooder] = [1, 2, 3].map(|offset| (leader + offset) % 7);
    if is_flooded {
        for flooder in [first_flooder, second_flooder] {
            let (flood, source) = (Flood::NextEpochProposals, FloodSource::Node(flooder));
            let fault = Fault::Flood { flood, source, interval: Duration::from_millis(5) };
            simulation.inject_fault(&[victim], fault, SECOND / 10)?;
        }
    }
    simulation.set_filter(|packet| drop_if(crate::is_dealing(packet)));
    simulation.run_for(SECOND / 5)?;
    if should_block_dkg {
        assert_eq!(crate::get_phase(&simulation), (0, Stage::Frozen));
    }
    let count = filter_with_state(&mut simulation, move |count: &mut usize, packet| {
        let Content::Consensus(message) = packet.content else { return Verdict::Deliver };
        *count +=
            usize::from(matches!(message, Message::FetchBlocks { .. }) && packet.sender == victim);
        match message.get_epoch() {
            Some(epoch) if epoch.0 == 0 && packet.recipient == victim => Verdict::Delay(LAG),
            _ => Verdict::Deliver,
        }
    });
    wait_for_phase(&mut simulation, 1, Stage::Active)?;
    simulation.run_for(SECOND / 2)?;
    Ok(count.take())
}

#[test]
fn two_validators_cannot_fill_the_buffer_of_early_messages() -> Outcome {
    assert_eq!(count_fetches_after_late_switch(false, false)?, 0);
    assert_eq!(count_fetches_after_late_switch(true, false)?, 0);
    Ok(())
}

/// The dealings are dropped from the start, so the switch follows the flood.
#[test]
fn two_validators_cannot_fill_the_buffer_of_early_messages_during_a_blocked_dkg() -> Outcome {
    assert_eq!(count_fetches_after_late_switch(false, true)?, 0);
    assert_eq!(count_fetches_after_late_switch(true, true)?, 0);
    Ok(())
}

#[test]
fn timeouts_of_an_earlier_launch_with_the_same_name_do_not_advance_the_term() -> Outcome {
    let create_config = |epoch_duration_ms| {
        let mut config = Config::with_default_parameters(4, vec![1; 4]);
        (config.chain.name, config.chain.epoch_duration_ms) =
            (Some("relaunched".into()), epoch_duration_ms);
        config
    };
    let mut rehearsal = Simulation::new(create_config(600_000))?;
    let messages = filter_with_state(&mut rehearsal, |messages: &mut Vec<_>, packet| {
        let Content::Consensus(message) = packet.content else { return Verdict::Deliver };
        if packet.sender == 0 {
            messages.push(encode(message));
        }
        drop_if(matches!(message, Message::Proposal { .. }))
    });
    rehearsal.run_for(60 * SECOND)?;
    let rehearsal_round = rehearsal.get_status(1).unwrap().round;

    let mut simulation = start_configured_network(create_config(700_000))?;
    assert!(simulation.get_status(1).unwrap().round < rehearsal_round);
    for bytes in messages.borrow().iter().rev().take(50) {
        for node in 1..4 {
            simulation.inject_message(0, node, Channel::Consensus, bytes.clone());
        }
    }
    simulation.run_for(SECOND / 2)?;
    for node in 1..4 {
        let round = simulation.get_status(node).unwrap().round;
        assert!(round < rehearsal_round, "node {node} is in round {round}");
    }
    simulation.check_latency(&[1, 2, 3], SECOND, 2 * SECOND).map(drop)
}

#[test]
fn invalid_pages_of_an_upstream_cost_an_observer_bounded_work() -> Outcome {
    let mut simulation = start_default_network(1, vec![1; 4])?;
    let observer = simulation.add_observer()?;
    simulation.run_for(3 * SECOND)?;
    let captured = filter_with_state(&mut simulation, |captured: &mut Option<_>, packet| {
        let Content::Consensus(Message::Committed(page)) = packet.content else {
            return Verdict::Deliver;
        };
        captured.get_or_insert((packet.sender, page.clone()));
        Verdict::Drop
    });
    simulation.run_until(TIMEOUT, |_| captured.borrow().is_some())?;
    let (upstream, mut page) = captured.take().unwrap();
    page.blocks[0].payload.edit_payload(|payload| payload.barriers.push(Default::default()));
    let bytes = encode(&Message::Committed(page));
    for _ in 0..2000 {
        simulation.inject_message(upstream, observer, Channel::Consensus, bytes.clone());
    }
    simulation.take_usage(observer);
    simulation.run_for(SECOND / 10)?;
    let pairing_count = simulation.take_usage(observer).unwrap().work.pairing_count;
    assert!((1..20).contains(&pairing_count), "{pairing_count} pairings");
    Ok(())
}

/// Returns how many blocks an observer with a slow executor fetches in 5 s, while a former upstream
/// sends it `page_count` copies of an old page of 1 MiB every 10 ms.
fn count_fetches_beside_former_upstream(page_count: usize) -> Result<usize, Violation> {
    let mut simulation = start_default_network(1, vec![1; 4])?;
    let observer = simulation.add_observer()?;
    simulation.run_for(3 * SECOND)?;
    let state =
        filter_with_state(&mut simulation, move |state: &mut (Option<_>, usize), packet| {
            let (captured, fetch_count) = state;
            match packet.content {
                Content::Consensus(Message::Committed(page)) => drop_if(
                    captured.get_or_insert((packet.sender, page.clone())).0 == packet.sender,
                ),
                Content::Consensus(Message::FetchBlocks { .. }) if packet.sender == observer => {
                    *fetch_count += 1;
                    Verdict::Deliver
                }
                _ => Verdict::Deliver,
            }
        });
    simulation.run_for(5 * SECOND)?;
    let (former_upstream, mut page) = state.borrow().0.clone().unwrap();
    page.proof.descendants = vec![Header::default(); (1 << 20) / encode(&Header::default()).len()];
    let bytes = encode(&Message::Committed(page));
    let fault = Fault::SlowActor { actor_id: ActorId::Executor, max_delay: SECOND / 25 };
    simulation.inject_fault(&[observer], fault, 10 * SECOND)?;
    simulation.start_probes(&[0], SECOND / 50);
    state.borrow_mut().1 = 0;
    for _ in 0..500 {
        for _ in 0..page_count {
            simulation.inject_message(former_upstream, observer, Channel::Consensus, bytes.clone());
        }
        simulation.run_for(SECOND / 100)?;
    }
    Ok(state.take().1)
}

#[test]
fn pages_of_a_former_upstream_displace_none_of_the_present_one() -> Outcome {
    assert_eq!(count_fetches_beside_former_upstream(0)?, 0);
    assert_eq!(count_fetches_beside_former_upstream(2)?, 0);
    Ok(())
}

#[test]
fn an_observer_that_every_validator_refuses_still_serves_reads() -> Outcome {
    let mut simulation = start_default_network(1, vec![1; 4])?;
    let observer = simulation.add_observer()?;
    simulation.run_for(3 * SECOND)?;
    simulation.set_filter(|packet| {
        drop_if(matches!(
            packet.content,
            Content::Consensus(Message::Subscribe | Message::SubscribeAsBackup)
        ))
    });
    simulation.check_latency(&[observer], 20 * SECOND, 2 * SECOND).map(drop)
}

#[test]
fn an_observer_serves_reads_while_a_minority_subscribes_to_every_validator() -> Outcome {
    let mut simulation = start_default_network(1, [[1; 16].as_slice(), &[20; 3]].concat())?;
    let observer = simulation.add_observer()?;
    simulation.run_for(3 * SECOND)?;
    // The observer's subscription expires during the pause.
    simulation.inject_fault(&[observer], Fault::Pause, 2 * SECOND)?;
    simulation
        .set_filter(move |packet| drop_if(packet.sender < 16 && packet.recipient == observer));
    let bytes = encode(&Message::Subscribe);
    for step in 0..150 {
        for sender in 0..16 {
            for recipient in (0..19).filter(|recipient| *recipient != sender) {
                simulation.inject_message(sender, recipient, Channel::Consensus, bytes.clone());
            }
        }
        if step == 50 {
            simulation.start_probes(&[observer], SECOND / 10);
        }
        simulation.run_for(SECOND / 10)?;
    }
    simulation.finish_probes(2 * SECOND).map(drop)
}

#[test]
fn a_distant_observer_catches_up_with_epochs_that_are_shorter_than_its_round_trip() -> Outcome {
    let mut config = crate::admission::create_lan_config(4);
    config.chain.epoch_duration_ms = 1;
    let mut simulation = start_configured_network(config)?;
    let observer = simulation.add_observer()?;
    simulation.run_for(SECOND)?;
    simulation.inject_fault(&[observer], Fault::Kill, 2 * SECOND)?;
    simulation.set_filter(move |packet| {
        match [packet.sender, packet.recipient].contains(&observer) {
            true => Verdict::Delay(SECOND / 10),
            false => Verdict::Deliver,
        }
    });
    simulation.run_for(10 * SECOND)?;
    for _ in 0..50 {
        simulation.run_for(SECOND / 10)?;
        assert!(simulation.get_status(observer).unwrap().is_current);
    }
    Ok(())
}
