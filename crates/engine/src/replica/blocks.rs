//! Receiving proposals and their payloads, and fetching and serving the blocks that nodes missed.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use handoff_consensus::{Acceptance, ConsensusError, Proposal};
use handoff_crypto::Signature;
use handoff_dissemination::{Event, decompress_payload};
use handoff_epoch::predict_first_leader;
use handoff_types::limits::MAX_PAYLOAD_BYTES;
use handoff_types::{
    Barrier, Block, Domain, Hash, Height, Payload, Peer, PublicKey, compute_transfer_time, decode,
    get_encoded_size,
};

use super::Replica;
use super::progress::sample_peer;
use super::proposing::MAX_RELAYED_INLINE_BYTES;
use crate::payload::ReplicaEvent;
use crate::penalties::Sender;
use crate::{Delivery, Host, Message, hash_proposal};

/// Committed blocks stay in memory, up to both limits, for peers that just missed them.
const MAX_RECENT_BLOCKS: usize = 64;
const MAX_RECENT_BYTES: usize = 8 << 20;
/// The most blocks in an answer.
const MAX_FETCHED_BLOCKS: usize = 64;
/// A proposal that its successor has overtaken is fetched after this long.
const OVERTAKEN_PROPOSAL_DELAY: Duration = Duration::from_millis(15);
/// If every node asked the leader, its link would fill and make the next blocks overdue too. So a
/// repeated request goes to it with a probability that gives it about this many, times the attempts.
const LEADER_REQUEST_COUNT: usize = 8;
/// It gets fewer requests for large blocks, whose answers would exceed this.
const LEADER_REQUEST_BYTES: usize = 1 << 20;
/// A node whose head is further behind the highest commit has one request for ancestors at a time.
const MAX_LAG_ROUNDS: u64 = 16;
/// The first wait for that request's answer, beyond a round trip. It doubles up to 2 s.
const MIN_ANCESTOR_TIMEOUT: Duration = Duration::from_millis(250);
const MAX_ANCESTOR_TIMEOUT_DOUBLINGS: u32 = 3;
/// A relayed proposal has room for the largest manifest or inline payload, and for its routing.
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
    if matches!(payload, Delivery::Inline(it) if it.compute_hash() != proposal.header.payload_hash)
    {
        return Err(RelayError::PayloadHash);
    }
    let message = Domain::Proposal.encode(&hash_proposal(domains, proposal, payload));
    proposer.verify(&message, signature).map_err(|_| RelayError::Signature)
}

#[derive(Default)]
pub(super) struct RecentBlocks {
    /// Oldest first, each with its hash and its size.
    blocks: VecDeque<(Hash, usize, Block)>,
    bytes: usize,
}

impl RecentBlocks {
    pub fn add_block(&mut self, block: Block) {
        let bytes = get_encoded_size(&block);
        self.blocks.push_back((block.header.compute_hash(), bytes, block));
        self.bytes += bytes;
        while self.blocks.len() > MAX_RECENT_BLOCKS || self.bytes > MAX_RECENT_BYTES {
            self.bytes -= self.blocks.pop_front().map_or(0, |(_, bytes, _)| bytes);
        }
    }

    fn find_block(&self, hash: &Hash) -> Option<Block> {
        self.blocks.iter().rev().find(|(other, ..)| other == hash).map(|(.., block)| block.clone())
    }
}

/// The request for ancestors of a lagging node. Each new certificate names another missing block, so
/// without this limit, overlapping answers could fill the node's link and keep it behind.
#[derive(Default)]
pub(super) struct AncestorFetch {
    hash: Hash,
    deadline: Duration,
    /// The number of consecutive requests without an answer, including the outstanding one.
    unanswered_count: u32,
}

impl AncestorFetch {
    /// An idle peer would answer at `expected_at`.
    fn record_request(&mut self, hash: Hash, expected_at: Duration) {
        let factor = 1 << self.unanswered_count.min(MAX_ANCESTOR_TIMEOUT_DOUBLINGS);
        let deadline = expected_at + MIN_ANCESTOR_TIMEOUT * factor;
        *self = Self { hash, deadline, unanswered_count: self.unanswered_count.saturating_add(1) };
    }

    /// An answer whose blocks are discarded does not count, since the next would be as useless.
    fn record_stored_block(&mut self, hash: Hash) {
        if hash == self.hash {
            *self = Self::default();
        }
    }
}

impl Replica {
    /// Whether the chain has committed much more than this node. Rounds of different terms do not
    /// show that, but the time since the last commit does.
    fn is_lagging(&self, now: Duration) -> bool {
        let core = &self.epochs.current.consensus.core;
        let Some(commit) = &core.get_certificates().commit else { return false };
        let (head_round, commit_round) = (core.get_head().round, commit.get_round());
        let is_distant = commit_round.next().get_term() == head_round.next().get_term()
            && commit_round.0 > head_round.0.saturating_add(MAX_LAG_ROUNDS);
        let is_stalled =
            self.progress.last_live_commit_at.is_none_or(|at| now >= at + self.get_base_timeout());
        is_distant || (commit_round > head_round && is_stalled)
    }

    pub(super) fn receive_proposal(
        &mut self,
        sender: &Sender,
        proposal: Box<Proposal>,
        payload: Delivery,
        host: &mut dyn Host,
    ) -> Result<(), ConsensusError> {
        let (header, now) = (&proposal.header, host.get_time().monotonic);
        let live = self.epochs.find_epoch(header.epoch);
        let live = live.filter(|it| {
            it.state.get_validators().find_peer(&sender.peer) == Some(header.proposer)
        });
        let Some(live) = live else { return Ok(()) };
        tracing::trace!(epoch = %header.epoch, round = %header.round, "received a header");
        let acceptance = live.consensus.handle_proposal(&proposal, now)?;
        match (acceptance, payload) {
            (Acceptance::Accepted(block_hash), Delivery::Inline(payload)) => {
                self.add_payload(&block_hash, payload, now)?;
            }
            (Acceptance::Accepted(block_hash), Delivery::Shards { manifest, plan }) => {
                let assignment = plan.assign_relays(&manifest, live.state.get_validators());
                let mut duties = assignment.ok_or(ConsensusError::Routing)?.duties;
                duties.retain(|relay, _| self.keyring.has_identity(relay));
                let duties = duties.into_values().flatten().collect();
                if !self.assembler.begin_assembly(block_hash, manifest, duties, now) {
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
        // The block tree accepts a header once, and has limited room, which bounds the relaying.
        let is_new = matches!(acceptance, Acceptance::Accepted(_));
        let shares = is_new.then(|| live.find_gateway_shares(&proposal)).flatten();
        let recipients = if is_new {
            live.list_relay_recipients(&proposal, &payload, shares.as_ref())
        } else {
            Vec::new()
        };
        let own_index = live.consensus.get_own_index().filter(|_| is_new);
        let is_standby = own_index.is_some_and(|index| proposal.routing.standbys.contains(&index));
        // The connection authenticates a direct proposal, but a relay answers for what it passes on.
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
                Event::PayloadAvailable { block_hash, bytes } => {
                    let now = host.get_time().monotonic;
                    // Only the leader can have made the shards inconsistent, and it will time out.
                    let payload = decompress_payload(&bytes).ok().and_then(|it| decode(&it).ok());
                    if payload.is_none_or(|it| self.add_payload(&block_hash, it, now).is_err()) {
                        tracing::debug!(%block_hash, "the shards do not match their header");
                    }
                }
            }
        }
    }

    fn add_payload(
        &mut self,
        block_hash: &Hash,
        payload: Arc<Payload>,
        now: Duration,
    ) -> Result<(), ConsensusError> {
        let mut results =
            self.epochs.iter_mut().map(|it| it.consensus.core.add_payload(block_hash, &payload));
        let block = results.find_map(Result::transpose).transpose()?;
        drop(results);
        block.into_iter().for_each(|block| self.record_proposed_block(&block, now));
        Ok(())
    }

    pub(super) fn record_proposed_block(&mut self, block: &Block, now: Duration) {
        tracing::trace!(epoch = %block.header.epoch, round = %block.header.round, "has the payload");
        self.payloads.events.push(ReplicaEvent::Proposed(Box::new(block.clone())));
        self.block_sizer.record_block(block.payload.transactions.len(), now);
        if let Some(switch) = block.payload.get_switch() {
            self.predicted_leader = predict_first_leader(self.get_state(), &block.header, switch);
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
                self.ancestor_fetch.record_stored_block(hash);
                self.assembler.finish_assembly(&hash);
                self.record_proposed_block(block, now);
            }
        }
        Ok(())
    }

    /// Asks a near validator first, then any peer, and more and more often the leader as well.
    /// Returns when to try again.
    pub(super) fn fetch_missing_blocks(&mut self, host: &mut dyn Host) -> Option<Duration> {
        let now = host.get_time().monotonic;
        if let Some(deadline) = self.observers.find_fetch_deadline(now) {
            return Some(deadline);
        }
        let list_missing = self.epochs.iter().flat_map(|live| {
            live.consensus.list_missing_blocks().into_iter().map(move |it| (live, it))
        });
        let is_lagging = self.is_lagging(now);
        if !is_lagging && now >= self.ancestor_fetch.deadline {
            self.ancestor_fetch = AncestorFetch::default();
        }
        let mut can_request_ancestors = now >= self.ancestor_fetch.deadline;
        let missing: Vec<_> = list_missing
            .filter(|(_, block)| {
                !is_lagging || block.has_header || std::mem::take(&mut can_request_ancestors)
            })
            .collect();
        let block_bytes = self.epochs.current.consensus.get_block_bytes();
        let leader_request_count =
            LEADER_REQUEST_COUNT.min(1 + LEADER_REQUEST_BYTES / block_bytes.max(1));
        let request_block = |hash, attempt_count: u32| {
            let (live, block) =
                missing.iter().find(|(_, it)| it.hash == hash).expect("the hash is from the list");
            let is_limited = is_lagging && !block.has_header;
            let attempt_count =
                if is_limited { self.ancestor_fetch.unanswered_count } else { attempt_count };
            let (validators, randomness) = (live.state.get_validators(), &mut self.randomness);
            let near_peers =
                self.localities.get_near_validators().iter().filter(|it| host.is_connected(it));
            let near_peers: Vec<_> = near_peers.copied().collect();
            let peer = match attempt_count == 0 && !near_peers.is_empty() {
                true => Some(near_peers[randomness.sample_index(near_peers.len())]),
                false => sample_peer(validators, randomness, host),
            };
            let request_count = leader_request_count * attempt_count.min(1 << 10) as usize;
            let asks_leader =
                randomness.sample_index(validators.get_members().len()) < request_count;
            let leader =
                live.consensus.get_leader().filter(|_| asks_leader).map(|it| live.get_identity(it));
            let recipients: Vec<_> =
                peer.into_iter().chain(leader.filter(|it| Some(*it) != peer)).collect();
            peer.inspect(|peer| self.observers.record_fetch(*peer, now));
            tracing::debug!(%hash, attempt_count, "fetching a block");
            let above = (!block.has_header).then_some(live.consensus.core.get_head().height);
            Message::FetchBlocks { hash, above }.send(&recipients, host);
            let round_trip = peer.and_then(|peer| host.get_round_trip(&peer)).unwrap_or_default();
            if is_limited {
                self.ancestor_fetch.record_request(hash, now + round_trip);
            }
            round_trip
        };
        // A relay may be in another locality, but a quorum already has a certified block.
        let hashes =
            missing.iter().map(|(live, block)| match (block.is_certified, block.has_header) {
                (true, _) => (block.hash, Duration::ZERO),
                (false, true) => (block.hash, live.consensus.get_quorum_round_trip()),
                (false, false) => {
                    (block.hash, OVERTAKEN_PROPOSAL_DELAY + compute_transfer_time(block_bytes))
                }
            });
        let consensus = &self.epochs.current.consensus;
        let load = (block_bytes, consensus.get_quorum_round_trip(), consensus.get_load_allowance());
        self.fetcher.request_overdue_blocks(hashes, &self.assembler, load, now, request_block)
    }

    /// A peer that asks for an older block learns this node's height, and turns to its synchronizer.
    /// So does a peer whose head one answer cannot reach, since it would discard the blocks.
    pub(super) fn serve_blocks(
        &mut self,
        sender: &Sender,
        hash: Hash,
        above: Option<Height>,
        host: &mut dyn Host,
    ) {
        let lag = above.map_or(0, |above| self.chain.get_head().height.0.saturating_sub(above.0));
        if lag > MAX_FETCHED_BLOCKS as u64 {
            return self.answer_probe(sender, Barrier::default(), host);
        }
        let find_block = |hash: &Hash| {
            let uncommitted =
                self.epochs.iter().find_map(|live| live.consensus.core.get_block(hash));
            uncommitted.or_else(|| self.recent_blocks.find_block(hash))
        };
        let find_parent = |Block { header, .. }: &Block| {
            above
                .filter(|above| header.height > above.next())
                .and_then(|_| find_block(&header.get_parent_hash()))
        };
        let (mut blocks, mut bytes) = (Vec::new(), 0);
        for block in std::iter::successors(find_block(&hash), find_parent).take(MAX_FETCHED_BLOCKS)
        {
            bytes += get_encoded_size(&block);
            if bytes > MAX_PAYLOAD_BYTES && !blocks.is_empty() {
                break;
            }
            blocks.push(block);
        }
        if blocks.is_empty() {
            return self.answer_probe(sender, Barrier::default(), host);
        }
        self.limits.record_answer(sender.source, bytes);
        Message::Blocks(blocks).send(&[sender.identity], host);
    }
}
