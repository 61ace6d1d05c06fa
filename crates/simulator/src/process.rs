//! One machine, and the process that may be running on it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use handoff_crypto::{VerificationWork, get_thread_work};
use handoff_engine::*;
use handoff_relay::Router;
use handoff_signer::Keyring;
use handoff_storage::{MemoryDisk, Storage};
use handoff_types::*;

use crate::NodeIndex;
use crate::byzantine::Adversary;
use crate::clocks::ClockSkew;
use crate::leader_faults::ProposalThrottle;
use crate::network::Network;
use crate::relay::Relay;
use crate::resources::ResourceMeter;
use crate::signing::SigningHistory;
use crate::witnesses::MemoryWitnessStore;

/// The node to which `retained_log_entries` applies.
pub(crate) const PRUNING_NODE: crate::NodeIndex = 2;

pub struct Node {
    /// The index of its account. Twins have the same one.
    pub owner: usize,
    pub keyring: Keyring,
    /// Whether no transaction names the newest keys in `keyring` yet.
    pub has_unregistered_keys: bool,
    /// The keys that rotations generated on this machine.
    pub generated_keys: Vec<PublicKey>,
    pub disk: MemoryDisk,
    pub backup: MemoryDisk,
    pub options: Options,
    /// `options` has the same store.
    pub witness_store: Arc<MemoryWitnessStore>,
    pub process: Option<Process>,
    /// The router of the last process.
    pub(crate) relay: Option<Relay>,
    /// Counts the starts, so that the events of an earlier process are ignored.
    pub generation: u32,
    pub clock_skew: ClockSkew,
    pub actor_delays: BTreeMap<ActorId, Duration>,
    pub paused_until: Duration,
    /// What follows the disk failure that is scheduled, if there is one.
    pub armed_crash: Option<Crash>,
    /// `None` for a validator that may contradict itself.
    pub signing: Option<SigningHistory>,
    pub adversary: Option<Adversary>,
    pub throttle: Option<ProposalThrottle>,
    /// The chain's height when the disk was lost. The node counts against the 1/3 budget until it
    /// signs again, which shows that its nonce has committed and that its disk records this.
    pub lost_disk_at: Option<Height>,
    /// This is false after the restore of a copy since which the node has signed nothing.
    pub is_nonce_required: bool,
    /// The vote counter that the node would have if it had never lost it.
    pub highest_vote_counter: (Epoch, Round),
    /// The node has left the set and is gone for good.
    pub is_removed: bool,
}

impl Node {
    pub fn is_faulty(&self) -> bool {
        self.signing.is_none() || self.lost_disk_at.is_some()
    }
}

#[derive(Clone, Copy)]
pub struct Crash {
    pub is_power_loss: bool,
    pub downtime: Duration,
}

pub struct Process {
    pub started_at: Duration,
    pub actors: Actors,
    pub mailboxes: BTreeMap<ActorId, Mailbox>,
    pub storage: Storage,
    pub meter: ResourceMeter,
    pub status: Option<ReplicaStatus>,
    pub dkg_status: Option<handoff_dkg::DkgStatus>,
    pub sync_status: handoff_sync::SyncStatus,
    pub checkpoint: Option<Checkpoint>,
    /// For each read, by id, the height that its response must reach.
    pub read_heights: Vec<Height>,
    pub completed_read_count: usize,
}

#[derive(Default)]
pub struct Mailbox {
    pub queue: VecDeque<Input>,
    /// The time of the one scheduled step that is not obsolete.
    pub wake_at: Option<Duration>,
    /// Whether the actor's last step still waits for CPU time or for a sync.
    pub is_busy: bool,
}

impl Process {
    /// The larger of the journal's and the archive's unprocessed input.
    pub fn get_backlog_bytes(&self) -> usize {
        let sum_bytes = |actor_id| {
            let inputs = self.mailboxes[&actor_id].queue.iter();
            inputs.map(|input| input.get_overflow_policy().get_backlog_bytes()).sum::<usize>()
        };
        sum_bytes(ActorId::Journal).max(sum_bytes(ActorId::Archive))
    }

    pub fn new(engine: Engine, started_at: Duration) -> Self {
        Self {
            started_at,
            actors: engine.actors,
            mailboxes: ActorId::ALL.map(|actor_id| (actor_id, Mailbox::default())).into(),
            storage: engine.storage,
            meter: ResourceMeter::new(),
            status: None,
            dkg_status: None,
            sync_status: Default::default(),
            checkpoint: None,
            read_heights: Vec::new(),
            completed_read_count: 0,
        }
    }
}

pub fn create_initialized_disk(segment_bytes: u64) -> MemoryDisk {
    let disk = MemoryDisk::with_segment_bytes(segment_bytes);
    Storage::initialize(Arc::new(disk.clone())).expect("the disk is empty");
    disk
}

pub enum Output {
    Send { recipients: Vec<PublicKey>, channel: Channel, bytes: Vec<u8> },
    Post(Box<Input>),
    Notify(Box<Notification>),
}

impl Output {
    /// Returns the number of log entries, if this output reports the execution of a block.
    pub fn count_executed_entries(&self) -> Option<usize> {
        let Self::Notify(notification) = self else { return None };
        let Notification::Executed(block) = &**notification else { return None };
        Some(block.entries.len())
    }
}

/// Collects what an actor does in one step.
pub struct StepHost<'a> {
    pub network: &'a Network,
    pub router: &'a Router,
    pub node: NodeIndex,
    pub now: Duration,
    pub monotonic: Duration,
    pub clocks: ClockReading,
    pub is_storage_backlogged: bool,
    /// Each has the total work of the thread at that point of the step.
    pub outputs: Vec<(Output, VerificationWork)>,
}

impl StepHost<'_> {
    fn push_output(&mut self, output: Output) {
        self.outputs.push((output, get_thread_work()));
    }
}

impl Transport for StepHost<'_> {
    fn send(&mut self, recipients: &[PublicKey], channel: Channel, bytes: Vec<u8>) {
        self.push_output(Output::Send { recipients: recipients.to_vec(), channel, bytes });
    }

    fn get_round_trip(&self, peer: &PublicKey) -> Option<Duration> {
        match self.network.iter_connected(self.node, peer, self.now).next() {
            Some(remote) => Some(self.network.measure_round_trip(self.node, remote, self.now)),
            None => self.router.get_round_trip(peer),
        }
    }

    fn list_needed_relays(&self) -> Vec<PublicKey> {
        self.router.list_needed_relays().into_iter().collect()
    }

    fn find_versions(&self, peer: &PublicKey) -> Option<handoff_types::VersionRange> {
        let remote = self.network.nodes_by_identity.get(peer)?.first()?;
        Some(self.network.endpoints[*remote].versions)
    }

    fn list_peers(&self) -> Vec<PublicKey> {
        let endpoints = self.network.endpoints.iter().enumerate();
        let connected =
            endpoints.filter(|(node, _)| self.network.is_connected(self.node, *node, self.now));
        let mut peers: Vec<_> =
            connected.map(|(_, endpoint)| endpoint.peer.get_identity()).collect();
        peers.extend(self.router.iter_routes().map(|(peer, _)| peer));
        peers.sort_unstable();
        peers.dedup();
        peers
    }
}

impl Host for StepHost<'_> {
    fn get_time(&self) -> Time {
        Time { monotonic: self.monotonic, wall_ms: self.clocks.system_ms }
    }

    fn read_clocks(&self) -> ClockReading {
        self.clocks
    }

    fn post_input(&mut self, input: Input) {
        self.push_output(Output::Post(Box::new(input)));
    }

    fn is_storage_backlogged(&self) -> bool {
        self.is_storage_backlogged
    }

    fn notify(&mut self, notification: Notification) {
        self.push_output(Output::Notify(Box::new(notification)));
    }
}
