//! Starting and stopping nodes, and the faults that are not a node's own messages.

use std::sync::Arc;
use std::time::Duration;

use handoff_dkg::DkgProfile;
use handoff_engine::*;
use handoff_signer::{Keyring, OnlineKeys};
use handoff_storage::{MemoryDisk, Storage, StorageError};
use handoff_types::*;

use crate::chain::derive_keys;
use crate::floods::ActiveFlood;
use crate::leader_faults::ProposalThrottle;
use crate::network::{Endpoint, Partition};
use crate::process::{Crash, Node, PRUNING_NODE, Process, create_initialized_disk};
use crate::sampler::Sampler;
use crate::simulation::Event;
use crate::violation::describe;
use crate::witnesses::MemoryWitnessStore;
use crate::{Conditions, ConfirmationPolicy, Flood, FloodSource, NodeIndex, Simulation, Violation};

/// How long peers keep the connections of a machine that lost power.
const KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a single link stays open while it delivers nothing.
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    /// Stops the process. Unsynced writes survive.
    Kill,
    /// Stops the machine. Unsynced writes and the witnesses are lost.
    PowerLoss,
    /// Stops the node inside the actor call that makes a later disk operation.
    CrashAtOperation {
        operation_count: u64,
        is_power_loss: bool,
    },
    /// Stops the node and deletes its data.
    WipeDisk,
    /// Stops the node and restores [`Simulation::take_backup`]'s copy, or else the initial disk.
    /// The vote counter beside its key file and the witnesses are lost. Unless `is_declared`, the node
    /// is not told, and [`ConfirmationPolicy::EveryStart`] makes it Byzantine from then on.
    RollbackDisk {
        is_declared: bool,
    },
    /// Restores the same copy without telling the node, but keeps its vote counter and witnesses.
    RollbackDataDirectory,
    /// Changes one byte in a history or snapshot file, then stops the node.
    CorruptDisk,
    Pause,
    /// Each of the actor's steps waits for up to `max_delay`.
    SlowActor {
        actor_id: ActorId,
        max_delay: Duration,
    },
    /// Moves the system clock.
    ClockSkew {
        skew_ms: i64,
    },
    /// Moves network time, and no peer's report corrects it. The timestamps and the reports of such
    /// a validator are those of a Byzantine one.
    NetworkTimeSkew {
        skew_ms: i64,
    },
    /// Separates the nodes, as one group, from all others.
    Partition {
        is_silent: bool,
        is_one_way: bool,
    },
    /// Cuts only the link between `peer` and each of the nodes. One way, it loses what `peer` sends.
    Link {
        peer: NodeIndex,
        is_silent: bool,
        is_one_way: bool,
    },
    /// While the node leads, the gaps between its proposals grow up to `max_gap`.
    SlowLeader {
        max_gap: Duration,
    },
    /// The node ignores the transactions and barriers of `victim`, or of every other node.
    Censor {
        victim: Option<NodeIndex>,
    },
    /// The nodes each receive a volley from `source` every `interval`.
    Flood {
        flood: Flood,
        source: FloodSource,
        interval: Duration,
    },
    /// Applies to every link, whichever nodes are named.
    Network(Conditions),
}

impl Fault {
    fn get_name(self) -> &'static str {
        match self {
            Self::Kill => "fault: kill",
            Self::PowerLoss => "fault: power loss",
            Self::CrashAtOperation { .. } => "fault: crash at a disk operation",
            Self::WipeDisk => "fault: wiped disk",
            Self::RollbackDisk { .. } => "fault: rolled-back disk",
            Self::RollbackDataDirectory => "fault: rolled-back data directory",
            Self::CorruptDisk => "fault: corrupt disk",
            Self::Pause => "fault: pause",
            Self::SlowActor { .. } => "fault: slow actor",
            Self::ClockSkew { .. } => "fault: clock skew",
            Self::NetworkTimeSkew { .. } => "fault: network time skew",
            Self::Partition { .. } => "fault: partition",
            Self::Link { .. } => "fault: single link",
            Self::SlowLeader { .. } => "fault: slow leader",
            Self::Censor { .. } => "fault: censor",
            Self::Flood { .. } => "fault: flood",
            Self::Network(_) => "fault: loss, delay and duplication",
        }
    }
}

#[derive(Debug)]
pub(crate) enum Undo {
    Start { node: NodeIndex, generation: u32 },
    SlowActor(NodeIndex, ActorId),
    ClockSkew(NodeIndex),
    Partition(u64),
    SlowLeader(NodeIndex),
    Censor(NodeIndex),
    Flood(u64),
    Network,
}

impl Simulation {
    /// Starts a machine whose key generation has just run. The first node and those added after
    /// genesis are seeds.
    pub(crate) fn add_node(&mut self, owner: usize) -> Result<NodeIndex, Violation> {
        let node = self.nodes.len();
        let disk = create_initialized_disk(self.config.segment_bytes);
        let (keys, versions) =
            (derive_keys(owner, 0), VersionRange::ending_at(self.config.protocol_version));
        self.network.endpoints.push(Endpoint {
            peer: Peer::new([keys.public.identity_key]),
            is_seed: node == 0 || node >= self.config.chain.stakes.len(),
            started_at: self.now,
            stopped_at: Duration::ZERO,
            dialed: Vec::new(),
            versions,
            latency: self.randomness.sample_duration(self.config.max_latency / 2),
        });
        let witness_store = Arc::new(MemoryWitnessStore::new(keys.public.identity_key));
        self.nodes.push(Node {
            owner,
            keyring: Keyring(Vec::new()),
            has_unregistered_keys: false,
            generated_keys: Vec::new(),
            relay: None,
            backup: disk.deep_copy(),
            disk,
            options: Options {
                snapshot_interval: self.config.snapshot_interval,
                avoids_opening_balances: self.config.avoids_opening_balances,
                retained_log_entries: self
                    .config
                    .retained_log_entries
                    .filter(|_| node == PRUNING_NODE),
                has_shared_cores: self.config.has_shared_cores,
                dkg_profile: select_dkg_profile(&self.config),
                witness_store: Some(witness_store.clone()),
                versions,
                ..Options::default()
            },
            witness_store,
            process: None,
            generation: 0,
            clock_skew: Default::default(),
            actor_delays: Default::default(),
            paused_until: Duration::ZERO,
            armed_crash: None,
            signing: Some(Default::default()),
            adversary: None,
            throttle: None,
            lost_disk_at: None,
            is_nonce_required: true,
            highest_vote_counter: Default::default(),
            is_removed: false,
        });
        self.add_keys(node, keys);
        self.start_node(node).map(|()| node)
    }

    pub(crate) fn add_keys(&mut self, node: NodeIndex, keys: Arc<OnlineKeys>) {
        self.network.nodes_by_identity.entry(keys.public.identity_key).or_default().push(node);
        self.nodes[node].keyring.0.push(keys);
        let keyring = self.nodes[node].keyring.clone();
        self.network.endpoints[node].peer = Peer::new(keyring.iter_identities());
        self.reload_keyring(node, keyring);
    }

    /// Gives a running node the keys of an edited key file. Its connections and its next start keep
    /// the node's own keyring.
    pub fn reload_keyring(&mut self, node: NodeIndex, keyring: Keyring) {
        self.post_input(node, ReplicaInput::Keyring(keyring));
    }

    /// Starts a node with keys of its own that is in no validator set.
    pub fn add_observer(&mut self) -> Result<NodeIndex, Violation> {
        self.add_node(self.get_next_owner())
    }

    /// Removes `source` for good, then adds its first keys to the key file of the running `target`. What
    /// the keys have signed binds `target` from then on.
    pub fn move_keys(&mut self, source: NodeIndex, target: NodeIndex) -> Result<(), Violation> {
        self.remove_node(source)?;
        self.nodes[target].signing = self.nodes[source].signing.take();
        self.nodes[target]
            .signing
            .iter_mut()
            .for_each(|signing| signing.replace_disk(&self.checker));
        self.nodes[target].lost_disk_at = Some(self.get_model().get_height());
        self.add_keys(target, derive_keys(self.nodes[source].owner, 0));
        Ok(())
    }

    /// Starts a second node with the keys of `node`, before any rotation. Both are Byzantine.
    pub fn add_twin(&mut self, node: NodeIndex) -> Result<NodeIndex, Violation> {
        self.count_event("fault: twin");
        let twin = self.add_node(self.nodes[node].owner)?;
        (self.nodes[node].signing, self.nodes[twin].signing) = (None, None);
        Ok(twin)
    }

    /// Applies from the node's next start.
    pub fn set_trusted_hash(&mut self, node: NodeIndex, trusted_hash: impl Into<TrustedHash>) {
        self.nodes[node].options.trusted_hash = Some(trusted_hash.into());
    }

    /// Stores `lineage` on a stopped node, as `handoff recover apply` does.
    pub fn write_lineage(&mut self, node: NodeIndex, lineage: &Lineage) -> Result<(), Violation> {
        open_storage(self.nodes[node].disk.clone())
            .and_then(|(storage, _)| storage.write_lineage(lineage))
            .map_err(|error| describe!(NoFatalError, "node {node} stores no lineage: {error}"))
    }

    /// Returns what `handoff trusted-hash --allow-not-ready` prints for a running node.
    pub fn get_trusted_hash(&self, node: NodeIndex) -> Option<TrustedHash> {
        let statement_hash = self.get_status(node)?.view.compute_statement_hash();
        Some(self.get_sync_status(node)?.trusted_hash.unwrap_or(statement_hash.into()))
    }

    /// Returns the checkpoint against which the running node serves receipts.
    pub fn get_checkpoint(&self, node: NodeIndex) -> Option<&Checkpoint> {
        self.nodes[node].process.as_ref()?.checkpoint.as_ref()
    }

    /// Returns the height of the newest snapshot on the disk of a running node.
    pub fn get_snapshot_height(&self, node: NodeIndex) -> Option<handoff_types::Height> {
        let snapshots = &self.nodes[node].process.as_ref()?.storage.snapshots;
        snapshots.read_newest().ok()?.map(|(height, _)| height)
    }

    /// Does nothing if the node is running.
    pub fn start_node(&mut self, node: NodeIndex) -> Result<(), Violation> {
        let state = &mut self.nodes[node];
        if state.process.is_some() || state.is_removed {
            return Ok(());
        }
        state.generation += 1;
        let _span = tracing::error_span!("start", now = ?self.now, node).entered();
        let result = open_engine::<handoff_ledger::Ledger>(Setup {
            disk: Arc::new(state.disk.clone()),
            genesis: &self.chain.genesis,
            load_balances: &|| Ok((&self.chain.balances).into()),
            keyring: state.keyring.clone(),
            options: state.options.clone(),
            randomness: self.randomness.fork(),
        });
        match result {
            Ok(engine) => state.process = Some(Process::new(engine, self.now)),
            Err(EngineError::Storage(StorageError::Protocol(error))) => {
                return self.handle_refused_downgrade(node, &error);
            }
            Err(error) => return self.handle_engine_error(node, &error),
        }
        state.options.is_restored = false;
        self.start_relay(node);
        let endpoint = &mut self.network.endpoints[node];
        (endpoint.started_at, endpoint.stopped_at) = (self.now, Duration::MAX);
        ActorId::ALL.into_iter().for_each(|actor_id| self.wake_actor(node, actor_id, self.now));
        self.report_generated_keys(node);
        self.apply_confirmation_policy(node);
        Ok(())
    }

    pub(crate) fn handle_engine_error(
        &mut self,
        node: NodeIndex,
        error: &EngineError,
    ) -> Result<(), Violation> {
        match self.nodes[node].armed_crash {
            Some(crash) if error.to_string().contains("injected disk failure") => {
                self.count_event("crashes inside a disk operation");
                self.stop_node(node, crash)
            }
            _ => Err(describe!(NoFatalError, "node {node} stopped: {error}")),
        }
    }

    pub(crate) fn stop_node(&mut self, node: NodeIndex, crash: Crash) -> Result<(), Violation> {
        tracing::info!(now = ?self.now, node, crash.is_power_loss, ?crash.downtime, "stopping");
        let state = &mut self.nodes[node];
        (state.process, state.armed_crash, state.paused_until) = (None, None, Duration::ZERO);
        state.generation += 1;
        state.disk.clear_failure();
        if crash.is_power_loss {
            state.disk.crash(self.randomness.sample_u64());
            state.witness_store.remove_witnesses();
        }
        if let Some(signing) = &mut state.signing {
            signing.forget_proposals();
            let (_, recovered) = open_storage(state.disk.deep_copy())
                .map_err(|error| describe!(NoFatalError, "node {node} cannot restart: {error}"))?;
            signing.check_durability(&recovered.safety.unwrap_or_default())?;
        }
        let undo = Undo::Start { node, generation: state.generation };
        self.schedule_event(crash.downtime, Event::Undo(undo));

        let endpoint = &mut self.network.endpoints[node];
        let noticed_after = if crash.is_power_loss { KEEPALIVE_TIMEOUT } else { Duration::ZERO };
        endpoint.stopped_at = endpoint.stopped_at.min(self.now + noticed_after);
        let peer = endpoint.peer.clone();
        for other in (0..self.nodes.len()).filter(|_| !crash.is_power_loss) {
            self.post_input(other, ReplicaInput::Disconnected { peer: peer.clone() });
        }
        Ok(())
    }

    pub fn take_backup(&mut self, node: NodeIndex) {
        self.nodes[node].backup = self.nodes[node].disk.deep_copy();
    }

    /// Applies `fault` to `nodes` and ends it after `duration`. The caller keeps to the fault model.
    pub fn inject_fault(
        &mut self,
        nodes: &[NodeIndex],
        fault: Fault,
        duration: Duration,
    ) -> Result<(), Violation> {
        tracing::info!(now = ?self.now, ?nodes, ?fault, ?duration, "injecting");
        self.count_event(fault.get_name());
        match fault {
            Fault::Partition { is_silent, is_one_way } => {
                let (isolated, remote_nodes) = (nodes.to_vec(), None);
                let closes_at = if is_silent || is_one_way { Duration::MAX } else { self.now };
                self.cut_links(
                    Partition { isolated, remote_nodes, closes_at, is_one_way },
                    duration,
                );
            }
            Fault::Link { peer, is_silent, is_one_way } => {
                let (isolated, remote_nodes) = (vec![peer], Some(nodes.to_vec()));
                let closes_at = self.now + HEARTBEAT_TIMEOUT * u32::from(is_silent || is_one_way);
                self.cut_links(
                    Partition { isolated, remote_nodes, closes_at, is_one_way },
                    duration,
                );
            }
            Fault::Flood { flood, source, interval } => {
                let (flood_id, victims) = (self.event_count, nodes.to_vec());
                self.floods.insert(flood_id, ActiveFlood { flood, source, victims, interval });
                self.schedule_event(Duration::ZERO, Event::Volley { flood_id });
                self.schedule_event(duration, Event::Undo(Undo::Flood(flood_id)));
            }
            Fault::Network(conditions) => {
                self.network.conditions = conditions;
                self.schedule_event(duration, Event::Undo(Undo::Network));
            }
            _ => {
                nodes.iter().try_for_each(|node| self.inject_node_fault(*node, fault, duration))?
            }
        }
        Ok(())
    }

    fn cut_links(&mut self, mut partition: Partition, duration: Duration) {
        let id = self.event_count;
        partition.isolated.sort_unstable();
        self.network.partitions.insert(id, partition);
        self.schedule_event(duration, Event::Undo(Undo::Partition(id)));
    }

    fn inject_node_fault(
        &mut self,
        node: NodeIndex,
        fault: Fault,
        duration: Duration,
    ) -> Result<(), Violation> {
        let kill = Crash { is_power_loss: false, downtime: duration };
        let confirms_falsely = self.config.confirmation_policy == ConfirmationPolicy::EveryStart;
        let state = &mut self.nodes[node];
        match fault {
            Fault::Kill => self.stop_node(node, kill)?,
            Fault::PowerLoss => self.stop_node(node, Crash { is_power_loss: true, ..kill })?,
            Fault::CrashAtOperation { operation_count, is_power_loss } => {
                state.disk.fail_after(operation_count);
                state.armed_crash = Some(Crash { is_power_loss, ..kill });
            }
            Fault::WipeDisk => {
                self.stop_node(node, kill)?;
                self.replace_disk(node, MemoryDisk::with_segment_bytes(self.config.segment_bytes));
            }
            Fault::RollbackDisk { is_declared } => {
                self.stop_node(node, kill)?;
                self.replace_disk(node, self.nodes[node].backup.deep_copy());
                let options = &mut self.nodes[node].options;
                (options.is_restored, options.vote_counter) = (is_declared, Default::default());
                self.nodes[node].witness_store.remove_witnesses();
                self.nodes[node].signing.take_if(|_| !is_declared && confirms_falsely);
            }
            Fault::RollbackDataDirectory => {
                self.stop_node(node, kill)?;
                self.replace_disk(node, self.nodes[node].backup.deep_copy());
                let state = &mut self.nodes[node];
                let (_, recovered) = open_storage(state.backup.deep_copy()).map_err(|error| {
                    describe!(NoFatalError, "node {node} has no backup: {error}")
                })?;
                let progress = recovered.safety.unwrap_or_default().get_progress();
                state.is_nonce_required = progress < state.highest_vote_counter;
                // If an earlier fault took the counter too, nothing reveals this rollback.
                let is_hidden = state.is_nonce_required && progress >= state.options.vote_counter;
                state.signing.take_if(|_| is_hidden && confirms_falsely);
            }
            Fault::CorruptDisk => {
                self.stop_node(node, kill)?;
                self.corrupt_file(node);
            }
            Fault::Pause => state.paused_until = self.now + duration,
            Fault::SlowActor { actor_id, max_delay } => {
                state.actor_delays.insert(actor_id, max_delay);
                self.schedule_event(duration, Event::Undo(Undo::SlowActor(node, actor_id)));
            }
            Fault::ClockSkew { skew_ms } => {
                state.clock_skew.system_ms = skew_ms;
                self.schedule_event(duration, Event::Undo(Undo::ClockSkew(node)));
            }
            Fault::NetworkTimeSkew { skew_ms } => {
                state.clock_skew.network_ms = skew_ms;
                self.schedule_event(duration, Event::Undo(Undo::ClockSkew(node)));
            }
            Fault::SlowLeader { max_gap } => {
                state.throttle = Some(ProposalThrottle::new(max_gap));
                self.schedule_event(duration, Event::Undo(Undo::SlowLeader(node)));
            }
            Fault::Censor { victim } => {
                self.censorship.victims.insert(node, victim);
                self.schedule_event(duration, Event::Undo(Undo::Censor(node)));
            }
            Fault::Partition { .. }
            | Fault::Link { .. }
            | Fault::Flood { .. }
            | Fault::Network(_) => {
                unreachable!("these apply to links")
            }
        }
        Ok(())
    }

    fn replace_disk(&mut self, node: NodeIndex, disk: MemoryDisk) {
        let state = &mut self.nodes[node];
        (state.disk, state.lost_disk_at) = (disk, Some(self.checker.model.get_height()));
        state.is_nonce_required = true;
        state.witness_store.record_disk_replacement();
        state.signing.iter_mut().for_each(|signing| signing.replace_disk(&self.checker));
    }

    fn corrupt_file(&mut self, node: NodeIndex) {
        let (disk, randomness) = (&self.nodes[node].disk, &mut self.randomness);
        let mut paths = disk.list_paths();
        paths.retain(|path| !path.starts_with("journal/") && !path.ends_with(".tmp"));
        if let Some(path) = randomness.sample_item(&paths) {
            tracing::info!(path, "corrupting");
            disk.edit_file(&path, |bytes| {
                let span = randomness.sample_choice([bytes.len(), bytes.len().min(48)]);
                bytes[randomness.sample_index(span)] ^= 4;
            });
        }
    }

    pub(crate) fn undo_fault(&mut self, undo: Undo) -> Result<(), Violation> {
        tracing::info!(now = ?self.now, ?undo, "ending a fault");
        match undo {
            Undo::Start { node, generation } if self.nodes[node].generation == generation => {
                self.start_node(node)?;
            }
            Undo::Start { .. } => {}
            Undo::SlowActor(node, actor_id) => {
                self.nodes[node].actor_delays.remove(&actor_id);
                self.wake_actor(node, actor_id, self.now);
            }
            Undo::ClockSkew(node) => self.nodes[node].clock_skew = Default::default(),
            Undo::Partition(id) => _ = self.network.partitions.remove(&id),
            Undo::SlowLeader(node) => self.nodes[node].throttle = None,
            Undo::Censor(node) => _ = self.censorship.victims.remove(&node),
            Undo::Flood(id) => _ = self.floods.remove(&id),
            Undo::Network => self.network.conditions = Conditions::default(),
        }
        Ok(())
    }

    /// Ends every fault and removes the filter. Byzantine nodes stay Byzantine.
    pub fn heal_faults(&mut self) -> Result<(), Violation> {
        self.filter = None;
        for node in 0..self.nodes.len() {
            let state = &mut self.nodes[node];
            state.disk.clear_failure();
            state.armed_crash = None;
            if std::mem::take(&mut state.paused_until) > self.now {
                ActorId::ALL
                    .into_iter()
                    .for_each(|actor_id| self.wake_actor(node, actor_id, self.now));
            }
        }
        let undos = self.events.extract_if(.., |_, event| matches!(event, Event::Undo(_)));
        for (_, event) in undos.collect::<Vec<_>>() {
            if let Event::Undo(undo) = event {
                self.undo_fault(undo)?;
            }
        }
        Ok(())
    }
}

/// Opens the disk of either program.
fn open_storage(disk: MemoryDisk) -> Result<(Storage, handoff_storage::Recovered), StorageError> {
    Storage::open_with_versions(Arc::new(disk), VersionRange::ending_at(crate::NEW_VERSION))
}

fn select_dkg_profile(config: &crate::Config) -> DkgProfile {
    let profile = DkgProfile::for_host(config.has_shared_cores);
    if config.has_dkg_relays {
        DkgProfile { direct_bytes: 0, group_size: 3, ..profile }
    } else {
        profile
    }
}
