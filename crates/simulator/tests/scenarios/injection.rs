//! A Byzantine validator sends well-formed messages that no honest node would send.

use handoff_consensus::Certificates;
use handoff_crypto::SigningKey;
use handoff_engine::Message;
use handoff_types::*;

use crate::{Outcome, *};

const INJECTION_INTERVAL: Duration = Duration::from_millis(20);

/// Starts four validators that keep their epoch, and their leader unless it fails.
/// Returns the leader and another node.
fn start_stable_network(seed: u64) -> Result<(Simulation, NodeIndex, NodeIndex), Violation> {
    let mut config = Config::new(seed, vec![1; 4]);
    (config.chain.epoch_duration_ms, config.chain.leader_term_rounds) = (600_000, 10_000);
    let mut simulation = Simulation::new(config)?;
    simulation
        .run_until(TIMEOUT, |simulation| (0..4).all(|node| is_current_in(simulation, node, 0)))?;
    wait_for_blocks(&mut simulation, 5)?;
    let leader = simulation.find_leader().unwrap();
    Ok((simulation, leader, (leader + 1) % 4))
}

fn inject_repeatedly(
    simulation: &mut Simulation,
    (sender, recipient): (NodeIndex, NodeIndex),
    messages: &[Message],
    duration: Duration,
) -> Outcome {
    let ends_at = simulation.get_time() + duration;
    while simulation.get_time() < ends_at {
        for message in messages {
            simulation.inject_message(sender, recipient, Channel::Consensus, encode(message));
        }
        simulation.run_for(INJECTION_INTERVAL)?;
    }
    Ok(())
}

fn is_catch_up(packet: &Packet) -> bool {
    matches!(packet.content, Content::Sync(_))
}

/// The leader certifies a block without one node and stops voting, so the chain continues only if
/// that node fetches the block.
#[test]
fn a_false_height_does_not_prevent_the_fetch_of_a_certified_block() -> Outcome {
    let (mut simulation, leader, victim) = start_stable_network(1)?;
    let certificates = Box::new(Certificates {
        highest: Certificate::for_epoch_start(Epoch(0), simulation.get_genesis().compute_hash()),
        commit: None,
        timeout: None,
    });
    let messages = [Message::Progress {
        height: Height(1 << 40),
        certificates,
        next_certificates: None,
        vote_domains: vec![simulation.get_model().epochs[0].domains.newest],
        generation_number: 0,
        stalled_challenge: None,
        record_state: handoff_engine::RecordState::Present,
    }];
    simulation.set_filter(move |packet| match packet.content {
        Content::Consensus(Message::Proposal { .. }) => drop_if(packet.recipient == victim),
        content => drop_if(matches!(content, Content::Consensus(Message::FetchBlocks { .. }))),
    });
    wait_for_blocks(&mut simulation, 3)?;
    simulation.set_filter(move |packet| {
        let is_fetch = matches!(packet.content, Content::Consensus(Message::FetchBlocks { .. }));
        drop_if(packet.sender == leader || is_fetch || is_catch_up(packet))
    });
    inject_repeatedly(&mut simulation, (leader, victim), &messages, 2 * SECOND)?;
    let stalled_height = simulation.get_model().get_height();
    inject_repeatedly(&mut simulation, (leader, victim), &messages, SECOND)?;
    assert_eq!(simulation.get_model().get_height(), stalled_height);

    simulation.set_filter(move |packet| drop_if(packet.sender == leader || is_catch_up(packet)));
    inject_repeatedly(&mut simulation, (leader, victim), &messages, TIMEOUT)?;
    assert!(simulation.get_model().get_height() > stalled_height);
    Ok(())
}

#[test]
fn transactions_forwarded_to_a_follower_do_not_make_it_refuse_clients() -> Outcome {
    let (mut simulation, leader, victim) = start_stable_network(2)?;
    let sender = (leader + 2) % 4;
    let (chain_id, key) =
        (simulation.get_genesis().spec.get_chain_id(), SigningKey::from_seed(&[1; 32]));
    let sign_transfer = |nonce| {
        let account = key.get_public_key();
        let action =
            Action::Transfer { recipient: account, amount: Amount(1), reference: String::new() };
        let expires_at_ms = GENESIS_TIME_MS + 60_000;
        TransactionBody { sender: account, nonce: Nonce(nonce), expires_at_ms, action }
            .sign(&chain_id, &key)
    };
    for batch in 0..3 {
        let transactions: Vec<_> = (batch * 8000..(batch + 1) * 8000).map(sign_transfer).collect();
        let bytes = encode(&Message::Stream(transactions.into()));
        simulation.inject_message(sender, victim, Channel::Consensus, bytes);
    }
    let keep_alive = [Message::Stream(Default::default())];
    inject_repeatedly(&mut simulation, (sender, victim), &keep_alive, SECOND)?;
    let ids = simulation.submit_transfers(victim, 500);
    inject_repeatedly(&mut simulation, (sender, victim), &keep_alive, SECOND)?;
    assert!(ids.iter().all(|id| simulation.get_model().positions.contains_key(id)));
    Ok(())
}
