//! Decoding peers' messages and routing them by epoch.

use std::collections::BTreeMap;
use std::time::Duration;

use handoff_consensus::ConsensusError;
use handoff_types::*;

use super::Replica;
use crate::{Host, MAX_REPLICA_MESSAGE_BYTES, Message};

/// Messages of the next epoch may overtake the proof of the switch.
const MAX_EARLY_BYTES: usize = 8 << 20;
const MAX_EARLY_MESSAGES_PER_PEER: usize = 4;
/// How long a peer is ignored after it sent something that no honest node sends.
const PENALTY: Duration = Duration::from_secs(5);
const MAX_PENALIZED_PEERS: usize = 4096;
/// Requests whose answer is larger than they are, from one peer between two ticks.
const MAX_REQUESTS_PER_TICK: u32 = 16;

#[derive(Default)]
pub(super) struct Ingress {
    early_messages: Vec<(Peer, Message)>,
    early_bytes: usize,
    penalized_until: BTreeMap<PublicKey, Duration>,
    request_counts: BTreeMap<PublicKey, u32>,
}

impl Ingress {
    pub fn penalize_peer(&mut self, peer: PublicKey, cause: &dyn std::fmt::Display, now: Duration) {
        if self.penalized_until.len() < MAX_PENALIZED_PEERS
            && self.penalized_until.insert(peer, now + PENALTY).is_none()
        {
            tracing::warn!(%peer, %cause, "ignoring a peer for {PENALTY:?}");
        }
    }

    fn admit_request(&mut self, peer: PublicKey) -> bool {
        let count = self.request_counts.entry(peer).or_default();
        *count = count.saturating_add(1);
        *count <= MAX_REQUESTS_PER_TICK
    }

    pub fn start_tick(&mut self, now: Duration) {
        self.request_counts.clear();
        self.penalized_until.retain(|_, until| now < *until);
    }
}

impl Replica {
    pub(super) fn handle_bytes(&mut self, peer: &Peer, bytes: &[u8], host: &mut dyn Host) {
        let identity = peer.get_identity();
        let now = host.get_time();
        if bytes.len() > MAX_REPLICA_MESSAGE_BYTES
            || self.ingress.penalized_until.contains_key(&identity)
        {
            return;
        }
        let message: Message = match decode(bytes) {
            Ok(message) => message,
            Err(error) => return self.ingress.penalize_peer(identity, &error, now.monotonic),
        };
        self.note_peer_progress(identity, &message, now.monotonic);
        let epoch = self.view.get_epoch();
        match message.get_epoch() {
            // A lagging peer probes, and the answer sends it to the proof that it lacks.
            Some(actual) if actual < epoch => {}
            Some(actual) if actual > epoch => self.hold_early_message(peer, message, bytes.len()),
            Some(_) if self.has_trust_expired(now) => {}
            _ => self.handle_message(peer, message, host),
        }
    }

    fn hold_early_message(&mut self, peer: &Peer, message: Message, size: usize) {
        let ingress = &mut self.ingress;
        let held_count = ingress.early_messages.iter().filter(|(other, _)| other == peer).count();
        if self.view.get_next_validators().is_some_and(|next| next.find_peer(peer).is_some())
            && message.get_epoch() == Some(self.view.get_epoch().next())
            && held_count < MAX_EARLY_MESSAGES_PER_PEER
            && ingress.early_bytes + size <= MAX_EARLY_BYTES
        {
            ingress.early_bytes += size;
            ingress.early_messages.push((peer.clone(), message));
        }
    }

    pub(super) fn replay_early_messages(&mut self, host: &mut dyn Host) {
        self.ingress.early_bytes = 0;
        for (peer, message) in std::mem::take(&mut self.ingress.early_messages) {
            if message.get_epoch() == Some(self.view.get_epoch()) {
                self.handle_message(&peer, message, host);
            }
        }
    }

    fn handle_message(&mut self, peer: &Peer, message: Message, host: &mut dyn Host) {
        if let Err(error) = self.dispatch_message(peer, message, host) {
            self.ingress.penalize_peer(peer.get_identity(), &error, host.get_time().monotonic);
        }
    }

    fn dispatch_message(
        &mut self,
        peer: &Peer,
        message: Message,
        host: &mut dyn Host,
    ) -> Result<(), ConsensusError> {
        let now = host.get_time().monotonic;
        let identity = peer.get_identity();
        let sender = self.view.get_validators().find_peer(peer);
        match (message, sender) {
            (Message::Proposal { proposal, payload }, _) => {
                self.receive_proposal(peer, *proposal, payload, host)?;
            }
            (Message::Shard(shard), _) => self.receive_shard(peer, *shard, host),
            (Message::Vote(vote), Some(voter)) => self.consensus.handle_vote(voter, vote)?,
            (Message::Timeout(timeout), Some(signer)) => {
                self.consensus.handle_timeout(signer, &timeout, now)?;
            }
            (Message::Vote(_) | Message::Timeout(_), None) => {}
            (Message::Certificate(certificate), _) => {
                self.consensus.handle_certificate(&certificate, now)?;
            }
            (Message::FetchBlock(_) | Message::Probe { .. }, _)
                if !self.ingress.admit_request(identity) => {}
            (Message::FetchBlock(hash), _) => self.serve_block(identity, &hash, host),
            (Message::Block(block), _) => self.receive_fetched_block(*block, host)?,
            (Message::Probe { challenge }, _) => self.answer_probe(identity, challenge, host),
            (Message::Progress { certificates, stalled_challenge, .. }, _) => {
                self.consensus.handle_certificates(&certificates, now)?;
                self.recovery.record_answer(sender, stalled_challenge);
            }
            (Message::Subscribe, _) => self.observers.add_subscriber(identity, now),
            (Message::Locality(anchor), _) => self.dissemination.record_locality(peer, anchor),
            (Message::Transactions(transactions), _) => {
                self.enqueue_forwarded(identity, transactions, now);
            }
            (Message::Barrier(barrier), _) => {
                self.leading.queue.add_barrier(identity, barrier, now)
            }
            (Message::Step(step), _) => self.receive_step(identity, step, now),
            (Message::Overloaded, _) => self.forwarding.record_overload(peer, now),
        }
        Ok(())
    }
}
