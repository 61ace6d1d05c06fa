//! Receiving proposals and their payloads, and blocks that this node has missed.

use std::time::Duration;

use handoff_consensus::{Acceptance, ConsensusError, Proposal};
use handoff_crypto::Signature;
use handoff_dissemination::{Event, decompress_payload};
use handoff_epoch::predict_first_leader;
use handoff_types::{
    Barrier, Block, Channel, Domain, Feature, Hash, Height, Peer, PublicKey, SharedPayload, decode,
    get_encoded_size,
};

use super::Replica;
use super::block_fetcher::FetchContext;
use super::block_server::MAX_FETCHED_BLOCKS;
use super::block_sizer::count_transfer_equivalents;
use super::proposing::MAX_RELAYED_INLINE_BYTES;
use crate::payload::ReplicaEvent;
use crate::penalties::Sender;
use crate::{Delivery, Host, Message, hash_proposal};

/// A relayed proposal has capacity for the largest manifest or inline payload, and for its routing.
const MAX_RELAYED_BYTES: usize = MAX_RELAYED_INLINE_BYTES + (24 << 10);

#[derive(Debug, thiserror::Error)]
enum RelayError {
    #[error("expected a relayed proposal of at most {MAX_RELAYED_BYTES} bytes, found {0}")]
    Size(usize),
    #[error("the relayed payload does not have the hash in its header")]
    PayloadHash,
    #[error("the relayed proposal does not have its proposer's signature")]
    Signature,
}

/// Checks everything that a relay could have changed. If a changed payload were accepted with its
/// header, the correct copy would be ignored as a duplicate.
fn verify_relayed(
    domains: &handoff_types::VoteDomains,
    proposal: &Proposal,
    payload: &Delivery,
    proposer: &PublicKey,
    signature: &Signature,
) -> Result<(), RelayError> {
    let bytes = get_encoded_size(&(proposal, payload));
    if bytes > MAX_RELAYED_BYTES {
        return Err(RelayError::Size(bytes));
    }
    if matches!(payload, Delivery::Inline(inline) if inline.get_hash() != proposal.header.payload_hash)
    {
        return Err(RelayError::PayloadHash);
    }
    let message = Domain::Proposal.encode(&hash_proposal(domains, proposal, payload));
    proposer.verify(&message, signature).map_err(|_| RelayError::Signature)
}

impl Replica {
    pub(super) fn receive_proposal(
        &mut self,
        sender: &Sender,
        proposal: Box<Proposal>,
        payload: Delivery,
        host: &mut dyn Host,
    ) -> Result<(), ConsensusError> {
        let (header, now) = (&proposal.header, host.get_time().monotonic);
        let live = self.epochs.find_epoch(header.epoch);
        let live = live.filter(|live| {
            live.state.get_validators().find_peer(&sender.peer) == Some(header.proposer)
        });
        let Some(live) = live else { return Ok(()) };
        tracing::trace!(epoch = %header.epoch, round = %header.round, "received a header");
        let acceptance = live.consensus.handle_proposal(&proposal, now)?;
        match (acceptance, payload) {
            (Acceptance::Accepted(block_hash), Delivery::Inline(payload)) => {
                self.add_payload(&block_hash, payload, now)?;
            }
            (Acceptance::Accepted(block_hash), Delivery::Compressed(bytes)) => {
                self.add_compressed_payload(&block_hash, &bytes, host)?;
            }
            (Acceptance::Accepted(block_hash), Delivery::Shards { manifest, plan }) => {
                let assignment = plan.assign_relays(&manifest, live.state.get_validators());
                let roles = assignment.ok_or(ConsensusError::Routing)?.select_roles(
                    |identity| self.keyring.has_identity(identity),
                    live.state.get_active_version().has_feature(Feature::DeferredParity),
                );
                if !self.assembler.begin_assembly(block_hash, manifest, roles, now) {
                    return Err(ConsensusError::PayloadHash);
                }
                self.apply_assembler_events(host);
            }
            (Acceptance::Early | Acceptance::Claim, payload) => {
                self.hold_early_message(
                    sender.clone(),
                    Message::Proposal { proposal, payload },
                    host,
                );
            }
            (Acceptance::Ignored, _) => {}
        }
        Ok(())
    }

    /// Handles the proposal as if its proposer had sent it, and relays it if that is this node's role.
    pub(super) fn receive_signed_proposal(
        &mut self,
        sender: &Sender,
        (proposal, payload, signature): (Box<Proposal>, Delivery, Signature),
        host: &mut dyn Host,
    ) {
        let (header, now) = (&proposal.header, host.get_time().monotonic);
        let Some(live) = self.epochs.find_epoch(header.epoch) else { return };
        let Some(member) =
            live.state.get_validators().get_members().get(usize::from(header.proposer))
        else {
            return;
        };
        let proposer = Sender::new(Peer::new([member.keys.identity_key]), &live.state);
        let is_direct = sender.peer.get_identities().contains(&proposer.identity);
        let acceptance = live.consensus.screen_header(header);
        let sender_index = live.state.get_validators().find_peer(&sender.peer);
        sender_index
            .into_iter()
            .for_each(|index| live.proposal_fanout.record_copy(index, header.round));
        if self.penalties.is_penalized(&proposer, now)
            || proposal.justification.is_some()
            || (acceptance == Acceptance::Ignored && !is_direct)
        {
            return;
        }
        if acceptance == Acceptance::Early {
            // The certificates may be what shows this node who leads.
            for certificate in proposal.certificates.iter().take(2).filter(|_| is_direct) {
                if let Err(error) = live.consensus.handle_certificate(certificate, now) {
                    return self.penalties.penalize_peer(sender, &error, now);
                }
            }
            let message = Message::SignedProposal { proposal, payload, signature };
            return self.hold_early_message(sender.clone(), message, host);
        }
        // No honest relay passes on an invalid routing, so the sender is at fault.
        if let Err(error) = live.consensus.check_routing(&proposal.routing) {
            return self.penalties.penalize_peer(sender, &error, now);
        }
        // The block tree accepts a header once, and has limited capacity, which bounds the relaying.
        let is_new = matches!(acceptance, Acceptance::Accepted(_));
        let shares = is_new.then(|| live.find_gateway_shares(&proposal)).flatten();
        let recipients = if is_new {
            live.list_relay_recipients(&proposal, &payload, shares.as_ref())
        } else {
            Vec::new()
        };
        let own_index = live.consensus.get_own_index().filter(|_| is_new);
        let is_standby = own_index.is_some_and(|index| proposal.routing.standbys.contains(&index));
        // The connection authenticates a direct proposal, but a relay is responsible for what it passes on.
        if (!is_direct || is_standby || !recipients.is_empty())
            && let Err(error) = verify_relayed(
                live.consensus.get_domains(),
                &proposal,
                &payload,
                &proposer.identity,
                &signature,
            )
        {
            sender_index.into_iter().for_each(|index| live.consensus.distrust_validator(index));
            return self.penalties.penalize_peer(sender, &error, now);
        }
        if acceptance == Acceptance::Claim {
            if let Err(error) = live.consensus.handle_proposal(&proposal, now) {
                return self.penalties.penalize_peer(&proposer, &error, now);
            }
            let message = Message::SignedProposal { proposal, payload, signature };
            return self.hold_early_message(proposer, message, host);
        }
        let relayed = (is_standby || !recipients.is_empty()).then(|| Message::SignedProposal {
            proposal: proposal.clone(),
            payload: payload.clone(),
            signature,
        });
        relayed.iter().for_each(|message| message.send(&recipients, host));
        if let Some((shares, message)) = shares.zip(relayed.clone()) {
            let (message, delay) =
                ((header.proposer, message), live.consensus.get_confirmation_delay());
            live.proposal_fanout.defer_message(&message, shares, delay, now);
        }
        if is_new {
            live.inherited_proposal = relayed.filter(|_| is_standby);
        }
        if let Err(error) = self.receive_proposal(&proposer, proposal, payload, host) {
            self.penalties.penalize_peer(&proposer, &error, now);
        }
    }

    pub(super) fn apply_assembler_events(&mut self, host: &mut dyn Host) {
        while let Some(event) = self.assembler.pop_event() {
            match event {
                Event::Relay { recipients, shard } => Message::Shard(shard).send(&recipients, host),
                Event::Request { relay, block_hash, shard_index } => {
                    tracing::trace!(%block_hash, shard_index, "requesting a parity shard");
                    Message::ShardRequest { block_hash, shard_index }.send(&[relay], host)
                }
                Event::PayloadAvailable { block_hash, bytes } => {
                    // Only the leader can have made the shards inconsistent, and it will time out.
                    if self.add_compressed_payload(&block_hash, &bytes, host).is_err() {
                        tracing::debug!(%block_hash, "the shards do not match their header");
                    }
                }
            }
        }
    }

    fn add_compressed_payload(
        &mut self,
        block_hash: &Hash,
        compressed: &[u8],
        host: &dyn Host,
    ) -> Result<(), ConsensusError> {
        let payload: SharedPayload =
            match decompress_payload(compressed).map(|bytes| decode(&bytes)) {
                Ok(Ok(payload)) => payload,
                Ok(Err(error)) if error.is_unknown_tag() => {
                    host.record_unknown_message(Channel::Consensus);
                    return Ok(());
                }
                _ => return Err(ConsensusError::PayloadHash),
            };
        payload.attach_compressed(compressed);
        self.add_payload(block_hash, payload, host.get_time().monotonic)
    }

    fn add_payload(
        &mut self,
        block_hash: &Hash,
        payload: SharedPayload,
        now: Duration,
    ) -> Result<(), ConsensusError> {
        let mut results =
            self.epochs.iter_mut().map(|live| live.consensus.add_payload(block_hash, &payload));
        let block = results.find_map(Result::transpose).transpose()?;
        drop(results);
        block.into_iter().for_each(|block| self.record_proposed_block(&block, now));
        Ok(())
    }

    pub(super) fn record_proposed_block(&mut self, block: &Block, now: Duration) {
        tracing::trace!(epoch = %block.header.epoch, round = %block.header.round, "has the payload");
        self.payloads.events.push(ReplicaEvent::Proposed(Box::new(block.clone())));
        self.block_sizer.record_block(count_transfer_equivalents(&block.payload), now);
        self.freeze.record_block(&block.header, self.chain.get_freeze_time_ms());
        if let Some(switch) = block.payload.get_switch() {
            self.payloads.predicted_leader =
                predict_first_leader(self.get_state(), &block.header, switch);
        }
    }

    pub(super) fn receive_fetched_blocks(
        &mut self,
        blocks: Vec<Block>,
        now: Duration,
    ) -> Result<(), ConsensusError> {
        for block in blocks.iter().take(MAX_FETCHED_BLOCKS) {
            let Some(live) = self.epochs.find_epoch(block.header.epoch) else { break };
            if live.consensus.add_missing_block(block, now)? {
                let hash = block.header.compute_hash();
                self.block_fetcher.record_stored_block(hash);
                self.assembler.finish_assembly(&hash);
                self.record_proposed_block(block, now);
            }
        }
        Ok(())
    }

    /// Returns when to try again.
    pub(super) fn fetch_missing_blocks(&mut self, host: &mut dyn Host) -> Option<Duration> {
        let parity_deadline = self.assembler.request_overdue_parity(host.get_time().monotonic);
        self.apply_assembler_events(host);
        let context = FetchContext {
            epochs: &self.epochs,
            assembler: &self.assembler,
            near_validators: self.localities.get_near_validators(),
            last_commit_at: self.progress.last_live_commit_at,
            may_link_be_full: self.streams.may_link_be_full(),
        };
        let deadline =
            self.block_fetcher.request_missing_blocks(context, &mut self.randomness, host);
        deadline.into_iter().chain(parity_deadline).min()
    }

    /// A peer that gets no blocks learns this node's height, and turns to its synchronizer.
    pub(super) fn serve_blocks(
        &mut self,
        sender: &Sender,
        hash: Hash,
        above: Option<Height>,
        host: &mut dyn Host,
    ) {
        let head_height = self.chain.get_head().height;
        let blocks = self.block_server.list_blocks((hash, above), &self.epochs, head_height);
        if blocks.is_empty() {
            return self.respond_to_probe(sender, Barrier::default(), host);
        }
        self.limits.record_response(sender.source, get_encoded_size(&blocks));
        Message::Blocks(blocks).send(&[sender.identity], host);
    }
}
