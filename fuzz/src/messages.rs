//! Edited messages into the real actors of a simulated network.
//!
//! One validator of five precedes each of its messages on a channel with edited copies, so every
//! handler gets them in the state in which it expects the original. The run has a handoff, a join
//! by an observer, a leader timeout and a catch-up with backfill. The simulator checks safety at each step.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Once;
use std::time::Duration;

use handoff_consensus::ConsensusMessage;
use handoff_engine::{Delivery, Message};
use handoff_simulator::{
    Config, Content, Fault, NodeIndex, Simulation, StakeChange, Verdict, Violation, create_shards,
};
use handoff_types::{Channel, Epoch, VoteTarget, decode, encode, encode_timeout_message};

use crate::edits::parse_edits;

const SEED_COUNT: u8 = 4;
/// Bits of the input's first byte.
const SHARD_FLAG: u8 = 4;
const HEADER_FLAG: u8 = 8;
const BYZANTINE_NODE: NodeIndex = 0;
const RESTARTED_NODE: NodeIndex = 3;
/// Above the network's latency, so that the edited copies arrive first.
const ORIGINAL_DELAY: Duration = Duration::from_millis(4);

/// Recomputes the hashes and signatures that the sender can, so that edits get past them.
fn authenticate_message(bytes: Vec<u8>, simulation: &Simulation) -> Vec<u8> {
    let Ok(mut message) = decode::<Message>(&bytes) else { return bytes };
    let keys = &simulation.get_keyring(BYZANTINE_NODE).0[0];
    let key = keys.expose_consensus_key();
    match &mut message {
        Message::Proposal { proposal, payload: Delivery::Inline(payload) } => {
            proposal.header.payload_hash = payload.compute_hash();
        }
        Message::Consensus(ConsensusMessage::Vote(vote)) => {
            if let Some(record) = simulation.get_model().find_epoch(vote.target.epoch) {
                vote.signature = key.sign(&vote.target.encode_message(vote.kind, &record.domains));
            }
        }
        Message::Consensus(ConsensusMessage::Timeout(timeout)) => {
            let VoteTarget { epoch, round, .. } = *timeout.certificates.highest.get_target();
            if let Some(record) = simulation.get_model().find_epoch(epoch) {
                let message = encode_timeout_message(&record.domains, timeout.term, round);
                timeout.signature = key.sign(&message);
            }
        }
        _ => {}
    }
    encode(&message)
}

pub fn encode_content(content: &Content, epoch: Epoch) -> Option<(Channel, Vec<u8>)> {
    Some(match content {
        Content::Consensus(message) => (Channel::Consensus, encode(message)),
        Content::Keys(message) => {
            (Channel::Keys, encode(&handoff_dkg::Envelope::new(epoch, message.clone())))
        }
        Content::Sync(message) => (Channel::Sync, message.to_bytes()),
        Content::Malformed => return None,
    })
}

/// Passes the sender, the recipient and the content of each message that is edited to `intercept`.
pub fn run_scenario(
    seed: u8,
    mut intercept: impl FnMut(&mut Simulation, NodeIndex, NodeIndex, Content),
) -> Result<(), Violation> {
    static MEMOIZATION: Once = Once::new();
    MEMOIZATION.call_once(handoff_crypto::enable_memoization);
    let mut config = Config::new((seed % SEED_COUNT).into(), vec![3, 2, 2, 3, 3]);
    (config.chain.epoch_duration_ms, config.chain.leader_term_rounds) = (400, 2);
    (config.max_latency, config.snapshot_interval) = (Duration::from_millis(2), 40);
    let mut simulation = Simulation::new(config)?;
    let sent = Rc::new(RefCell::new(Vec::new()));
    let filter_sent = sent.clone();
    simulation.set_filter(move |packet| {
        // Catch-up trusts no peer, so every node may lie in it.
        if packet.sender != BYZANTINE_NODE && !matches!(packet.content, Content::Sync(_)) {
            return Verdict::Deliver;
        }
        filter_sent.borrow_mut().push((packet.sender, packet.recipient, packet.content.clone()));
        Verdict::Delay(ORIGINAL_DELAY)
    });
    let mut run_for = |simulation: &mut Simulation, duration_ms| {
        let end = simulation.get_time() + Duration::from_millis(duration_ms);
        while simulation.get_time() < end {
            simulation.run_while(end - simulation.get_time(), |_| sent.borrow().is_empty())?;
            for (sender, recipient, content) in sent.take() {
                intercept(simulation, sender, recipient, content);
            }
        }
        Ok(())
    };
    // The validators first wait for each other, as after a restart of all.
    run_for(&mut simulation, 1700)?;
    simulation.send_read(BYZANTINE_NODE);
    simulation.submit_burst(BYZANTINE_NODE, 2);
    simulation.inject_fault(&[RESTARTED_NODE], Fault::Kill, Duration::from_millis(700))?;
    run_for(&mut simulation, 1800)?;
    // The joiner is several epochs behind, so it gets a snapshot and then backfills.
    simulation.change_stake(StakeChange::Join { stake: 1 })?;
    simulation.inject_fault(&[BYZANTINE_NODE], Fault::Kill, Duration::from_millis(400))?;
    run_for(&mut simulation, 1500)
}

/// The scenario's payloads are too small for shards, so this splits a proposal into a header and
/// one shard. It sends one of the two, and returns the other for editing.
fn convert_to_shard(
    content: Content,
    simulation: &mut Simulation,
    recipient: NodeIndex,
    returns_header: bool,
) -> Content {
    let Content::Consensus(Message::Proposal { proposal, payload: Delivery::Inline(payload) }) =
        content
    else {
        return content;
    };
    let (mut payload, mut shards) = create_shards(proposal.header.compute_hash(), &payload);
    if let Delivery::Shards { plan, .. } = &mut payload {
        plan.localities = vec![(0..simulation.get_node_count() as u16).collect()];
    }
    let (header, shard) = (Message::Proposal { proposal, payload }, shards.swap_remove(0));
    let (sent, returned) = if returns_header { (shard, header) } else { (header, shard) };
    simulation.inject_message(BYZANTINE_NODE, recipient, Channel::Consensus, encode(&sent));
    Content::Consensus(returned)
}

pub fn run_edits(channel: Channel, input: &[u8]) {
    let Some((&seed, input)) = input.split_first() else { return };
    let edits = parse_edits(input);
    let result = run_scenario(seed, |simulation, sender, recipient, mut content| {
        if seed & SHARD_FLAG != 0 {
            content = convert_to_shard(content, simulation, recipient, seed & HEADER_FLAG != 0);
        }
        let encoded = encode_content(&content, simulation.get_model().get_epoch());
        let Some((_, original)) = encoded.filter(|(actual, _)| *actual == channel) else { return };
        for edit in &edits {
            let mut bytes = edit.apply_to(&original);
            if channel == Channel::Consensus {
                bytes = authenticate_message(bytes, simulation);
            }
            simulation.inject_message(sender, recipient, channel, bytes);
        }
    });
    result.unwrap_or_else(|violation| panic!("{violation}"));
}
