//! One node in its three roles: origin, relay and destination.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use handoff_signer::Keyring;
use handoff_types::{Channel, Hash, Peer, PublicKey, Randomness, VersionRange};

use crate::budget::{BudgetOwner, Budgets, compute_probe_interval};
use crate::discovery::{Discovery, sample_members, select_path};
use crate::packet::{
    Acknowledgement, Body, MAX_TARGETS, Packet, PacketError, Probe, UnverifiedPacket, create_nonce,
};
use crate::queue::{Class, Flow, IsPeriodic};
use crate::replay::{HighestSequences, ReplayWindow};
use crate::route::Destination;

/// Between two polls, while a link is down.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long a link may be down before the router looks for a route.
const SEARCH_DELAY: Duration = Duration::from_millis(500);
/// How long the packets of a link are ignored after an invalid one.
const PENALTY_DURATION: Duration = Duration::from_secs(5);
/// A route counts as forwarded for this long after a probe. Further routes are not recorded.
const FORWARDED_ROUTE_LIFETIME: Duration = Duration::from_secs(5);
const MAX_FORWARDED_ROUTES: usize = 1 << 16;

#[derive(Debug, PartialEq, Eq)]
pub enum Output {
    /// The host sends `bytes` to the router of `next_hop`, at the priority of `channel`.
    Packet { next_hop: PublicKey, channel: Channel, bytes: Bytes },
    /// The host delivers a message from `peer`, as if it had arrived on a direct link.
    Message { peer: Peer, channel: Channel, bytes: Bytes },
    /// The route to this member has failed, and there is no link to it.
    Unreachable(PublicKey),
}

pub struct Router {
    genesis_hash: Hash,
    keyring: Keyring,
    versions: VersionRange,
    randomness: Randomness,
    members: BTreeSet<PublicKey>,
    /// The members that had a direct link at the last poll.
    linked: BTreeSet<PublicKey>,
    /// The other members, unless this node is no member itself.
    destinations: BTreeMap<PublicKey, Destination>,
    discovery: Discovery,
    /// By the identity of the origin and the identity of this node that it addresses.
    windows: BTreeMap<(PublicKey, PublicKey), ReplayWindow>,
    /// Covers the packets on routes with several relays.
    highest_sequences: HighestSequences,
    /// Increases with each packet that this node signs. Nonces and first sequence numbers derive from it.
    packet_counter: u64,
    /// When this node last forwarded a probe, by its origin and its destination.
    forwarded_routes: BTreeMap<(PublicKey, PublicKey), Duration>,
    budgets: Budgets,
    penalized_until: BTreeMap<PublicKey, Duration>,
    unknown_packet_count: u64,
    outputs: Vec<Output>,
}

impl Router {
    pub fn new(genesis_hash: Hash, keyring: Keyring, randomness: Randomness) -> Self {
        Self {
            genesis_hash,
            keyring,
            versions: VersionRange::SUPPORTED,
            randomness,
            members: BTreeSet::new(),
            linked: BTreeSet::new(),
            destinations: BTreeMap::new(),
            discovery: Discovery::default(),
            windows: BTreeMap::new(),
            highest_sequences: HighestSequences::default(),
            packet_counter: 0,
            forwarded_routes: BTreeMap::new(),
            budgets: Budgets::default(),
            penalized_until: BTreeMap::new(),
            unknown_packet_count: 0,
            outputs: Vec::new(),
        }
    }

    /// Numbers the packets above those of an earlier process, which signed less than one a microsecond.
    /// The host calls this before the first poll.
    pub fn set_start_time(&mut self, unix_time: Duration) {
        self.packet_counter = unix_time.as_micros() as u64;
    }

    /// A member that speaks none of `versions` gets no route. Its packets are still forwarded.
    pub fn set_versions(&mut self, versions: VersionRange) {
        self.versions = versions;
    }

    pub fn set_keyring(&mut self, keyring: Keyring) {
        self.keyring = keyring;
    }

    /// Replaces the identities that may send, relay and receive, including those of this node.
    pub fn set_members(&mut self, members: impl IntoIterator<Item = PublicKey>) {
        self.members = members.into_iter().collect();
        let members = &self.members;
        self.windows.retain(|(origin, _), _| members.contains(origin));
        self.highest_sequences.retain_members(members);
        self.penalized_until.retain(|member, _| members.contains(member));
        for destination in self.destinations.values_mut() {
            destination.neighbors.retain(|member| members.contains(member));
            destination.failure_counts.retain(|member, _| members.contains(member));
        }
    }

    /// Lists the relays of the last verified route to each member that has no link. The host keeps
    /// them among the members after they have left the validator sets.
    pub fn list_needed_relays(&self) -> BTreeSet<PublicKey> {
        self.destinations
            .values()
            .flat_map(|destination| &destination.last_relays)
            .copied()
            .collect()
    }

    /// Yields the origin and the destination of each route that this node has recently relayed.
    pub fn iter_forwarded_routes(&self) -> impl ExactSizeIterator<Item = (PublicKey, PublicKey)> {
        self.forwarded_routes.keys().copied()
    }

    /// Returns the lowest round trip of the route to `peer`, or `None` if there is no route.
    pub fn get_round_trip(&self, peer: &PublicKey) -> Option<Duration> {
        self.destinations.get(peer)?.get_round_trip()
    }

    /// Returns the members that a route reaches, in order, with their round trips.
    pub fn iter_routes(&self) -> impl Iterator<Item = (PublicKey, Duration)> {
        let destinations = self.destinations.iter();
        destinations.filter_map(|(peer, destination)| Some((*peer, destination.get_round_trip()?)))
    }

    /// Returns the members that a route reaches, with the protocol versions that they speak.
    pub fn iter_versions(&self) -> impl Iterator<Item = (PublicKey, VersionRange)> {
        self.iter_routes().filter_map(|(peer, _)| Some((peer, self.destinations[&peer].versions?)))
    }

    /// Returns the number of packets since the last call that only a later protocol version defines.
    pub fn take_unknown_packet_count(&mut self) -> u64 {
        std::mem::take(&mut self.unknown_packet_count)
    }

    pub fn take_outputs(&mut self) -> Vec<Output> {
        std::mem::take(&mut self.outputs)
    }

    /// Sends `message` on the route to `recipient`. Without a route, it is dropped.
    pub fn send_message(&mut self, recipient: &PublicKey, channel: Channel, message: &[u8]) {
        let allocation =
            self.destinations.get_mut(recipient).and_then(Destination::allocate_sequence);
        if let Some((relays, session, sequence)) = allocation {
            let body = Body::Message { session, sequence, channel, bytes: message.to_vec() };
            self.send_packet(relays, *recipient, body);
        }
    }

    fn send_packet(&mut self, relays: Vec<PublicKey>, destination: PublicKey, body: Body) {
        self.packet_counter += 1;
        let origin = self.keyring.iter_identities().collect();
        let next_hop = relays.first().copied().unwrap_or(destination);
        let packet = Packet { origin, relays, destination, versions: self.versions, body };
        let bytes = packet.encode_signed(&self.genesis_hash, &self.keyring).into();
        self.outputs.push(Output::Packet { next_hop, channel: packet.get_channel(), bytes });
    }

    /// Maintains the routes, and returns the time of the next poll. The host also calls this after
    /// a change of the links, the members or the keyring, and after the first forwarded route.
    pub fn poll(
        &mut self,
        is_linked: impl Fn(&PublicKey) -> bool,
        now: Duration,
    ) -> Option<Duration> {
        self.update_links(is_linked, now);
        self.forwarded_routes.retain(|_, probed_at| now < *probed_at + FORWARDED_ROUTE_LIFETIME);
        if self.destinations.is_empty() && self.forwarded_routes.is_empty() {
            return None;
        }
        let targets: Vec<_> = self.destinations.keys().copied().collect();
        targets.into_iter().for_each(|target| self.maintain_routes(target, now));
        if self.destinations.values().any(|destination| destination.needs_discovery(now)) {
            self.query_links(now);
        }
        Some(now + POLL_INTERVAL)
    }

    fn update_links(&mut self, is_linked: impl Fn(&PublicKey) -> bool, now: Duration) {
        let others = self.members.iter().filter(|member| !self.keyring.has_identity(member));
        let (linked, mut unlinked): (Vec<_>, _) = others.partition(|member| is_linked(member));
        if linked.len() + unlinked.len() == self.members.len() {
            // Relays would refuse the packets of a node that is no member.
            unlinked.clear();
        }
        self.destinations.retain(|member, destination| {
            let is_kept = unlinked.binary_search(member).is_ok();
            if !is_kept && destination.get_round_trip().is_some() && !is_linked(member) {
                self.outputs.push(Output::Unreachable(*member));
            }
            is_kept
        });
        for member in unlinked {
            self.destinations.entry(member).or_insert_with(|| {
                self.discovery.record_loss();
                Destination::new(now + SEARCH_DELAY, self.packet_counter)
            });
        }
        if !self.linked.iter().eq(&linked) {
            self.linked = linked.into_iter().collect();
        }
    }

    fn maintain_routes(&mut self, target: PublicKey, now: Duration) {
        let path = (self.destinations[&target].needs_candidate(now))
            .then(|| select_path(&target, &self.destinations, &self.linked, &mut self.randomness));
        let destination = self.destinations.get_mut(&target).expect("target is a destination");
        if let Some(relays) = path.flatten() {
            destination.set_candidate(relays, now);
        }
        let was_reachable = destination.get_round_trip().is_some();
        destination.remove_failed_routes(&self.linked, now);
        if was_reachable && destination.get_round_trip().is_none() {
            tracing::info!(peer = %target, "lost the relayed route to a validator");
            self.discovery.record_loss();
            self.outputs.push(Output::Unreachable(target));
        }
        let probes = destination.create_probes(self.packet_counter, &mut self.randomness, now);
        for (relays, probe) in probes {
            self.send_packet(relays, target, Body::Probe(probe));
        }
    }

    fn query_links(&mut self, now: Duration) {
        let routed = self.iter_routes().map(|(member, _)| member);
        let reachable: BTreeSet<_> = self.linked.iter().copied().chain(routed).collect();
        let is_urgent = 3 * (reachable.len() + 1) <= 2 * self.members.len();
        let randomness = &mut self.randomness;
        let Some(member) = self.discovery.select_member(&reachable, is_urgent, randomness, now)
        else {
            return;
        };
        let targets = sample_members(self.destinations.keys().copied(), MAX_TARGETS, randomness);
        if let Some(destination) = self.destinations.get_mut(&member) {
            // As part of a regular probe, the query cannot be dropped without a route failure.
            destination.next_targets = targets;
        } else {
            let nonce = create_nonce(self.packet_counter, randomness);
            let probe = Probe { nonce, sequences: 0..0, targets };
            self.discovery.record_query(member, probe.clone());
            self.send_packet(Vec::new(), member, Body::Probe(probe));
        }
    }

    fn find_member(&self, identities: &[PublicKey]) -> Option<PublicKey> {
        identities.iter().find(|identity| self.members.contains(identity)).copied()
    }

    /// Returns whether `packet` may be a replay that shares its link with the origin's other paths.
    fn is_outdated(&self, origin: PublicKey, packet: &Packet) -> bool {
        packet.relays.len() > 1
            && (!self.members.contains(&packet.destination)
                || self.highest_sequences.is_outdated(origin, packet))
    }

    /// Returns the flow of a packet from `sender`, without verifying its signatures.
    pub fn classify_packet(&self, sender: &Peer, bytes: &[u8], is_periodic: IsPeriodic) -> Flow {
        let flow = self.find_member(sender.get_identities()).and_then(|link| {
            let packet = UnverifiedPacket::decode(bytes).ok()?.packet;
            let origin = self.find_member(&packet.origin)?;
            let is_outdated = self.is_outdated(origin, &packet);
            let class = match &packet.body {
                Body::Message { channel, bytes, .. } => {
                    Class::classify_message(*channel, bytes, is_periodic)
                }
                Body::Probe(_) | Body::Acknowledgement(_) => Class::Probe,
            };
            Some(Flow::Inbound { link, origin, class, is_outdated })
        });
        flow.unwrap_or(Flow::Unattributed)
    }

    /// Forwards or consumes a packet that arrived on the direct link from `sender`.
    pub fn handle_packet(&mut self, sender: &Peer, bytes: &Bytes, now: Duration) {
        let Some(link) = self.find_member(sender.get_identities()) else { return };
        if self.penalized_until.get(&link).is_some_and(|until| now < *until) {
            return;
        }
        // An honest relay verifies what it forwards, so an invalid packet is the sender's fault.
        match self.route_packet(sender, link, bytes, now) {
            Ok(()) => {}
            Err(PacketError::Malformed(error)) if error.is_unknown_tag() => {
                self.unknown_packet_count += 1
            }
            Err(cause) => {
                tracing::warn!(peer = %link, %cause, "ignoring relayed packets for {PENALTY_DURATION:?}");
                self.penalized_until.insert(link, now + PENALTY_DURATION);
            }
        }
    }

    fn route_packet(
        &mut self,
        sender: &Peer,
        link: PublicKey,
        bytes: &Bytes,
        now: Duration,
    ) -> Result<(), PacketError> {
        let unverified = UnverifiedPacket::decode(bytes)?;
        let packet = &unverified.packet;
        let Some(origin) = self.find_member(&packet.origin) else { return Ok(()) };
        let path = [&[origin], &packet.relays[..], &[packet.destination]].concat();
        // A path that names this node twice could loop.
        let own_indices: Vec<_> =
            (0..path.len()).filter(|index| self.keyring.has_identity(&path[*index])).collect();
        let [index @ (1..)] = own_indices[..] else { return Ok(()) };
        let next_hop = path.get(index + 1).copied();
        if !sender.get_identities().contains(&path[index - 1])
            || next_hop.is_some_and(|next_hop| !self.linked.contains(&next_hop))
        {
            return Ok(());
        }
        let channel = packet.get_channel();
        let message_channel = packet.get_message_channel();
        let is_covered = message_channel.is_some()
            && self.budgets.charge_common_budget(packet.origin.len(), now);
        let signature_count = if is_covered { 0 } else { packet.origin.len() };
        let has_several_relays = packet.relays.len() > 1;
        let is_outdated = self.is_outdated(origin, packet);
        let mut charge_packet = |owner| {
            self.budgets.charge_packet((owner, message_channel), bytes.len(), signature_count, now)
        };
        if !matches!(packet.body, Body::Acknowledgement(_))
            && ((has_several_relays
                && !charge_packet(BudgetOwner::Link { link, origin, is_outdated }))
                || !charge_packet(BudgetOwner::Path(path[..index].to_vec())))
        {
            return Ok(());
        }
        let destination = self.find_member(&[packet.destination]);
        let pair = BudgetOwner::Pair { link, origin, destination, has_several_relays, is_outdated };
        if message_channel.is_none() && !self.budgets.charge_pair(pair, now) {
            return Ok(());
        }
        let packet = unverified.verify_signatures(&self.genesis_hash, &mut self.randomness)?;
        if has_several_relays && destination.is_some() {
            self.highest_sequences.record_packet(origin, &packet);
        }
        match next_hop {
            Some(next_hop) => {
                let route = destination.map(|destination| (origin, destination));
                if let Some(route) = route.filter(|_| matches!(packet.body, Body::Probe(_)))
                    && self.forwarded_routes.len() < MAX_FORWARDED_ROUTES
                {
                    self.forwarded_routes.insert(route, now);
                }
                self.outputs.push(Output::Packet { next_hop, channel, bytes: bytes.clone() });
            }
            None => self.consume_packet(origin, packet, now),
        }
        Ok(())
    }

    fn consume_packet(&mut self, origin: PublicKey, packet: Packet, now: Duration) {
        let Packet { origin: identities, mut relays, destination, versions, body } = packet;
        if self.versions.find_common_version(versions).is_none() {
            return;
        }
        match body {
            Body::Message { session, sequence, channel, bytes } => {
                if let Some(window) = self.windows.get_mut(&(origin, destination))
                    && window.session == session
                    && window.record_sequence(sequence)
                {
                    let (peer, bytes) = (Peer::new(identities), bytes.into());
                    self.outputs.push(Output::Message { peer, channel, bytes });
                }
            }
            Body::Probe(Probe { nonce, sequences, targets: mut linked_targets }) => {
                linked_targets.retain(|target| self.linked.contains(target));
                let mut reply = Acknowledgement { nonce, linked_targets, ..Default::default() };
                if !relays.is_empty() {
                    let window = self.windows.entry((origin, destination)).or_insert_with(|| {
                        ReplayWindow::new(u128::from_le_bytes(self.randomness.sample_bytes()))
                    });
                    reply.session = window.session;
                    reply.next_sequence = window.get_next_sequence();
                    reply.has_missing_messages = window.has_missing(&sequences);
                }
                // The probe's path suggests a route for this node's own messages.
                for (member, neighbor) in [origin].iter().chain(&relays).zip(&relays) {
                    self.set_claim(neighbor, member, true);
                }
                relays.reverse();
                self.send_packet(relays, origin, Body::Acknowledgement(reply));
            }
            Body::Acknowledgement(reply) => {
                for identity in &identities {
                    self.handle_acknowledgement(identity, (&reply, versions), now);
                }
            }
        }
    }

    fn handle_acknowledgement(
        &mut self,
        peer: &PublicKey,
        (reply, versions): (&Acknowledgement, VersionRange),
        now: Duration,
    ) {
        let was_reachable = self.get_round_trip(peer).is_some();
        let route_count: usize =
            self.destinations.values().map(Destination::count_shared_routes).sum();
        // The members on this node's side of the shared links have about the same routes.
        let reachable_count = 1 + self.linked.len() + self.iter_routes().count();
        let near_count = reachable_count.saturating_sub(route_count).max(1 + self.linked.len());
        let interval = compute_probe_interval(near_count, route_count * self.keyring.0.len());
        let probe = (self.discovery.take_query(peer, reply.nonce)).or_else(|| {
            let destination = self.destinations.get_mut(peer)?;
            let probe = destination.handle_acknowledgement(reply, interval, now)?;
            destination.versions = Some(versions);
            Some(probe)
        });
        for target in probe.iter().flat_map(|probe| &probe.targets) {
            self.set_claim(peer, target, reply.linked_targets.contains(target));
        }
        if !was_reachable && self.get_round_trip(peer).is_some() {
            tracing::info!(%peer, "reaching a validator through relays, since there is no link");
        }
    }

    fn set_claim(&mut self, neighbor: &PublicKey, target: &PublicKey, is_linked: bool) {
        let Some(destination) = self.destinations.get_mut(target) else { return };
        if is_linked && self.members.contains(neighbor) {
            destination.neighbors.insert(*neighbor);
        } else {
            destination.neighbors.remove(neighbor);
        }
    }
}
