//! The set of connections: which identity each one serves, and which ones to close.
//!
//! Only the network thread changes the table. It publishes immutable [`Routes`], so senders take
//! no shared lock. An identity is routed to the newest connection that proved it, so a restarted
//! peer replaces its dead connection at once. A higher [lease number](Settings::lease_number) takes
//! precedence over that.

use std::collections::{HashMap, HashSet};
use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::{Arc, Weak};
use std::time::Duration;

use arc_swap::ArcSwap;
use bytes::Bytes;
use handoff_signer::Keyring;
use handoff_types::{Channel, Peer, PeerSource, PublicKey, Randomness, select_evicted_index};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, mpsc};
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::sleep;
use tokio_rustls::{TlsAcceptor, TlsConnector};
use tokio_util::sync::CancellationToken;

use crate::budget::{Budget, Permit};
use crate::buffers::limit_buffers;
use crate::connection::Connection;
use crate::descriptors::ConnectionLimits;
use crate::dialer::{MAX_CONCURRENT_DIALS, Target, maintain_connection};
use crate::duplicates::{DuplicateState, PROBE_INTERVAL};
use crate::framing::Stream;
use crate::handshake::Session;
use crate::handshake_thread::HandshakeThread;
use crate::heartbeats::{FailureDetector, TICKS_PER_INTERVAL, sample_items};
use crate::inbound::{Quota, SharedBudgets};
use crate::program::Program;
use crate::reachability::ReachabilityState;
use crate::read_turns::ReadTurns;
use crate::reader::Reader;
use crate::relay::{RelayHandle, RelayInput};
use crate::warm_up::start_warm_ups;
use crate::{Activity, Event, Settings, Traffic, tls};

const RECIPIENTS_PER_TURN: usize = 8;
/// Every node changes its activity at a stall, so each tells only this many peers in a tick.
const ACTIVITY_REPORTS_PER_TICK: usize = 32;

pub(crate) enum Command {
    Send { recipients: Vec<PublicKey>, channel: Channel, message: Bytes, _permit: Permit },
    SetPeers(Vec<(PublicKey, String)>),
    SetKeyring { keyring: Keyring, lease_number: u64 },
}

#[derive(Default)]
pub(crate) struct Routes {
    /// The hash function is seeded and quick, since consensus looks up every validator many times a second.
    pub(crate) by_identity: foldhash::HashMap<PublicKey, Arc<Connection>>,
    /// One identity of each connection, sorted.
    pub(crate) peers: Vec<PublicKey>,
}

/// The identity and the instance id of the process that the last dial of a seed reached. The id is
/// `None` while the seed's name does not resolve to the dialed address.
type SeedIdentity = (PublicKey, Option<u128>);

struct Slot {
    connection: Arc<Connection>,
    /// The loser of a tie-break. It is read for one more interval, since the other end may still
    /// be using it.
    duplicate: Weak<Connection>,
}

#[derive(Default)]
pub(crate) struct Table {
    /// Oldest first.
    slots: Vec<Slot>,
    listed_addresses: HashMap<PublicKey, Vec<String>>,
    seed_identities: HashMap<String, SeedIdentity>,
    /// The quotas of listed identities and seeds. A quota outlives its connections.
    quotas: HashMap<PublicKey, Arc<Quota>>,
}

impl Table {
    pub(crate) fn is_listed(&self, identity: &PublicKey) -> bool {
        self.listed_addresses.contains_key(identity)
            || self.seed_identities.values().any(|(seed, _)| seed == identity)
    }

    fn iter_observers(&self) -> impl Iterator<Item = &Arc<Connection>> {
        let connections = self.slots.iter().map(|slot| &slot.connection);
        connections.filter(|connection| connection.is_observer())
    }

    fn get_limits(&self, settings: &Settings) -> ConnectionLimits {
        let listed_count = self.listed_addresses.len() + settings.seeds.len();
        ConnectionLimits::new(settings.max_descriptors, listed_count, settings.max_observers)
    }
}

pub(crate) struct Mesh {
    pub(crate) settings: Settings,
    pub(crate) keyring: ArcSwap<Keyring>,
    /// `lease_number` is stored before `keyring`, and loaded after it.
    pub(crate) lease_number: AtomicU64,
    pub(crate) program: Program,
    pub(crate) instance_id: u128,
    pub(crate) dial_count: AtomicU64,
    pub(crate) dial_slots: Semaphore,
    pub(crate) connector: TlsConnector,
    pub(crate) acceptor: TlsAcceptor,
    pub(crate) routes: ArcSwap<Routes>,
    /// A copy of the table's, for threads of low priority, which must not take its lock.
    pub(crate) seed_identities: ArcSwap<HashMap<String, SeedIdentity>>,
    pub(crate) traffic: [Traffic; 3],
    /// See [`crate::Network::get_unknown_frame_count`].
    pub(crate) unknown_frame_count: AtomicU64,
    pub(crate) budgets: SharedBudgets,
    pub(crate) read_turns: ReadTurns,
    /// Counts each message in the send queues once, however many of them share it.
    unsent_budget: Arc<Budget>,
    pub(crate) relay: RelayHandle,
    pub(crate) handshakes: HandshakeThread,
    /// The listed identities whose first dial has not ended. The router seeks no route to them yet.
    pub(crate) first_dials: Mutex<HashSet<PublicKey>>,
    pub(crate) handle_event: Box<dyn Fn(Event) + Send + Sync>,
    pub(crate) activity: Mutex<Option<Activity>>,
    /// The listed identities whose last connection was closed while they were silent. Threads of low
    /// priority read it.
    timed_out_identities: ArcSwap<HashSet<PublicKey>>,
    /// Why the last handshake failed, for each identity that is being dialed.
    pub(crate) refusals: Mutex<HashMap<PublicKey, String>>,
    pub(crate) duplicates: Mutex<DuplicateState>,
    pub(crate) reachability: Mutex<ReachabilityState>,
    /// Notified when another process takes one of this node's keys.
    pub(crate) key_loss: Notify,
    /// Notified when the keyring changes, which may lift the refusal of this node as an observer.
    pub(crate) keyring_change: Notify,
    /// Cancelled once this node has probed its own address, or knows that it has none.
    pub(crate) has_probed: CancellationToken,
    table: Mutex<Table>,
}

impl Mesh {
    pub(crate) fn new(
        mut settings: Settings,
        relay: RelayHandle,
        handshakes: HandshakeThread,
        handle_event: Box<dyn Fn(Event) + Send + Sync>,
    ) -> io::Result<Self> {
        let (connector, acceptor) = tls::create_endpoints()?;
        let instance_id = u128::from_le_bytes(Randomness::from_os().sample_bytes());
        Ok(Self {
            // Moved out, so that keys are erased once they leave the keyring.
            keyring: ArcSwap::from_pointee(Keyring(std::mem::take(&mut settings.keyring.0))),
            lease_number: settings.lease_number.into(),
            program: Program::new(settings.versions),
            settings,
            instance_id,
            dial_count: AtomicU64::new(0),
            dial_slots: Semaphore::new(MAX_CONCURRENT_DIALS),
            connector,
            acceptor,
            routes: ArcSwap::default(),
            seed_identities: ArcSwap::default(),
            traffic: Default::default(),
            unknown_frame_count: AtomicU64::new(0),
            budgets: SharedBudgets::new(),
            read_turns: ReadTurns::new(),
            unsent_budget: Budget::new(usize::MAX),
            relay,
            handshakes,
            first_dials: Mutex::default(),
            handle_event,
            activity: Mutex::default(),
            timed_out_identities: ArcSwap::default(),
            refusals: Mutex::default(),
            duplicates: Mutex::new(DuplicateState::new(instance_id)),
            reachability: Mutex::default(),
            key_loss: Notify::new(),
            keyring_change: Notify::new(),
            has_probed: CancellationToken::new(),
            table: Mutex::default(),
        })
    }

    pub(crate) fn find_connection(&self, identity: &PublicKey) -> Option<Arc<Connection>> {
        self.routes.load().by_identity.get(identity).cloned()
    }

    /// `identities` is empty for the dial of a seed, which may reach any identity.
    pub(crate) fn has_timed_out(&self, identities: &[PublicKey]) -> bool {
        let timed_out_identities = self.timed_out_identities.load();
        match identities {
            [] => !timed_out_identities.is_empty(),
            _ => identities.iter().any(|identity| timed_out_identities.contains(identity)),
        }
    }

    /// Adds `identities`, and removes those that are unlisted or have a connection.
    fn update_timed_out_identities(&self, identities: &[PublicKey]) {
        let (table, previous) = (self.table.lock(), self.timed_out_identities.load_full());
        let retained = (previous.iter().chain(identities)).filter(|identity| {
            table.is_listed(identity) && self.find_connection(identity).is_none()
        });
        let retained: HashSet<_> = retained.copied().collect();
        if retained != *previous {
            self.timed_out_identities.store(Arc::new(retained));
        }
    }

    pub(crate) fn get_limits(&self) -> ConnectionLimits {
        self.table.lock().get_limits(&self.settings)
    }

    pub(crate) fn send(&self, recipients: &[PublicKey], stream: Stream, message: &Bytes) {
        let channel = stream.get_channel().expect("control messages are sent on one connection");
        let (routes, traffic) = (self.routes.load(), &self.traffic[channel as usize]);
        let message = &self.unsent_budget.charge_message(message.clone());
        for connection in recipients.iter().filter_map(|key| routes.by_identity.get(key)) {
            if connection.send(stream, message) {
                traffic.sent_bytes.fetch_add(message.len() as u64, Relaxed);
            } else {
                traffic.dropped_messages.fetch_add(1, Relaxed);
            }
        }
    }

    /// Applies `change`, closes superseded connections and excess observers, and publishes routes.
    pub(crate) fn update_table(&self, change: impl FnOnce(&mut Table)) {
        let mut table = self.table.lock();
        change(&mut table);
        self.follow_seed_rotations(&mut table);
        let by_identity = HashMap::with_capacity_and_hasher(table.slots.len(), Default::default());
        let mut routes = Routes { by_identity, peers: Vec::new() };
        let mut quotas = std::mem::take(&mut table.quotas);
        quotas.retain(|identity, _| table.is_listed(identity));
        let mut connections: Vec<_> = table.slots.iter().map(|slot| &slot.connection).collect();
        connections.sort_by_key(|connection| connection.lease_number.load(Relaxed));
        for connection in connections.into_iter().rev() {
            let mut identities = connection.get_peer().get_identities().to_vec();
            identities.retain(|identity| !routes.by_identity.contains_key(identity));
            routes
                .by_identity
                .extend(identities.iter().map(|identity| (*identity, connection.clone())));
            // Only the connection that an identity is routed to gets its status and its quota.
            if let Some(listed) = identities.iter().find(|identity| table.is_listed(identity)) {
                let quota = quotas.entry(*listed).or_insert_with(|| Quota::new(false));
                // A store visits every thread, and this loop runs for each new connection.
                if !Arc::ptr_eq(&connection.quota.load(), quota) {
                    connection.quota.store(quota.clone());
                }
            } else if !connection.is_observer() {
                connection.quota.store(Quota::new(true));
            }
            match identities.first() {
                Some(oldest_identity) => routes.peers.push(*oldest_identity),
                None => connection.close("a newer connection proved its identities"),
            }
        }
        table.quotas = quotas;
        let mut observers: Vec<_> =
            table.iter_observers().filter(|observer| !observer.closed.is_cancelled()).collect();
        while observers.len() > table.get_limits(&self.settings).max_observers
            && let Some(index) =
                select_evicted_index(observers.iter().map(|observer| observer.source))
        {
            observers.remove(index).close("max_observers");
        }
        routes.peers.sort_unstable();
        self.routes.store(Arc::new(routes));
        self.relay.report_link_change();
    }

    pub(crate) fn is_listed(&self, peer: &Peer) -> bool {
        let table = self.table.lock();
        peer.get_identities().iter().any(|identity| table.is_listed(identity))
    }

    /// An observer is admitted to a free slot, or to one of a source that has more than its own.
    pub(crate) fn is_admissible(&self, peer: &Peer, source: PeerSource) -> bool {
        self.is_listed(peer) || {
            let table = self.table.lock();
            let others = || table.iter_observers().filter(|other| other.get_peer() != *peer);
            let sources = others().map(|other| other.source).chain([Some(source)]);
            let other_count = others().count();
            other_count < table.get_limits(&self.settings).max_observers
                || select_evicted_index(sources) != Some(other_count)
        }
    }

    /// Lists the addresses of the seeds and of the listed peers.
    pub(crate) fn list_known_addresses(&self) -> Vec<String> {
        let table = self.table.lock();
        table.listed_addresses.values().flatten().chain(&self.settings.seeds).cloned().collect()
    }

    /// Whether this node or a connected peer is listed at `address`. After a key rotation, the list
    /// may still name a retired identity there.
    pub(crate) fn is_address_in_use(&self, address: &str) -> bool {
        let (table, keyring) = (self.table.lock(), self.keyring.load());
        let mut listed = table
            .listed_addresses
            .iter()
            .filter(|(_, listed)| listed.iter().any(|listed| listed == address));
        listed.any(|(key, _)| keyring.has_identity(key) || self.find_connection(key).is_some())
    }

    /// A connection survives a key rotation, so no dial reveals the seed's new identity.
    fn follow_seed_rotations(&self, table: &mut Table) {
        for (identity, _) in table.seed_identities.values_mut() {
            let Some(connection) = self.find_connection(identity) else { continue };
            let peer = connection.get_peer();
            if !peer.get_identities().contains(identity) {
                *identity = peer.get_identity();
            }
        }
        if **self.seed_identities.load() != table.seed_identities {
            self.seed_identities.store(Arc::new(table.seed_identities.clone()));
        }
    }

    pub(crate) fn set_seed_identity(&self, address: &str, identity: SeedIdentity) {
        let identities = &mut self.table.lock().seed_identities;
        identities.insert(address.to_owned(), identity);
        self.seed_identities.store(Arc::new(identities.clone()));
    }

    pub(crate) fn set_seed_instance_id(&self, address: &str, instance_id: Option<u128>) {
        let identities = &mut self.table.lock().seed_identities;
        identities.entry(address.to_owned()).and_modify(|(_, id)| *id = instance_id);
        self.seed_identities.store(Arc::new(identities.clone()));
    }

    pub(crate) fn add_session(self: &Arc<Self>, session: Session) {
        if !self.is_enabled() {
            return;
        }
        let (keyring, proven_keyring) = (self.keyring.load_full(), session.keyring.clone());
        let connection = Connection::new(session);
        if !Arc::ptr_eq(&keyring, &proven_keyring) {
            connection.send_identities(&keyring, self.lease_number.load(Acquire));
        }
        connection.send_ping();
        let activity = *self.activity.lock();
        activity.inspect(|activity| connection.send_activity(*activity));
        self.update_table(|table| self.insert_connection(table, connection.clone()));
        self.update_timed_out_identities(&[]);
        let mesh = self.clone();
        tokio::spawn(async move {
            // The reader is a task of its own, so that a message does not poll the other two futures.
            let (reader_mesh, reader_connection, mut readers) =
                (mesh.clone(), connection.clone(), JoinSet::new());
            readers.spawn(async move {
                Reader::new(&reader_mesh, &reader_connection).read_messages().await
            });
            let result = tokio::select! {
                biased;
                () = connection.closed.cancelled() => Ok(()),
                Some(result) = readers.join_next() => result.unwrap_or_else(|error| Err(error.into())),
                result = connection.write_backlog() => result,
            };
            drop(readers);
            if let Err(error) = result {
                connection.close(error);
            }
            mesh.remove_connection(&connection);
        });
    }

    fn insert_connection(&self, table: &mut Table, mut connection: Arc<Connection>) {
        let same_process = table.slots.iter_mut().find(|Slot { connection: other, .. }| {
            other.instance_id == connection.instance_id
                && other.get_peer() == connection.get_peer()
                && !other.closed.is_cancelled()
        });
        let Some(slot) = same_process else {
            return table.slots.push(Slot { connection, duplicate: Weak::new() });
        };
        if connection.rank > slot.connection.rank {
            std::mem::swap(&mut connection, &mut slot.connection);
        } else {
            // If the peer dialed because it lost the winner, this provokes a reset.
            slot.connection.send_ping();
        }
        // Either of the two may be the new one, which has no validator's quota yet.
        if connection.is_observer() {
            connection.quota.store(slot.connection.quota.load_full());
        }
        let earlier_duplicate = std::mem::replace(&mut slot.duplicate, Arc::downgrade(&connection));
        earlier_duplicate.upgrade().inspect(|duplicate| duplicate.close("duplicate"));
        let grace_period = self.settings.heartbeat_interval;
        tokio::spawn(async move {
            connection.closed.run_until_cancelled(sleep(grace_period)).await;
            connection.close("duplicate");
        });
    }

    /// Forgets a closed connection and reports the identities that are left without one.
    pub(crate) fn remove_connection(&self, connection: &Arc<Connection>) {
        let is_closed_slot = |slot: &Slot| Arc::ptr_eq(&slot.connection, connection);
        let Some(index) = self.table.lock().slots.iter().position(is_closed_slot) else { return };
        self.update_table(|table| {
            let duplicate = table.slots.remove(index).duplicate.upgrade();
            duplicate.inspect(|duplicate| duplicate.close("duplicate"));
        });
        let mut identities = connection.get_peer().get_identities().to_vec();
        identities.retain(|identity| self.find_connection(identity).is_none());
        if connection.liveness.lock().is_silent() {
            self.update_timed_out_identities(&identities);
        }
        if !identities.is_empty() {
            (self.handle_event)(Event::Disconnected(Peer::new(identities)));
        }
    }

    /// Detects silent peers, reports this node's activity and enforces the limits on buffers.
    pub(crate) async fn check_connections(self: Arc<Self>) {
        let mut randomness = Randomness::from_os();
        let mut failure_detector = FailureDetector::default();
        loop {
            sleep(self.settings.heartbeat_interval / TICKS_PER_INTERVAL).await;
            let mut connections: Vec<_> =
                self.table.lock().slots.iter().map(|slot| slot.connection.clone()).collect();
            self.report_missing_validators(&connections);
            failure_detector.run_tick(&connections, &mut randomness);
            start_warm_ups(&connections, &mut randomness);
            let activity = *self.activity.lock();
            if let Some(activity) = activity {
                let is_outdated =
                    |connection: &&Arc<Connection>| !connection.has_sent_activity(activity);
                let outdated = connections.iter().filter(is_outdated).collect();
                for connection in sample_items(outdated, ACTIVITY_REPORTS_PER_TICK, &mut randomness)
                {
                    connection.send_activity(activity);
                }
            }
            connections
                .extend(self.table.lock().slots.iter().filter_map(|slot| slot.duplicate.upgrade()));
            limit_buffers(&connections, self.unsent_budget.get_used_bytes());
        }
    }

    pub(crate) async fn handle_commands(
        self: Arc<Self>,
        mut commands: mpsc::UnboundedReceiver<Command>,
    ) {
        for address in self.settings.seeds.iter().cloned() {
            tokio::spawn(maintain_connection(self.clone(), Target { address, identity: None }));
        }
        let (mut dialers, mut listed_peers) = (HashMap::new(), None);
        while let Some(command) = commands.recv().await {
            match command {
                Command::Send { recipients, channel, message, _permit } => {
                    // Consensus messages are read between the parts of a background broadcast.
                    for part in recipients.chunks(RECIPIENTS_PER_TURN) {
                        self.send(part, Stream::Direct(channel), &message);
                        if part.len() == RECIPIENTS_PER_TURN {
                            tokio::task::yield_now().await;
                        }
                    }
                }
                Command::SetPeers(peers) => {
                    listed_peers = Some(peers.clone());
                    self.set_peers(peers, &mut dialers, Duration::ZERO)
                }
                Command::SetKeyring { keyring, lease_number } => {
                    for Slot { connection, .. } in &self.table.lock().slots {
                        connection.send_identities(&keyring, lease_number);
                    }
                    let previous_number = self.lease_number.swap(lease_number, Release);
                    self.relay.post_input(RelayInput::Keyring(keyring.clone()));
                    self.keyring.store(Arc::new(keyring));
                    if previous_number == lease_number {
                        continue;
                    }
                    self.forget_duplicates();
                    if let Some(peers) = listed_peers.clone() {
                        // The previous holder of the lease gets time to give up the keys.
                        self.set_peers(peers, &mut dialers, PROBE_INTERVAL);
                        self.keyring_change.notify_waiters();
                    }
                }
            }
        }
        self.relay.post_input(RelayInput::Stop);
    }

    fn set_peers(
        self: &Arc<Self>,
        mut peers: Vec<(PublicKey, String)>,
        dialers: &mut HashMap<(Target, bool), JoinHandle<()>>,
        first_probe_delay: Duration,
    ) {
        let mut listed_addresses = HashMap::<_, Vec<_>>::new();
        for (identity, address) in &peers {
            listed_addresses.entry(*identity).or_default().push(address.clone());
        }
        let validator_count = listed_addresses.len();
        self.update_table(|table| table.listed_addresses = listed_addresses);
        self.budgets.set_validator_count(validator_count + self.settings.seeds.len());
        self.relay.post_input(RelayInput::Members(peers.iter().map(|peer| peer.0).collect()));
        if let missing_descriptors @ 1.. = self.get_limits().missing_descriptors {
            tracing::error!(validator_count, missing_descriptors, "raise the limit on open files");
        }
        let keyring = self.keyring.load();
        let mut obsolete_dialers = std::mem::take(dialers);
        match peers.iter().position(|(identity, _)| keyring.has_identity(identity)) {
            // Each node dials in another order, so that no peer gets all handshakes at once.
            Some(own_index) => peers.rotate_left(own_index),
            None => self.has_probed.cancel(),
        }
        for (identity, address) in peers {
            let key =
                (Target { address, identity: Some(identity) }, keyring.has_identity(&identity));
            dialers.entry(key).or_insert_with_key(|key @ (target, is_own)| {
                let start = || match is_own {
                    true => tokio::spawn(
                        self.clone().probe_own_address(target.clone(), first_probe_delay),
                    ),
                    false => tokio::spawn(maintain_connection(self.clone(), target.clone())),
                };
                obsolete_dialers.remove(key).unwrap_or_else(start)
            });
        }
        obsolete_dialers.values().for_each(JoinHandle::abort);
    }
}

#[cfg(test)]
mod tests {
    use handoff_types::ChainId;

    use super::*;
    use crate::Network;
    use crate::dialer::dial_addresses;

    #[tokio::test]
    async fn partial_messages_of_a_duplicate_connection_count_against_the_buffer_limit() {
        let heartbeat_interval = Duration::from_secs(30);
        let [server, client] = [1, 2].map(|seed| {
            let keyring = Keyring::from_seeds(&[[seed; 32]]);
            let defaults =
                Settings::new(ChainId::from_name("test"), keyring, ([127, 0, 0, 1], 0).into());
            let settings = Settings { max_observers: 1, heartbeat_interval, ..defaults };
            Network::start(settings, drop).unwrap()
        });
        let address = server.get_local_address().to_string();
        let _first_session = dial_addresses(&client.mesh, &address, None).await.unwrap();
        let _second_session = dial_addresses(&client.mesh, &address, None).await.unwrap();
        let find_duplicate = || server.mesh.table.lock().slots.first()?.duplicate.upgrade();
        let fill_duplicate = async {
            let mut duplicate = None;
            while !duplicate
                .as_ref()
                .is_some_and(|connection: &Arc<Connection>| connection.closed.is_cancelled())
            {
                duplicate = duplicate.or_else(find_duplicate);
                duplicate.iter().for_each(|connection| {
                    connection.partial_message_bytes.store(129 << 20, Relaxed)
                });
                sleep(Duration::from_millis(10)).await;
            }
        };
        // The grace period of a duplicate is a whole interval.
        let result = tokio::time::timeout(heartbeat_interval / 2, fill_duplicate).await;
        result.expect("the duplicate is still open");
        assert_eq!(server.get_peer_count(), 1);
    }
}
