//! Connections between nodes: TLS 1.3 over TCP, one for each pair, addressed by identity key.
//!
//! One thread dials, accepts and reads, and another of low priority performs the handshakes.
//! A [`Channel::Consensus`] message is written by the thread
//! that sends it, as far as the socket takes it without blocking. Other channels are sent from
//! low-priority threads, which must never hold a connection's lock while they are descheduled, so
//! their messages are passed to the network thread. No call blocks on a peer.
//!
//! A validator without a connection is reached through other validators, and then counts as
//! connected: see [`handoff_relay`].

mod budget;
mod buffers;
mod connection;
mod descriptors;
mod dialer;
mod duplicates;
#[cfg(test)]
mod fixtures;
mod framing;
mod handshake;
mod handshake_thread;
mod heartbeats;
mod inbound;
mod listener;
mod mesh;
mod presence;
mod program;
mod reachability;
mod read_turns;
mod reader;
mod relay;
mod search;
mod tcp;
mod throttle;
pub mod tls;
mod warm_up;

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use handoff_signer::Keyring;
use handoff_types::limits::MAX_VALIDATORS;
use handoff_types::{
    ChainId, Channel, Hash, Peer, PeerSource, PublicKey, Transport, ValidatorSet, VersionRange,
};
use tokio::sync::{mpsc, watch};

use crate::budget::Budget;
pub use crate::budget::Permit;
pub use crate::duplicates::DuplicateProcess;
use crate::framing::Stream;
use crate::handshake_thread::HandshakeThread;
use crate::mesh::{Command, Mesh};
pub use crate::presence::{Activity, Presence};
pub use crate::program::{NegotiationError, Program, Release};
use crate::relay::RelayHandle;
pub use crate::tcp::bind_listener;

/// Limits the messages on their way from background threads to the network thread.
const MAX_DISPATCH_BYTES: usize = 64 << 20;
/// One for each member of three validator sets, with a margin for seeds and replaced addresses.
/// A thread exists only while names are being resolved.
const MAX_RESOLVER_THREADS: usize = 4 * MAX_VALIDATORS;

/// Returns the addresses of `host:port`. It may block.
pub type ResolveName = Arc<dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync>;

pub struct Settings {
    pub chain_id: ChainId,
    /// A peer with another hash is refused. A tool that has no genesis file passes `None`.
    pub genesis_hash: Option<Hash>,
    pub keyring: Keyring,
    /// The number of the remote signer's lease under which this process holds `keyring`, or 0. Peers
    /// route an identity to the process with the highest number, so a replaced one cannot take it back.
    pub lease_number: u64,
    /// A peer is refused unless it speaks one of these protocol versions.
    pub versions: VersionRange,
    pub listen_address: SocketAddr,
    /// `host:port` of nodes to stay connected to, whatever their identity.
    pub seeds: Vec<String>,
    /// Limits connections to nodes that are neither seeds nor in [`Network::set_peers`].
    pub max_observers: usize,
    /// The TCP congestion control of connections that leave this host, if the kernel permits it.
    pub congestion_control: Option<String>,
    /// A peer is pinged at most once in an interval, and disconnected three intervals after a
    /// ping if nothing has arrived.
    pub heartbeat_interval: Duration,
    /// The file descriptors that the network may use. Observers and pending handshakes get what
    /// validators and seeds leave.
    pub max_descriptors: usize,
    pub resolve_name: ResolveName,
    /// The thread that performs handshakes calls this once, so that they yield to consensus.
    pub lower_thread_priority: fn(),
    /// A slow relay passes on the other consensus messages first.
    pub is_periodic_message: handoff_relay::IsPeriodic,
}

impl Settings {
    /// Returns settings without seeds or observers.
    pub fn new(chain_id: ChainId, keyring: Keyring, listen_address: SocketAddr) -> Self {
        Self {
            chain_id,
            genesis_hash: None,
            keyring,
            lease_number: 0,
            versions: VersionRange::SUPPORTED,
            listen_address,
            seeds: Vec::new(),
            max_observers: 0,
            congestion_control: None,
            heartbeat_interval: Duration::from_millis(2500),
            max_descriptors: 512,
            resolve_name: Arc::new(|address| Ok(address.to_socket_addrs()?.collect())),
            lower_thread_priority: || {},
            is_periodic_message: |_| false,
        }
    }
}

pub enum Event {
    /// The message counts against its sender's receive limit until `permit` is dropped.
    Message { peer: Peer, channel: Channel, bytes: Bytes, permit: Permit },
    /// The last connection to these identities has closed, or the route to one has failed.
    Disconnected(Peer),
}

/// Totals of one channel, without framing.
#[derive(Default)]
pub struct Traffic {
    pub sent_bytes: AtomicU64,
    pub received_bytes: AtomicU64,
    /// Messages that exceeded a send or receive limit.
    pub dropped_messages: AtomicU64,
    /// See [`Transport::record_unknown_message`].
    pub unknown_messages: AtomicU64,
}

/// A handle to the network thread. Dropping the last one closes every connection.
#[derive(Clone)]
pub struct Network {
    mesh: Arc<Mesh>,
    commands: mpsc::UnboundedSender<Command>,
    search_addresses: watch::Sender<Option<Vec<String>>>,
    dispatch_budget: Arc<Budget>,
    local_address: SocketAddr,
}

impl Network {
    /// Listens and starts the threads, which call `handle_event`. That must not block.
    pub fn start(
        settings: Settings,
        handle_event: impl Fn(Event) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder
            .enable_all()
            .thread_name("resolver")
            .max_blocking_threads(MAX_RESOLVER_THREADS)
            .build()?;
        let listener = {
            let _context = runtime.enter();
            tcp::bind_peer_listener(settings.listen_address)?
        };
        let (commands, receiver) = mpsc::unbounded_channel();
        let (search_addresses, search_receiver) = watch::channel(None);
        let (relay, relay_inputs) = RelayHandle::new();
        let handshakes = HandshakeThread::start(settings.lower_thread_priority)?;
        let mesh = Arc::new(Mesh::new(settings, relay, handshakes, Box::new(handle_event))?);
        let network = Self {
            mesh: mesh.clone(),
            commands,
            search_addresses,
            dispatch_budget: Budget::new(MAX_DISPATCH_BYTES),
            local_address: listener.local_addr()?,
        };
        let relay_mesh = mesh.clone();
        let run_router = move || relay_mesh.run_router(&relay_inputs);
        std::thread::Builder::new().name("relay".into()).spawn(run_router)?;
        std::thread::Builder::new().name("network".into()).spawn(move || {
            runtime.spawn(listener::accept_connections(mesh.clone(), listener));
            runtime.spawn(mesh.clone().check_connections());
            runtime.spawn(search::run_searches(mesh.clone(), search_receiver));
            runtime.block_on(mesh.handle_commands(receiver));
        })?;
        Ok(network)
    }

    /// Replaces the peers to stay connected to. They never count as observers. If this node is one of
    /// them, it relays messages with the others. An identity may have several addresses.
    pub fn set_peers(&self, peers: Vec<(PublicKey, String)>) {
        self.commands.send(Command::SetPeers(peers)).ok();
    }

    /// While `extra_addresses` is `Some`, periodically dials every address of those names, of the seeds
    /// and of the listed peers, and accepts any node of this chain there.
    pub fn set_peer_search(&self, extra_addresses: Option<Vec<String>>) {
        self.search_addresses.send_replace(extra_addresses);
    }

    /// Proves the identities of `keyring` on every connection, in place of the previous ones.
    pub fn set_keyring(&self, keyring: Keyring) {
        self.set_leased_keyring(keyring, 0);
    }

    /// Like [`Self::set_keyring`], and replaces [`Settings::lease_number`]. With another number, the
    /// keys that a duplicate process has taken are usable again.
    pub fn set_leased_keyring(&self, keyring: Keyring, lease_number: u64) {
        self.commands.send(Command::SetKeyring { keyring, lease_number }).ok();
    }

    /// The direct peers learn `activity` in turn, 32 in each tenth of a heartbeat interval.
    pub fn set_activity(&self, activity: Activity) {
        *self.mesh.activity.lock() = Some(activity);
        self.mesh.duplicates.lock().priority.has_recovered |=
            matches!(activity, Activity::Committing | Activity::Waiting);
    }

    /// Returns another process that runs one of this node's identity keys.
    pub fn find_duplicate_process(&self) -> Option<DuplicateProcess> {
        self.mesh.find_duplicate()
    }

    /// Waits until another process takes one of this node's keys. The node then has no peers until
    /// it sets a keyring without that key.
    pub async fn wait_for_key_loss(&self) {
        self.mesh.key_loss.notified().await;
    }

    /// Returns `keyring` without the keys that another process has taken.
    pub fn exclude_lost_keys(&self, keyring: &Keyring) -> Keyring {
        let lost_identities = &self.mesh.duplicates.lock().lost_identities;
        let keys = keyring.0.iter().zip(keyring.iter_identities());
        let retained = keys.filter(|(_, identity)| !lost_identities.contains(identity));
        Keyring(retained.map(|(signer, _)| signer.clone()).collect())
    }

    pub fn get_presence(&self, identity: &PublicKey) -> Presence {
        match self.mesh.find_connection(identity) {
            Some(connection) => connection.get_presence(),
            None if self.is_connected(identity) => Presence::Connected(None),
            None => Presence::Unreachable,
        }
    }

    /// Returns all identities of the direct peer that has `identity`, in the order of its keyring.
    pub fn find_peer(&self, identity: &PublicKey) -> Option<Peer> {
        Some(self.mesh.find_connection(identity)?.get_peer())
    }

    /// Returns the release that a direct peer has stated in its handshake.
    pub fn find_software_version(&self, identity: &PublicKey) -> Option<String> {
        Some(self.mesh.find_connection(identity)?.program.release.to_string())
    }

    /// Returns why the last handshake with a listed peer failed, if its address responded.
    pub fn get_refusal(&self, identity: &PublicKey) -> Option<String> {
        self.mesh.refusals.lock().get(identity).cloned()
    }

    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Counts the validators that are reached only through relays.
    pub fn get_relayed_peer_count(&self) -> usize {
        self.mesh.relay.round_trips.load().len()
    }

    /// Whether `validators` reach their quorums through this node, which should then keep running.
    pub fn is_needed_as_relay(&self, validators: &ValidatorSet) -> bool {
        handoff_relay::does_quorum_depend_on(&self.mesh.relay.forwarded_routes.load(), validators)
    }

    /// Counts the direct connections.
    pub fn get_peer_count(&self) -> usize {
        self.mesh.routes.load().peers.len()
    }

    /// Counts the control messages, the relay packets and the streams' messages that only a later
    /// protocol version defines. [`Traffic::unknown_messages`] counts those inside a channel.
    pub fn get_unknown_frame_count(&self) -> u64 {
        self.mesh.unknown_frame_count.load(Ordering::Relaxed)
    }

    pub fn get_traffic(&self, channel: Channel) -> &Traffic {
        &self.mesh.traffic[channel as usize]
    }
}

impl Transport for Network {
    fn send(&mut self, recipients: &[PublicKey], channel: Channel, message: Vec<u8>) {
        let (stream, message) = (Stream::Direct(channel), Bytes::from(message));
        let is_valid = message.len() <= stream.get_max_message_bytes();
        if is_valid {
            self.mesh.send_relayed(recipients, channel, &message);
        }
        if is_valid && channel == Channel::Consensus {
            self.mesh.send(recipients, stream, &message);
        } else if is_valid && !self.dispatch_budget.is_exhausted() {
            let _permit = self.dispatch_budget.acquire(message.len());
            let recipients = recipients.to_vec();
            self.commands.send(Command::Send { recipients, channel, message, _permit }).ok();
        } else {
            self.get_traffic(channel).dropped_messages.fetch_add(1, Ordering::Relaxed);
        }
    }

    fn list_needed_relays(&self) -> Vec<PublicKey> {
        self.mesh.relay.needed_relays.load().iter().copied().collect()
    }

    fn get_round_trip(&self, peer: &PublicKey) -> Option<Duration> {
        let direct = self
            .mesh
            .routes
            .load()
            .by_identity
            .get(peer)
            .map(|connection| connection.get_round_trip());
        direct.or_else(|| self.mesh.relay.round_trips.load().get(peer).copied())
    }

    fn get_source(&self, peer: &PublicKey) -> Option<PeerSource> {
        self.mesh.find_connection(peer)?.source
    }

    fn find_versions(&self, peer: &PublicKey) -> Option<VersionRange> {
        let direct = self.mesh.find_connection(peer).map(|connection| connection.program.versions);
        direct.or_else(|| self.mesh.relay.versions.load().get(peer).copied())
    }

    fn record_unknown_message(&self, channel: Channel) {
        self.get_traffic(channel).unknown_messages.fetch_add(1, Ordering::Relaxed);
    }

    fn find_seed(&self, address: &str) -> Option<PublicKey> {
        let (identity, instance_id) = *self.mesh.seed_identities.load().get(address)?;
        (self.mesh.find_connection(&identity)?.instance_id == instance_id?).then_some(identity)
    }

    fn list_peers(&self) -> Vec<PublicKey> {
        let (routes, round_trips) = (self.mesh.routes.load(), self.mesh.relay.round_trips.load());
        let relayed = round_trips.keys().filter(|peer| !routes.by_identity.contains_key(peer));
        let mut peers: Vec<_> = routes.peers.iter().chain(relayed).copied().collect();
        peers.sort_unstable();
        peers
    }
}
