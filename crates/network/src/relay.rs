//! The thread of the [`Router`], which signs and verifies, and so must not delay direct messages.
//!
//! Each packet and message in its queue holds a [`Permit`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant, SystemTime};

use arc_swap::ArcSwap;
use bytes::Bytes;
use handoff_relay::{Class, FairQueue, Flow, IsPeriodic, Output, Router};
use handoff_signer::Keyring;
use handoff_types::{Channel, Peer, PublicKey, Randomness, VersionRange};

use crate::Event;
use crate::budget::{Budget, Permit};
use crate::framing::Stream;
use crate::handshake::HANDSHAKE_TIMEOUT;
use crate::mesh::Mesh;

/// Limits this node's messages that wait for the router, on each channel.
const MAX_QUEUED_BYTES: usize = 16 << 20;
/// Limits the packets in the send queues of all connections. Past it, each keeps its reserve.
const MAX_UNSENT_BYTES: usize = 64 << 20;

pub(crate) enum RelayInput {
    Packet { peer: Peer, bytes: Bytes, permit: Permit },
    Send { recipients: Vec<PublicKey>, channel: Channel, message: Bytes, _permit: Permit },
    Members(Vec<PublicKey>),
    Keyring(Keyring),
    LinksChanged,
    Stop,
}

impl RelayInput {
    fn find_flow(&self, router: &Router, is_periodic: IsPeriodic) -> Flow {
        match self {
            Self::Packet { peer, bytes, .. } => router.classify_packet(peer, bytes, is_periodic),
            Self::Send { channel, message, .. } => {
                Flow::Outbound(Class::classify_message(*channel, message, is_periodic))
            }
            Self::Members(_) | Self::Keyring(_) | Self::LinksChanged | Self::Stop => Flow::Control,
        }
    }
}

pub(crate) struct RelayHandle {
    inputs: Sender<RelayInput>,
    /// The round trip to each member that a route reaches.
    pub(crate) round_trips: ArcSwap<BTreeMap<PublicKey, Duration>>,
    /// The protocol versions of those members.
    pub(crate) versions: ArcSwap<BTreeMap<PublicKey, VersionRange>>,
    /// See [`Router::list_needed_relays`].
    pub(crate) needed_relays: ArcSwap<BTreeSet<PublicKey>>,
    /// See [`Router::iter_forwarded_routes`].
    pub(crate) forwarded_routes: ArcSwap<Vec<(PublicKey, PublicKey)>>,
    send_budgets: [Arc<Budget>; 3],
    unsent_budget: Arc<Budget>,
    /// A [`RelayInput::LinksChanged`] is in the queue.
    has_link_change: AtomicBool,
}

impl RelayHandle {
    pub(crate) fn new() -> (Self, Receiver<RelayInput>) {
        let (inputs, receiver) = channel();
        let handle = Self {
            inputs,
            round_trips: ArcSwap::default(),
            versions: ArcSwap::default(),
            needed_relays: ArcSwap::default(),
            forwarded_routes: ArcSwap::default(),
            send_budgets: [MAX_QUEUED_BYTES; 3].map(Budget::new),
            unsent_budget: Budget::new(MAX_UNSENT_BYTES),
            has_link_change: AtomicBool::new(false),
        };
        (handle, receiver)
    }

    pub(crate) fn post_input(&self, input: RelayInput) {
        self.inputs.send(input).ok();
    }

    pub(crate) fn report_link_change(&self) {
        if !self.has_link_change.swap(true, Ordering::AcqRel) {
            self.post_input(RelayInput::LinksChanged);
        }
    }
}

/// A store visits every thread, so an unchanged `value` is not stored.
fn publish_change<T: PartialEq>(published: &ArcSwap<T>, value: T) {
    if **published.load() != value {
        published.store(Arc::new(value));
    }
}

impl Mesh {
    /// Passes `message` to the router for those of `recipients` that only a route reaches.
    pub(crate) fn send_relayed(&self, recipients: &[PublicKey], channel: Channel, message: &Bytes) {
        let round_trips = self.relay.round_trips.load();
        let is_relayed =
            |key: &&PublicKey| round_trips.contains_key(key) && self.find_connection(key).is_none();
        let recipients: Vec<_> = recipients.iter().filter(is_relayed).copied().collect();
        if recipients.is_empty() {
            return;
        }
        let budget = &self.relay.send_budgets[channel as usize];
        if budget.is_exhausted() {
            self.traffic[channel as usize].dropped_messages.fetch_add(1, Ordering::Relaxed);
            return;
        }
        // Each recipient gets a signed copy.
        let (_permit, message) =
            (budget.acquire(message.len() * recipients.len()), message.clone());
        self.relay.post_input(RelayInput::Send { recipients, channel, message, _permit });
    }

    pub(crate) fn run_router(&self, inputs: &Receiver<RelayInput>) {
        let genesis_hash = self.settings.genesis_hash.unwrap_or_default();
        let keyring = Keyring::clone(&self.keyring.load());
        let mut router = Router::new(genesis_hash, keyring, Randomness::from_os());
        router.set_versions(self.settings.versions);
        router.set_start_time(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
        let (started_at, mut poll_at) = (Instant::now(), None::<Duration>);
        let mut queue = FairQueue::default();
        loop {
            let first_input = match poll_at {
                _ if !queue.is_empty() => None,
                None => inputs.recv().ok(),
                Some(time) => inputs.recv_timeout(time.saturating_sub(started_at.elapsed())).ok(),
            };
            // Queued packets and messages keep their permits, so this loop ends.
            for input in first_input.into_iter().chain(inputs.try_iter()) {
                let flow = input.find_flow(&router, self.settings.is_periodic_message);
                queue.push_input(flow, input, started_at.elapsed());
            }
            let (now, mut packet_permit) = (started_at.elapsed(), None);
            let input = queue.pop_input(now);
            let is_change =
                !matches!(input, Some(RelayInput::Packet { .. } | RelayInput::Send { .. }));
            match input {
                // A node that has just started will soon have direct links. A response to a probe
                // would make its peers sign and relay every message to it until then.
                Some(RelayInput::Packet { .. })
                    if now < HANDSHAKE_TIMEOUT && !self.first_dials.lock().is_empty() => {}
                Some(RelayInput::Packet { peer, bytes, permit }) => {
                    router.handle_packet(&peer, &bytes, now);
                    packet_permit = Some(permit);
                }
                Some(RelayInput::Send { recipients, channel, message, .. }) => {
                    recipients
                        .iter()
                        .for_each(|recipient| router.send_message(recipient, channel, &message));
                }
                Some(RelayInput::Members(members)) => router.set_members(members),
                Some(RelayInput::Keyring(keyring)) => router.set_keyring(keyring),
                Some(RelayInput::LinksChanged) => {
                    self.relay.has_link_change.swap(false, Ordering::AcqRel);
                }
                Some(RelayInput::Stop) => return,
                None => {}
            }
            let has_forwarded = router.iter_forwarded_routes().len() > 0;
            if is_change || poll_at.map_or(has_forwarded, |time| now >= time) {
                let routes = self.routes.load();
                let first_dials = self.first_dials.lock().clone();
                let is_linked = |member: &_| {
                    routes.by_identity.contains_key(member) || first_dials.contains(member)
                };
                poll_at = router.poll(is_linked, now);
                publish_change(&self.relay.needed_relays, router.list_needed_relays());
                publish_change(&self.relay.versions, router.iter_versions().collect());
                publish_change(&self.relay.round_trips, router.iter_routes().collect());
                publish_change(
                    &self.relay.forwarded_routes,
                    router.iter_forwarded_routes().collect(),
                );
            }
            self.unknown_frame_count
                .fetch_add(router.take_unknown_packet_count(), Ordering::Relaxed);
            for output in router.take_outputs() {
                self.handle_router_output(output, &mut packet_permit);
            }
        }
    }

    fn send_packet(&self, next_hop: PublicKey, channel: Channel, bytes: Bytes) {
        let Some(connection) = self.find_connection(&next_hop) else { return };
        let (stream, budget) = (Stream::Relayed(channel), &self.relay.unsent_budget);
        if budget.is_exhausted()
            && connection.get_queued_bytes(stream) + bytes.len() > self.budgets.get_reserved_bytes()
        {
            self.traffic[channel as usize].dropped_messages.fetch_add(1, Ordering::Relaxed);
            return;
        }
        self.send(&[next_hop], stream, &budget.charge_message(bytes));
    }

    fn handle_router_output(&self, output: Output, packet_permit: &mut Option<Permit>) {
        match output {
            Output::Packet { next_hop, channel, bytes } => {
                self.send_packet(next_hop, channel, bytes);
            }
            Output::Message { peer, channel, bytes } => {
                let permit = packet_permit.take().expect("a packet delivers at most one message");
                (self.handle_event)(Event::Message { peer, channel, bytes, permit });
            }
            Output::Unreachable(member) => {
                (self.handle_event)(Event::Disconnected(Peer::new([member])));
            }
        }
    }
}
