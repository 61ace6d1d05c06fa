//! Building a leader's blocks, and sending them to every node that follows the epoch.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use handoff_consensus::{Proposal, ProposalSlot, VoteGroup};
use handoff_dissemination::{
    Broadcast, Localities, MAX_DATA_SHARDS, compress_payload, plan_broadcast,
};
use handoff_mempool::FlowTuning;
use handoff_types::limits::MAX_PAYLOAD_BYTES;
use handoff_types::{
    Block, Epoch, Payload, PublicKey, ReconfigurationCommand, Round, SharedPayload, ValidatorIndex,
    compute_transfer_time, get_encoded_size,
};

use super::Replica;
use super::epochs::LiveEpoch;
use super::payloads::NextPayload;
use crate::payload::{BuiltPayload, ReplicaEvent};
use crate::{Delivery, Host, Message, RelayPlan, hash_proposal};

/// The limit allows for what compression may add.
const MAX_BLOCK_BYTES: usize = MAX_PAYLOAD_BYTES - (16 << 10);
/// The relays of the data shards send most of the bytes, so consecutive rounds have different ones.
const MAX_RELAY_SET_COUNT: usize = 3;
/// An aggregator sends an inline payload to its whole group, which then takes up to 12 ms.
pub(super) const MAX_RELAYED_INLINE_BYTES: usize = 40 << 10;
/// A larger payload for the gateways is compressed, which saves about a third of every copy.
const MAX_UNCOMPRESSED_BYTES: usize = 8 << 10;
/// The leader serves a smaller group itself.
const MIN_RELAYED_GROUP_SIZE: usize = 4;

impl Replica {
    /// Whether the recent blocks were too large to travel uncompressed inside their proposals.
    pub(super) fn is_loaded(&self) -> bool {
        self.epochs.current.consensus.get_block_bytes() > MAX_RELAYED_INLINE_BYTES
    }

    /// Returns the epoch and the slot in which this node may propose, and whether the block may
    /// have a command.
    fn find_proposal_slot(&self) -> Option<(Epoch, ProposalSlot, bool)> {
        let (epoch, slot) = self.epochs.iter().find_map(|live| {
            Some((live.state.get_epoch(), live.consensus.get_proposal_slot(&self.safety)?))
        })?;
        let accepts_command = epoch == self.get_state().get_epoch()
            && !slot.has_command
            && !self.execution.has_running_command();
        Some((epoch, slot, accepts_command))
    }

    /// Proposes an empty block or requests a payload, if one is due. Otherwise returns when it will be.
    pub(super) fn propose_if_due(&mut self, host: &mut dyn Host) -> Result<(), Option<Duration>> {
        let (epoch, slot, accepts_command) = self.find_proposal_slot().ok_or(None)?;
        let (state, now) = (&self.epochs.current.state, host.get_time().monotonic);
        let mut command = (accepts_command && !slot.must_be_empty)
            .then(|| self.commands.get_command(state, &self.generations.lineage, now))
            .flatten();
        if let Some(command) = command.take_if(|_| now >= slot.command_at) {
            let payload =
                SharedPayload::from(Payload { command: Some(command), ..Payload::default() });
            self.propose_block(epoch, BuiltPayload { payload, ..Default::default() }, host);
            return Ok(());
        }
        let tuning = self.epochs.current.consensus.get_tuning();
        // Under load, the tail's first block takes what is queued, and the next epoch's the rest.
        let must_be_empty = slot.must_be_empty
            || (slot.is_tail
                && self.is_loaded()
                && self.block_sizer.has_just_sent(tuning.block_interval, now));
        let (due_at, needs_request) = match self.payloads.next_payload {
            _ if must_be_empty => (slot.busy_at, false),
            NextPayload::Unrequested if self.payloads.has_items => (slot.busy_at, true),
            NextPayload::Unrequested if command.is_some() => (slot.busy_at, false),
            NextPayload::Unrequested => (slot.idle_at, false),
            // An empty block precedes a late payload, so that no standby takes this node for silent.
            NextPayload::Requested { at } => {
                // The gap that the last proposal announced includes this transfer time, which an empty
                // block does not need. That block costs every node its packets and pairings.
                let block_bytes = self.epochs.current.consensus.get_block_bytes();
                let delay = tuning.takeover_margin / 4 + compute_transfer_time(block_bytes) / 2;
                (at.max(slot.busy_at) + delay, false)
            }
            // That block has taken only the payload's round, and not its turn.
            NextPayload::Built(_) if self.payloads.is_payload_late => {
                (slot.busy_at.min(slot.command_at), false)
            }
            NextPayload::Built(_) => (slot.busy_at, false),
        };
        // With a backlog, nothing is gained by waiting for more items.
        if needs_request && (now >= due_at || self.payloads.has_backlog) {
            self.request_payload(&slot, now);
        } else if now < due_at {
            return Err(Some(due_at));
        } else {
            let built =
                if must_be_empty { BuiltPayload::default() } else { self.take_payload(command) };
            self.payloads.is_payload_late =
                matches!(self.payloads.next_payload, NextPayload::Requested { .. });
            self.propose_block(epoch, built, host);
        }
        Ok(())
    }

    fn request_payload(&mut self, slot: &ProposalSlot, now: Duration) {
        let (live, due_at) = (&self.epochs.current, now.max(slot.busy_at));
        let tuning = FlowTuning::new(self.options.has_shared_cores);
        let share_bytes = self.block_sizer.compute_replication_limit(
            (&tuning, live.consensus.get_tuning()),
            live.state.get_validators().get_members().len(),
            due_at,
        );
        let commit_delay = slot.oldest_at.map_or(Duration::ZERO, |at| now.saturating_sub(at));
        let limit_bytes =
            self.block_sizer.update_limit(commit_delay, self.get_base_timeout(), due_at);
        let content_bytes = limit_bytes.min(share_bytes).max(tuning.min_block_bytes);
        let max_bytes = content_bytes.min(MAX_BLOCK_BYTES);
        tracing::trace!(max_bytes, ?commit_delay, timeout = ?self.get_base_timeout(), "requesting a payload");
        self.follow_branch();
        self.payloads.events.push(ReplicaEvent::PayloadRequested { max_bytes });
        self.payloads.next_payload = NextPayload::Requested { at: now };
        self.payloads.is_payload_late = false;
    }

    /// Adds `command` to the built payload. If they do not fit one block, the payload waits.
    fn take_payload(&mut self, command: Option<ReconfigurationCommand>) -> BuiltPayload {
        let mut taken = BuiltPayload::default();
        if let NextPayload::Built(built) = &mut self.payloads.next_payload
            && command.as_ref().is_none_or(|command| {
                built.payload.compute_weight() + get_encoded_size(command) <= MAX_BLOCK_BYTES
            })
        {
            taken = std::mem::take(built);
            self.payloads.next_payload = NextPayload::Unrequested;
        }
        if command.is_some() {
            taken.payload.edit_payload(|payload| payload.command = command);
            taken.compressed = None;
        }
        taken
    }

    fn propose_block(&mut self, epoch: Epoch, built: BuiltPayload, host: &mut dyn Host) {
        let BuiltPayload { payload, compressed, .. } = built;
        let now = self.network_time.get_time(host);
        let live = self.epochs.find_epoch(epoch).expect("the epoch of a proposal slot is live");
        let localities = list_localities(live, &self.localities);
        let proposal =
            live.consensus.propose(payload.clone(), &localities, &live.bind_round_trips(host), now);
        let header = proposal.header.clone();
        tracing::debug!(%epoch, round = %header.round, transaction_count = payload.transactions.len(), "proposing");
        let (groups, near_index) = group_recipients(live, &proposal, &self.localities, host);
        let (mut aggregators, mut recipients) =
            split_recipients(live, &proposal, groups.concat(), now.monotonic);
        // The copies leave one after another, so the votes that count most should start first.
        let validators = live.state.get_validators();
        let get_stake =
            |peer: &_| validators.find_identity(peer).map(|index| validators[index].stake);
        // A standby that lacked a block which some voters have would split the votes.
        let standbys =
            Vec::from_iter(proposal.routing.standbys.iter().map(|index| live.get_identity(*index)));
        recipients.sort_by_cached_key(|peer| Reverse((standbys.contains(peer), get_stake(peer))));
        // The copies for the non-voters leave last, and delay no vote.
        let voter_count = recipients.iter().filter(|peer| get_stake(peer).is_some()).count();
        let tuning = FlowTuning::new(self.options.has_shared_cores);
        let copy_counts = (aggregators.len(), voter_count);
        let (delivery, shards) =
            match select_whole_delivery(&payload, compressed, copy_counts, &tuning) {
                Ok(delivery) => (delivery, Vec::new()),
                Err(compressed) => {
                    let Broadcast { manifest, shards, .. } =
                        plan_broadcast(header.compute_hash(), compressed, &groups, near_index);
                    let plan = RelayPlan::new(&groups, near_index, live.state.get_validators());
                    (Delivery::Shards { manifest, plan }, shards)
                }
            };
        // A claim replaces a block whose shards never left, and that block would only restart the voters' wait.
        let is_ancestor = |last: &Message| matches!(last, Message::SignedProposal { proposal, .. } if proposal.header.round < header.round);
        if let Some(last) = live.inherited_proposal.take().filter(is_ancestor) {
            last.send(&aggregators, host);
        }
        if let Some(voter) = live.consensus.get_voter().filter(|_| !aggregators.is_empty()) {
            // The relays do not depend on an aggregator, since every locality needs their shards.
            for relay in shards.iter().flat_map(|(relays, _)| relays) {
                if !aggregators.contains(relay) {
                    aggregators.push(*relay);
                }
            }
            recipients.retain(|recipient| !aggregators.contains(recipient));
            let signature = voter.membership.keys.sign_proposal(&hash_proposal(
                &voter.domains,
                &proposal,
                &delivery,
            ));
            let (proposal, payload) = (Box::new(proposal.clone()), delivery.clone());
            Message::SignedProposal { proposal, payload, signature }.send(&aggregators, host);
        }
        Message::Proposal { proposal: Box::new(proposal), payload: delivery }
            .send(&recipients, host);
        shards.into_iter().for_each(|(relays, shard)| Message::Shard(shard).send(&relays, host));
        tracing::trace!(%epoch, round = %header.round, "proposed");
        self.record_proposed_block(&Block { header, payload }, now.monotonic);
    }
}

/// Returns the delivery of `payload` inside its proposal, or else its compressed bytes for the shards.
/// The leader sends a copy to `aggregator_count` nodes that may pass it on, and to `voter_count` others.
fn select_whole_delivery(
    payload: &SharedPayload,
    compressed: Option<Vec<u8>>,
    (aggregator_count, voter_count): (usize, usize),
    tuning: &FlowTuning,
) -> Result<Delivery, Vec<u8>> {
    let (payload_bytes, copy_count) = (payload.get_size(), aggregator_count + voter_count);
    let is_relayed = aggregator_count > 0;
    // A command does not shrink.
    let max_plain_bytes = match (is_relayed, &payload.command) {
        (false, _) => usize::MAX,
        (true, Some(_)) => MAX_RELAYED_INLINE_BYTES,
        (true, None) => MAX_UNCOMPRESSED_BYTES,
    };
    if payload_bytes <= max_plain_bytes && payload_bytes * copy_count <= tuning.max_inline_bytes {
        return Ok(Delivery::Inline(payload.clone()));
    }
    let compressed = compressed.unwrap_or_else(|| compress_payload(&payload.encode_payload()));
    payload.attach_compressed(&compressed);
    let is_small = compressed.len() <= MAX_RELAYED_INLINE_BYTES
        && compressed.len() * copy_count <= tuning.max_compressed_bytes;
    if is_relayed && is_small { Ok(Delivery::Compressed(compressed)) } else { Err(compressed) }
}

/// Returns the standbys and aggregators, which may pass the proposal on, and the `recipients` that
/// they do not cover.
///
/// A term's first proposal after a timeout goes directly to everyone, as does any proposal to a
/// validator that complains or bypasses its aggregators.
fn split_recipients(
    live: &LiveEpoch,
    Proposal { justification, routing, .. }: &Proposal,
    recipients: Vec<PublicKey>,
    now: Duration,
) -> (Vec<PublicKey>, Vec<PublicKey>) {
    let validators = live.state.get_validators();
    let is_large = |group: &&VoteGroup| {
        group.members.list(validators).is_ok_and(|members| members.len() >= MIN_RELAYED_GROUP_SIZE)
    };
    let groups: Vec<_> =
        routing.groups.iter().filter(|_| justification.is_none()).filter(is_large).collect();
    let bypassing_voters = live.consensus.list_bypassing_voters(now);
    let (mut aggregators, mut uncovered) = (Vec::new(), Vec::new());
    for recipient in recipients {
        let find_group =
            |index| Some((index, groups.iter().find(|other| other.members.contains(index))?));
        match validators.find_identity(&recipient).and_then(find_group) {
            // A standby that lacks a block which the voters have cannot take over, so it is first.
            Some((index, _)) if routing.standbys.contains(&index) => {
                aggregators.insert(0, recipient)
            }
            Some((index, group)) if group.get_gateways().contains(&index) => {
                aggregators.push(recipient)
            }
            Some((index, _)) if !bypassing_voters.contains(&index) => {}
            _ => uncovered.push(recipient),
        }
    }
    (aggregators, uncovered)
}

/// Groups the validators whose locality is known. While all are near each other, none announces one.
fn list_localities(live: &LiveEpoch, localities: &Localities) -> Vec<Vec<ValidatorIndex>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (identity, index) in live.state.get_validators().iter_identities().zip(0..) {
        let is_own = live.consensus.get_own_index() == Some(index);
        let anchor =
            if is_own { localities.get_own_anchor() } else { localities.get_anchor(&identity) };
        if anchor.is_some() || localities.get_own_anchor().is_none() {
            groups.entry(anchor).or_default().push(index);
        }
    }
    groups.into_values().collect()
}

/// The order in which the members of a locality become relays.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum RelayRank {
    Preferred,
    Busy,
    /// If the largest validators stop, a quorum needs every locality, and each must rebuild its blocks.
    Large,
    Inactive,
}

/// Groups the connected recipients by locality, farthest first, and returns the index of this node's
/// own. The first members of a locality relay the shards.
fn group_recipients(
    live: &LiveEpoch,
    Proposal { header, routing, .. }: &Proposal,
    localities: &Localities,
    host: &dyn Host,
) -> (Vec<Vec<PublicKey>>, Option<usize>) {
    let (validators, now) = (live.state.get_validators(), host.get_time().monotonic);
    // Under load, the streams take as much of the first standby's time as relaying would.
    let is_loaded = live.consensus.get_block_bytes() > MAX_RELAYED_INLINE_BYTES;
    let standby = routing.standbys.first().copied().filter(|_| is_loaded);
    let busy_voters = Vec::from_iter(routing.iter_aggregators().chain(standby));
    let voters =
        validators.iter_identities().zip(0..).filter(|(_, index)| *index != header.proposer);
    let voters = voters.map(|(peer, index)| {
        let is_active = live.consensus.is_active(index, now)
            && host.may_speak_version(&peer, live.state.get_active_version());
        let rank = match index {
            _ if !is_active => RelayRank::Inactive,
            _ if live.consensus.is_large(index) => RelayRank::Large,
            _ if busy_voters.contains(&index) => RelayRank::Busy,
            _ => RelayRank::Preferred,
        };
        (peer, rank)
    });
    let mut groups = BTreeMap::<_, (Duration, Vec<_>)>::new();
    for (peer, rank) in
        voters.chain(live.list_non_voters().into_iter().map(|peer| (peer, RelayRank::Inactive)))
    {
        if let Some(round_trip) = host.get_round_trip(&peer) {
            groups
                .entry(localities.get_anchor(&peer))
                .or_insert((round_trip, Vec::new()))
                .1
                .push((peer, rank));
        }
    }
    let mut groups: Vec<_> = groups.into_iter().collect();
    groups.sort_by_key(|(_, (round_trip, _))| Reverse(*round_trip));
    let near_index = groups.iter().position(|(anchor, _)| *anchor == localities.get_own_anchor());
    (
        groups.into_iter().map(|(_, (_, members))| order_relays(members, header.round)).collect(),
        near_index,
    )
}

/// Moves the preferred members to the front, and as few as possible. A relay that keeps its
/// index keeps its partners in the other localities, whose connections then stay at full speed.
fn order_relays(mut members: Vec<(PublicKey, RelayRank)>, round: Round) -> Vec<PublicKey> {
    while let (Some(first), Some(last)) = (
        members.iter().position(|(_, rank)| *rank != RelayRank::Preferred),
        members.iter().rposition(|(_, rank)| *rank == RelayRank::Preferred),
    ) && first < last
    {
        members.swap(first, last);
    }
    members.sort_by_key(|(_, rank)| *rank);
    let relay_count = members.partition_point(|(_, rank)| *rank == RelayRank::Preferred);
    if let set_count @ 1.. = (relay_count / MAX_DATA_SHARDS).min(MAX_RELAY_SET_COUNT) {
        let set_index = round.get_index() as usize % set_count;
        members[..set_count * MAX_DATA_SHARDS].rotate_left(set_index * MAX_DATA_SHARDS);
    }
    members.into_iter().map(|(member, _)| member).collect()
}
