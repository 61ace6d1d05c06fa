//! Decoding peers' messages and routing each to the component that owns it.

use std::cmp::Ordering;
use std::time::Duration;

use handoff_consensus::{ConsensusError, ConsensusMessage};
use handoff_types::{Block, Channel, Peer, decode};

use super::Replica;
use super::epochs::LiveEpoch;
use super::streaming::{Role, is_feed_candidate};
use super::vote_audit::build_response;
use crate::penalties::Sender;
use crate::{Host, MAX_REPLICA_MESSAGE_BYTES, Message, SyncInput};

/// After a stall of this length, a validator that is still behind this node may be on another history.
const FORK_CHECK_DELAY: Duration = Duration::from_secs(2);

impl Replica {
    pub(super) fn handle_bytes(&mut self, peer: Peer, bytes: &[u8], host: &mut dyn Host) {
        let (sender, now) = (Sender::new(peer, self.get_state()), host.get_time().monotonic);
        // Honest peers of two generations send each other invalid certificates until one has the proof.
        let is_ignored =
            self.penalties.is_penalized(&sender, now) && !Message::is_generation_encoding(bytes);
        if bytes.len() > MAX_REPLICA_MESSAGE_BYTES || is_ignored {
            return;
        }
        match decode(bytes) {
            Ok(message) => self.handle_message(sender, message, host),
            Err(error) if error.is_unknown_tag() => host.record_unknown_message(Channel::Consensus),
            Err(error) => self.penalties.penalize_peer(&sender, &error, now),
        }
        self.retry_early_messages(host);
    }

    /// Returns whether there was any message to retry.
    pub(super) fn retry_early_messages(&mut self, host: &mut dyn Host) -> bool {
        let mut has_retried = false;
        while let Some(messages) = self.early_messages.take_retriable(&self.epochs) {
            for (sender, message) in messages {
                has_retried = true;
                if !self.penalties.is_penalized(&sender, host.get_time().monotonic) {
                    self.handle_message(sender, message, host);
                }
            }
        }
        has_retried
    }

    pub(super) fn hold_early_message(&mut self, sender: Sender, message: Message, host: &dyn Host) {
        if sender.is_validator() {
            let is_proposer = self.list_proposers(usize::MAX).contains(&sender.identity);
            self.early_messages.hold_message(
                sender,
                message,
                is_proposer,
                host.get_time().monotonic,
            );
        }
    }

    fn handle_message(&mut self, sender: Sender, message: Message, host: &mut dyn Host) {
        let now = host.get_time();
        let (head, current_epoch) = (self.chain.get_head(), self.get_state().get_epoch());
        self.progress.record_message(
            &sender,
            &message,
            (self.generations.lineage.get_number(), current_epoch, head.height),
            now.monotonic,
        );
        match message.get_epoch() {
            // A lagging peer probes, and the response sends it to the proof that it lacks.
            Some(epoch) if epoch < current_epoch => return,
            Some(epoch) if self.epochs.find_epoch(epoch).is_none() => {
                if epoch == current_epoch.next() && self.find_version_error().is_none() {
                    self.hold_early_message(sender, message, host);
                }
                return;
            }
            _ => {}
        }
        let has_certificates = message.get_epoch().is_some()
            || matches!(message, Message::Progress { .. } | Message::Committed(_));
        // Identities are free, so an unstaked peer gets certificates verified only on request.
        let is_requested = sender.is_validator()
            || self.streams.upstreams.is_upstream(&sender.peer)
            || (matches!(message, Message::Progress { .. })
                && self.limits.take_probe(&sender.peer));
        if has_certificates && (!is_requested || self.has_trust_expired(now)) {
            return;
        }
        if let Err(error) = self.dispatch_message(&sender, message, host) {
            self.penalties.penalize_peer(&sender, &error, now.monotonic);
        }
    }

    fn dispatch_message(
        &mut self,
        sender: &Sender,
        message: Message,
        host: &mut dyn Host,
    ) -> Result<(), ConsensusError> {
        let now = host.get_time().monotonic;
        let Sender { identity, source, .. } = *sender;
        match message {
            Message::Proposal { proposal, payload } => {
                self.receive_proposal(sender, proposal, payload, host)?
            }
            Message::SignedProposal { proposal, payload, signature } if sender.is_validator() => {
                self.receive_signed_proposal(sender, (proposal, payload, signature), host);
            }
            Message::Shard(shard) if sender.is_validator() => {
                self.assembler.add_shard(identity, shard, now);
                self.apply_assembler_events(host);
            }
            // The relay plan limits the responses to one for each of its recipients.
            Message::ShardRequest { block_hash, shard_index } => {
                for identity in sender.peer.get_identities() {
                    self.assembler.serve_request(identity, &block_hash, shard_index);
                }
                self.apply_assembler_events(host);
            }
            Message::Consensus(message) => self.receive_consensus_message(sender, message, host)?,
            Message::FetchBlocks { .. }
            | Message::Probe { .. }
            | Message::FloorQuery(_)
            | Message::VoteRequest { .. }
            | Message::LockQuery { .. }
            | Message::PlanQuery { .. }
            | Message::Generation { .. }
                if !self.limits.can_respond(source) => {}
            Message::FetchBlocks { hash, above } => self.serve_blocks(sender, hash, above, host),
            Message::Blocks(blocks) => {
                self.block_fetcher.record_response(&sender.peer);
                self.receive_fetched_blocks(blocks, now)?
            }
            Message::Probe { challenge } => self.respond_to_probe(sender, challenge, host),
            Message::FloorQuery(epoch) => {
                if epoch > self.get_state().get_epoch() {
                    self.send_floor_proof(sender, epoch, host);
                }
            }
            Message::VoteRequest { after } => {
                self.limits.record_response(source, 0);
                if let Some(response) =
                    build_response(&self.epochs.current.consensus, &self.safety, after)
                {
                    response.send(&[identity], host);
                }
            }
            Message::LockQuery { domain, nonce } => {
                self.respond_to_lock_query(sender, (domain, nonce), host)
            }
            Message::Lock { domain, nonce, round } => {
                self.receive_lock(sender, (domain, nonce), round)
            }
            Message::PlanQuery { plan_hash, epoch } => {
                self.respond_to_plan_query(sender, (plan_hash, epoch), host)
            }
            Message::PlanAttestation { plan_hash, epoch } => {
                self.receive_plan_attestation(sender, (plan_hash, epoch), host)
            }
            Message::Generation { number, trusted_hash } => {
                self.receive_generation_number(sender, number, trusted_hash, host)
            }
            Message::GenerationProof(proof) => self.receive_generation_proof(sender, &proof, host),
            Message::FloorProof(proof) => self.receive_floor_proof(sender, &proof, host),
            Message::Progress {
                height,
                certificates,
                next_certificates,
                vote_domains,
                generation_number,
                stalled_challenge,
                record_state,
            } => {
                let is_shared =
                    |live: &LiveEpoch| vote_domains.contains(&live.consensus.get_domains().newest);
                let is_same_epoch = certificates.get_epoch() == self.get_state().get_epoch()
                    && is_shared(&self.epochs.current);
                let is_feed_candidate = is_same_epoch
                    && sender.is_validator()
                    && is_feed_candidate(&self.epochs.current.consensus, &certificates);
                for certificates in std::iter::once(&certificates).chain(&next_certificates) {
                    if let Some(live) = self.epochs.find_epoch(certificates.get_epoch())
                        && is_shared(live)
                    {
                        live.consensus.handle_certificates(certificates, now)?;
                    }
                }
                if is_feed_candidate && self.can_use_feed(now) {
                    self.streams.feed.offer_source(identity, host);
                }
                let state = &self.epochs.current.state;
                let index = state.get_validators().find_peer(&sender.peer);
                self.generations.record_claim(identity, generation_number);
                let is_ahead = match generation_number.cmp(&self.generations.lineage.get_number()) {
                    Ordering::Equal => {
                        certificates.get_epoch() > state.get_epoch()
                            || height > self.chain.get_head().height
                    }
                    order => order.is_gt(),
                };
                let is_behind = certificates.get_epoch() < state.get_epoch()
                    || height < self.chain.get_head().height;
                if let Some(index) = index.filter(|_| is_behind)
                    && self.resumption.measure_stall(&self.epochs.current, now)
                        >= Some(FORK_CHECK_DELAY)
                {
                    host.post(SyncInput::ValidatorBehind(
                        state.get_validators()[index].keys.identity_key,
                    ));
                }
                self.resumption.record_peer_report(&sender.peer, is_ahead, now);
                if is_same_epoch && stalled_challenge == Some(self.resumption.challenge) {
                    self.resumption.record_response(&sender.peer, state, record_state, now);
                }
            }
            Message::Proposers(proposers) => {
                self.streams.upstreams.set_proposers(&sender.peer, proposers)
            }
            Message::Subscribe | Message::SubscribeAsBackup => {
                let validators = self.epochs.current.state.get_validators();
                let is_validator = |peer: &_| validators.find_identity(peer).is_some();
                let role = if matches!(message, Message::Subscribe) {
                    Role::Primary
                } else {
                    Role::Backup
                };
                self.streams.subscribers.add_subscriber((identity, role), is_validator, now, host)
            }
            Message::Unsubscribe => self.streams.subscribers.remove_subscriber(&identity),
            Message::Committed(page) => {
                let core = self.epochs.current.consensus.get_core();
                let has_new_block = || {
                    page.blocks.last().is_some_and(|Block { header, .. }| {
                        header.height > core.get_head().height
                            && core.get_block(&header.compute_hash()).is_none()
                    })
                };
                if let Some(origin) = self.streams.classify_page(sender, &page, has_new_block, now)
                {
                    self.execution.add_page(*page, origin);
                }
            }
            // A joiner's locality must be known when its first proposal is due.
            Message::Locality { anchor, vote_delay_ms } => {
                for live in self.epochs.iter_mut() {
                    if let Some(index) = live.state.get_validators().find_peer(&sender.peer) {
                        live.consensus
                            .record_vote_delay(index, Duration::from_millis(vote_delay_ms.into()));
                    }
                }
                for identity in sender.peer.get_identities() {
                    self.localities.record_anchor(*identity, anchor, now);
                }
            }
            Message::Command(command) if sender.is_validator() => {
                self.verification.request_command(
                    identity,
                    command,
                    &self.commands,
                    &self.epochs.current.state,
                    host,
                );
            }
            Message::RoundTrips { epoch, sequence, report } if self.is_proposer() => {
                let state = &self.epochs.current.state;
                let is_current =
                    (epoch, sequence) == (state.get_epoch(), state.get_placement_sequence());
                if is_current
                    && state.get_validators().find_peer(&sender.peer) == Some(report.reporter)
                    && let Err(error) = self.commands.add_report(state, report, now)
                {
                    self.penalties.penalize_peer(sender, &error, now);
                }
            }
            Message::Announcements { epoch, announcements } => {
                if let Err(error) = self.receive_announcements(sender, epoch, announcements) {
                    self.penalties.penalize_peer(sender, &error, now);
                }
            }
            Message::Shard(_)
            | Message::SignedProposal { .. }
            | Message::Stream(_)
            | Message::GatewayStream(..)
            | Message::StreamReceipt(_)
            | Message::RelayedStreams(_)
            | Message::InclusionRequest(_)
            | Message::Command(_)
            | Message::RoundTrips { .. } => {}
        }
        Ok(())
    }

    fn receive_consensus_message(
        &mut self,
        sender: &Sender,
        message: ConsensusMessage,
        host: &dyn Host,
    ) -> Result<(), ConsensusError> {
        let Some(live) = self.epochs.find_epoch(message.get_epoch()) else { return Ok(()) };
        self.network_time.record_message(sender, &message, host);
        let index = live.state.get_validators().find_peer(&sender.peer);
        if let (Some(index), ConsensusMessage::Vote(vote)) = (index, &message)
            && self.vote_audits.consume_vote(live, (index, vote), host.get_time().monotonic)
        {
            return Ok(());
        }
        live.consensus.handle_message(index, message, &self.safety, host.get_time().monotonic)
    }
}
