//! Sending proposals and assembling them again.
//!
//! The header always goes directly from the leader to everyone, which authenticates it and spreads
//! its certificate at once. A small payload goes with it. Of a larger one, the header names the
//! [`super::batches`], which go through relays. A node that lacks one of them fetches the block.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use handoff_consensus::{ConsensusError, Proposal, Term};
use handoff_types::limits::{MAX_PAYLOAD_BYTES, MAX_VALIDATORS};
use handoff_types::*;

use super::Replica;
use super::batch_cache::{BatchCache, MAX_BATCHES_PER_PAYLOAD};
use super::shards::{DIRECT_BUDGET_BYTES, MAX_UNCODED_BYTES};
use crate::{Delivery, Host, Message};

const MAX_ASSEMBLIES: usize = 6;
/// Replaces [`DIRECT_BUDGET_BYTES`] for the remainder of a pipelined payload: 4 ms at 1 Gbit/s.
const REMAINDER_BUDGET_BYTES: usize = 512 << 10;
/// Each repeated fetch is this many times as likely to go to the proposer.
const FETCH_ESCALATION: usize = 4;
/// Peers within this round trip of one node form a locality.
const LOCALITY_ROUND_TRIP: Duration = Duration::from_millis(15);
const LOCALITY_INTERVAL: Duration = Duration::from_secs(10);
const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(1);

/// An uncommitted proposal whose payload comes in batches.
struct Assembly {
    proposal: Proposal,
    /// Empty once the payload is assembled or fetched, or the batches do not match the header.
    batch_ids: Vec<Hash>,
    remainder: Payload,
    /// The transactions of the assembled payload that this node had not verified by then.
    unverified_ranges: Option<Vec<Range<usize>>>,
    /// When the header or a shard last arrived, or a fetch was sent. `None` with the payload.
    waiting_since: Option<Duration>,
    fetch_count: u32,
}

#[derive(Default)]
pub(super) struct Dissemination {
    /// Ordered by round and proposer.
    assemblies: VecDeque<Assembly>,
    pub batches: BatchCache,
    pub quorum_round_trip: Duration,
    localities: BTreeMap<PublicKey, PublicKey>,
    /// The locality that this node last announced, and when to repeat it.
    announced: Option<(PublicKey, Duration)>,
    next_measurement_at: Duration,
}

impl Dissemination {
    pub fn record_locality(&mut self, peer: &Peer, anchor: PublicKey) {
        if self.localities.len() < 4 * MAX_VALIDATORS {
            self.localities
                .extend(peer.get_identities().iter().map(|identity| (*identity, anchor)));
        }
    }

    pub fn enter_epoch(&mut self, host: &dyn Host) {
        self.assemblies.clear();
        self.localities.retain(|peer, _| host.is_connected(peer));
    }

    /// Whether the block's header has arrived and its payload is expected or being fetched.
    pub fn is_awaiting_payload(&self, hash: &Hash) -> bool {
        let mut waiting = self.assemblies.iter().filter(|other| other.waiting_since.is_some());
        waiting.any(|assembly| assembly.proposal.header.compute_hash() == *hash)
    }

    /// Keeps one assembly for each round and proposer, and evicts the lowest round. A round has at
    /// most four candidates, so nothing displaces an assembly of the current round.
    fn add_assembly(
        &mut self,
        proposal: Proposal,
        batch_ids: Vec<Hash>,
        remainder: Payload,
        now: Duration,
    ) {
        let get_key = |proposal: &Proposal| (proposal.header.round, proposal.header.proposer);
        let assemblies = &mut self.assemblies;
        let key = get_key(&proposal);
        if let Err(index) = assemblies.binary_search_by_key(&key, |it| get_key(&it.proposal)) {
            let assembly = Assembly {
                proposal,
                batch_ids,
                remainder,
                unverified_ranges: None,
                waiting_since: Some(now),
                fetch_count: 0,
            };
            assemblies.insert(index, assembly);
        }
        if assemblies.len() > MAX_ASSEMBLIES {
            assemblies.pop_front();
        }
    }

    pub fn iter_headers(&self) -> impl Iterator<Item = &Header> {
        self.assemblies.iter().map(|assembly| &assembly.proposal.header)
    }

    /// The proposers whose incomplete payloads include the batch.
    pub fn iter_naming_proposers(&self, id: &Hash) -> impl Iterator<Item = ValidatorIndex> {
        let naming = self.assemblies.iter().filter(|assembly| assembly.batch_ids.contains(id));
        naming.map(|assembly| assembly.proposal.header.proposer)
    }

    /// Postpones the fetch of the payloads that include the batch.
    pub fn record_shard(&mut self, id: &Hash, now: Duration) {
        let naming = self.assemblies.iter_mut().filter(|assembly| assembly.batch_ids.contains(id));
        naming.for_each(|assembly| assembly.waiting_since = Some(now));
    }

    /// Returns the indices of the transactions that still need verification, if the payload with
    /// `payload_hash` was assembled from batches.
    pub fn find_unverified_ranges(&self, payload_hash: &Hash) -> Option<&[Range<usize>]> {
        let mut matching = self.assemblies.iter();
        let assembly = matching.find(|other| other.proposal.header.payload_hash == *payload_hash);
        assembly?.unverified_ranges.as_deref()
    }

    /// Returns the blocks whose batches have all arrived and match their header, each once.
    fn assemble_blocks(&mut self) -> Vec<(Proposal, Arc<Payload>)> {
        let assemble_block = |assembly: &mut Assembly| {
            let Assembly { proposal, batch_ids, remainder, .. } = assembly;
            if batch_ids.is_empty() || !self.batches.has_all(batch_ids) {
                return None;
            }
            let (batch_ids, remainder) = (std::mem::take(batch_ids), std::mem::take(remainder));
            let (payload, unverified_ranges) = self.batches.concatenate(&batch_ids, remainder)?;
            if payload.compute_hash() != proposal.header.payload_hash {
                return None;
            }
            (assembly.unverified_ranges, assembly.waiting_since) = (Some(unverified_ranges), None);
            Some((proposal.clone(), Arc::new(payload)))
        };
        self.assemblies.iter_mut().filter_map(assemble_block).collect()
    }
}

impl Replica {
    /// Who gets proposals from the leader: the current set by descending stake, then the next set,
    /// and in the first term the previous set, whose leavers still hold clients' transactions.
    pub(super) fn list_audience(&self, host: &dyn Host) -> Vec<PublicKey> {
        let mut members: Vec<_> = self.view.get_validators().get_members().iter().collect();
        members.sort_by_key(|member| Reverse(member.stake));
        let previous = (self.consensus.get_term() == Term(0)).then_some(&self.view.session.dealers);
        let others = self.view.get_next_validators().into_iter().chain(previous);
        members.extend(others.flat_map(|set| set.get_members()));
        let mut seen = BTreeSet::new();
        let identities = members.into_iter().map(|member| member.keys.identity_key);
        identities
            .filter(|identity| seen.insert(*identity) && host.is_connected(identity))
            .collect()
    }

    /// `ids` are the batches sent ahead, and `remainder` is the rest of `payload`.
    pub(super) fn broadcast_proposal(
        &self,
        proposal: &Proposal,
        payload: &Arc<Payload>,
        (mut ids, remainder): (Vec<Hash>, Payload),
        host: &mut dyn Host,
    ) {
        let audience = self.list_audience(host);
        let create_header =
            |payload| Message::Proposal { proposal: Box::new(proposal.clone()), payload };
        let remainder_bytes = get_encoded_size(&remainder);
        let demand_bytes = remainder_bytes * audience.len();
        let origin = self.get_identity(proposal.header.proposer);
        // Consensus keeps a key that was removed from the key file, but no batch can be signed.
        if (ids.is_empty() && demand_bytes <= DIRECT_BUDGET_BYTES)
            || !self.keyring.has_identity(&origin)
        {
            return create_header(Delivery::Inline(payload.clone())).send(&audience, host);
        }
        let localities = self.group_by_locality(audience, host);
        if demand_bytes <= REMAINDER_BUDGET_BYTES {
            let header = create_header(Delivery::Batches { ids, remainder });
            return header.send(&localities.concat(), host);
        }
        // A small block is cheap to fetch, so it does without parity and its messages.
        let has_parity = !ids.is_empty() || remainder_bytes > MAX_UNCODED_BYTES;
        let mut batch = self.create_batch(origin, &remainder, has_parity, &localities);
        ids.push(batch.id);
        let header = create_header(Delivery::Batches { ids, remainder: Payload::default() });
        // The first locality completes the quorum, so its shards overtake the others' headers.
        for recipients in [localities[0].clone(), localities[1..].concat()] {
            header.send(&recipients, host);
            batch.send_shards_while(|relay| recipients.contains(relay), host);
        }
        batch.send_shards_while(|_| true, host);
    }

    /// The farthest locality that the quorum needs comes first, and those beyond it come last.
    /// Within one, recent voters come first, and otherwise the audience keeps its order.
    pub(super) fn group_by_locality(
        &self,
        mut audience: Vec<PublicKey>,
        host: &dyn Host,
    ) -> Vec<Vec<PublicKey>> {
        let validators = self.view.get_validators();
        audience.sort_by_cached_key(|peer| {
            let index = validators.find_identity(peer);
            !index.is_some_and(|index| self.consensus.has_voted_lately(index))
        });
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for peer in audience {
            groups.entry(self.dissemination.localities.get(&peer)).or_default().push(peer);
        }
        let max_round_trip = self.dissemination.quorum_round_trip + LOCALITY_ROUND_TRIP;
        let mut groups: Vec<_> = groups.into_values().collect();
        groups.sort_by_cached_key(|group| {
            Reverse(host.get_round_trip(&group[0]).filter(|time| *time <= max_round_trip))
        });
        groups
    }

    pub(super) fn receive_proposal(
        &mut self,
        peer: &Peer,
        proposal: Proposal,
        payload: Delivery,
        host: &mut dyn Host,
    ) -> Result<(), ConsensusError> {
        let now = host.get_time().monotonic;
        let sender = self.view.get_validators().find_peer(peer);
        let is_from_proposer = sender == Some(proposal.header.proposer);
        if !is_from_proposer && !self.observers.is_upstream(peer) {
            return Ok(());
        }
        let Header { epoch, round, payload_hash, .. } = proposal.header;
        tracing::trace!(%epoch, %round, "received a header");
        if matches!(&payload, Delivery::Inline(payload) if payload.compute_hash() != payload_hash) {
            return Err(ConsensusError::PayloadHash);
        }
        self.consensus.handle_proposal(sender, &proposal, now)?;
        match payload {
            Delivery::Inline(payload) => self.add_block(proposal, payload, now),
            Delivery::Batches { ids, .. }
                if !(1..=MAX_BATCHES_PER_PAYLOAD).contains(&ids.len()) =>
            {
                return Err(ConsensusError::PayloadHash);
            }
            Delivery::Batches { ids, remainder } if round > self.ledger.get_head().round => {
                self.dissemination.add_assembly(proposal, ids, remainder, now);
                self.add_assembled_blocks(now);
            }
            Delivery::Batches { .. } => {}
        }
        Ok(())
    }

    pub(super) fn add_assembled_blocks(&mut self, now: Duration) {
        for (proposal, payload) in self.dissemination.assemble_blocks() {
            let Header { epoch, round, .. } = proposal.header;
            tracing::trace!(%epoch, %round, "assembled a payload");
            self.add_block(proposal, payload, now);
        }
    }

    pub(super) fn receive_fetched_block(
        &mut self,
        block: Block,
        host: &mut dyn Host,
    ) -> Result<(), ConsensusError> {
        let assemblies = self.dissemination.assemblies.iter_mut();
        let mut waiting = assemblies.filter(|assembly| assembly.waiting_since.is_some());
        if let Some(assembly) = waiting.find(|other| other.proposal.header == block.header) {
            if block.payload.compute_hash() != block.header.payload_hash {
                return Err(ConsensusError::PayloadHash);
            }
            assembly.waiting_since = None;
            assembly.batch_ids.clear();
            let proposal = assembly.proposal.clone();
            self.add_block(proposal, block.payload.clone(), host.get_time().monotonic);
        }
        self.consensus.add_missing_block(block)
    }

    /// Fetches the payloads whose shards have stopped arriving, and returns when to check again.
    ///
    /// If every node asked the proposer, the answers would fill its link and make the next shards
    /// overdue too. So it gets as many first requests as it can answer within its budget, on
    /// average, and random peers get the others.
    pub(super) fn request_overdue_payloads(
        &mut self,
        now: Duration,
        host: &mut dyn Host,
    ) -> Option<Duration> {
        let timeout = self.consensus.get_base_timeout() / 3;
        let head_round = self.ledger.get_head().round;
        let mut assemblies = std::mem::take(&mut self.dissemination.assemblies);
        assemblies.retain(|assembly| assembly.proposal.header.round > head_round);
        for Assembly { proposal, batch_ids, waiting_since, fetch_count, .. } in &mut assemblies {
            if waiting_since.is_none_or(|since| now < since + timeout) {
                continue;
            }
            let header = &proposal.header;
            tracing::debug!(epoch = %header.epoch, round = %header.round, "a payload is overdue");
            let member_count = self.view.get_validators().get_members().len();
            let payload_bytes = self.dissemination.batches.estimate_bytes(batch_ids);
            let demand_bytes =
                payload_bytes.clamp(MAX_UNCODED_BYTES, MAX_PAYLOAD_BYTES) * member_count;
            let budget_bytes =
                DIRECT_BUDGET_BYTES.saturating_mul(FETCH_ESCALATION.saturating_pow(*fetch_count));
            let is_within_budget = self.randomness.sample_index(demand_bytes) < budget_bytes;
            let source = is_within_budget.then(|| self.get_identity(header.proposer));
            // The proposer may have failed, so a repeated fetch always goes to another peer too.
            let has_other_source = source.is_none() || *fetch_count > 0;
            let other_source = has_other_source.then(|| self.sample_peer(host)).flatten();
            let sources: Vec<_> = source.into_iter().chain(other_source).collect();
            Message::FetchBlock(header.compute_hash()).send(&sources, host);
            (*waiting_since, *fetch_count) = (Some(now), fetch_count.saturating_add(1));
        }
        let earliest = assemblies.iter().filter_map(|assembly| assembly.waiting_since).min();
        self.dissemination.assemblies = assemblies;
        earliest.map(|since| since + timeout)
    }

    fn add_block(&mut self, proposal: Proposal, payload: Arc<Payload>, now: Duration) {
        if self.consensus.add_proposed_block(proposal.header.clone(), payload.clone()) {
            self.record_proposed_block(proposal, payload, now);
        }
    }

    pub(super) fn record_proposed_block(
        &mut self,
        proposal: Proposal,
        payload: Arc<Payload>,
        now: Duration,
    ) {
        self.leading.last_proposal_at = now;
        self.forwarding.record_block_size(payload.transactions.len());
        self.observers.queue_proposal(proposal, payload);
    }

    /// Derives the round timeout's network term and this node's locality from the round trips.
    pub(super) fn measure_network(&mut self, now: Duration, host: &mut dyn Host) {
        if now < self.dissemination.next_measurement_at {
            return;
        }
        self.dissemination.next_measurement_at = now + MEASUREMENT_INTERVAL;
        let validators = self.view.get_validators();
        let mut round_trips: Vec<_> = (validators.get_members().iter())
            .filter_map(|member| match self.keyring.has_identity(&member.keys.identity_key) {
                true => Some((Duration::ZERO, member)),
                false => Some((host.get_round_trip(&member.keys.identity_key)?, member)),
            })
            .collect();
        round_trips.sort_by_key(|(round_trip, _)| *round_trip);
        let mut missing_stake = validators.get_required_stake(Threshold::TwoThirds);
        let last_of_quorum = round_trips.iter().find(|(_, member)| {
            missing_stake = missing_stake.saturating_sub(member.stake.0.into());
            missing_stake == 0
        });
        if let Some((round_trip, _)) = last_of_quorum {
            self.consensus.set_network_round_trip(*round_trip);
            self.dissemination.quorum_round_trip = *round_trip;
        }

        let near_count = round_trips.partition_point(|(time, _)| *time <= LOCALITY_ROUND_TRIP);
        let near_peers =
            round_trips[..near_count].iter().map(|(_, member)| member.keys.identity_key);
        let announced = &mut self.dissemination.announced;
        if let Some(anchor) = near_peers.min()
            && (near_count < round_trips.len() || announced.is_some())
            && announced.is_none_or(|(last, repeat_at)| last != anchor || now >= repeat_at)
        {
            *announced = Some((anchor, now + LOCALITY_INTERVAL));
            Message::Locality(anchor).send(&self.list_audience(host), host);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn old_and_repeated_headers_neither_evict_the_current_one_nor_take_its_shards() {
        let batch_id = Hash([1; 32]);
        let mut dissemination = Dissemination::default();
        let mut add_header = |round, proposer, timestamp_ms| {
            let header =
                Header { round: Round(round), proposer, timestamp_ms, ..Header::default() };
            let hash = header.compute_hash();
            let proposal = Proposal { header, timeout_certificate: None };
            dissemination.add_assembly(
                proposal,
                vec![batch_id],
                Payload::default(),
                Duration::ZERO,
            );
            hash
        };
        let current_hash = add_header(100, 0, 0);
        for index in 0..20 {
            add_header(index, 1, 0);
            add_header(100, 1, index);
        }
        assert!(dissemination.is_awaiting_payload(&current_hash));
        assert_eq!(dissemination.iter_naming_proposers(&batch_id).count(), MAX_ASSEMBLIES);
    }
}
