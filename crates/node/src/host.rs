//! Running an actor on its own thread, and what its effects mean in a real node.

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use handoff_engine::{
    Actor, ActorId, ActorInput, ArchiveInput, EngineError, ExecutorInput, HasherInput, Host, Input,
    JournalInput, KeysInput, Notification, PayloadInput, ReplicaInput, ReplicaStatus, Resolution,
    SnapshotsInput, SyncInput, VerifierInput,
};
use handoff_network::{Event, Network, Permit};
use handoff_sync::SyncStage;
use handoff_types::{
    Channel, ClockReading, PeerSource, PublicKey, Time, TransactionId, Transport, VersionRange,
};
use parking_lot::Mutex;

use crate::NodeHandle;
use crate::mailbox::{Batch, Mailbox};
use crate::stages::StageTracer;
use crate::timeline::Timeline;

/// The stages of at most this many of one commit's transactions are recorded.
const MAX_TRACED_RESOLUTIONS: usize = 16;

#[derive(Clone, Default)]
pub(crate) struct Mailboxes {
    pub replica: Arc<Mailbox<ReplicaInput>>,
    pub journal: Arc<Mailbox<JournalInput>>,
    pub archive: Arc<Mailbox<ArchiveInput>>,
    pub snapshots: Arc<Mailbox<SnapshotsInput>>,
    pub keys: Arc<Mailbox<KeysInput>>,
    pub sync: Arc<Mailbox<SyncInput>>,
    pub verifier: Arc<Mailbox<VerifierInput>>,
    pub executor: Arc<Mailbox<ExecutorInput>>,
    pub payload: Arc<Mailbox<PayloadInput>>,
    pub hasher: Arc<Mailbox<HasherInput>>,
    /// The replica and the payload actor each see some stages of a transaction.
    tracer: Arc<Mutex<StageTracer>>,
}

impl Mailboxes {
    fn route_input(&self, input: Input, peer: Option<PublicKey>, permit: Option<Permit>) {
        match input {
            Input::Replica(input) => self.replica.push_from_peer(input, peer, permit),
            Input::Journal(input) => self.journal.push_from_peer(input, peer, permit),
            Input::Archive(input) => self.archive.push_from_peer(input, peer, permit),
            Input::Snapshots(input) => self.snapshots.push_from_peer(input, peer, permit),
            Input::Keys(input) => self.keys.push_from_peer(input, peer, permit),
            Input::Sync(input) => self.sync.push_from_peer(input, peer, permit),
            Input::Verifier(input) => self.verifier.push_from_peer(input, peer, permit),
            Input::Executor(input) => self.executor.push_from_peer(input, peer, permit),
            Input::Payload(input) => self.payload.push_from_peer(input, peer, permit),
            Input::Hasher(input) => self.hasher.push_from_peer(input, peer, permit),
        }
    }

    pub(crate) fn deliver_event(&self, event: Event) {
        match event {
            Event::Message { peer, channel, bytes, permit } => {
                let identity = Some(peer.get_identity());
                self.route_input(Input::from_message(peer, channel, bytes), identity, Some(permit));
            }
            Event::Disconnected(peer) => {
                let identity = Some(peer.get_identity());
                self.replica.push_from_peer(ReplicaInput::Disconnected { peer }, identity, None)
            }
        }
    }
}

/// How long a node executes no block before it searches for further peers.
const PEER_SEARCH_DELAY: Duration = Duration::from_secs(10);

pub(crate) struct NodeHost {
    node: NodeHandle,
    network: Network,
    mailboxes: Mailboxes,
    actor_id: ActorId,
    /// The monotonic time at which the journal writer took its current inputs.
    write_started_at: Duration,
    is_searching_peers: bool,
}

impl NodeHost {
    pub(crate) fn new(node: &NodeHandle, mailboxes: &Mailboxes, actor_id: ActorId) -> Self {
        Self {
            node: node.clone(),
            network: node.network.clone(),
            mailboxes: mailboxes.clone(),
            actor_id,
            write_started_at: Duration::ZERO,
            is_searching_peers: false,
        }
    }

    /// Searches for further peers while the connected ones supply neither blocks nor a snapshot.
    fn update_peer_search(&mut self, status: &ReplicaStatus) {
        let node = &self.node;
        let is_stalled = !status.is_current
            && node.get_time().monotonic
                >= status.last_commit_at.unwrap_or_default() + PEER_SEARCH_DELAY
            && node.latest.sync_status.borrow().stage != SyncStage::FetchingSnapshot;
        if std::mem::replace(&mut self.is_searching_peers, is_stalled) != is_stalled {
            self.network.set_peer_search(is_stalled.then(|| {
                let genesis = node.genesis.spec.validators.iter();
                let pending = status.head_state.list_pending_validators().into_iter();
                (genesis.map(|registration| registration.address.clone()))
                    .chain(pending.map(|member| member.address.clone()))
                    .collect()
            }));
        }
    }

    fn trace_step(&mut self, input: Option<&dyn Any>) {
        if self.actor_id != ActorId::Replica {
            return;
        }
        let mut tracer = self.mailboxes.tracer.lock();
        tracer.step_started_at = self.node.clock.started_at.elapsed();
        if let Some(input) = input.and_then(<dyn Any>::downcast_ref) {
            tracer.record_input(input);
        }
    }

    fn trace_resolutions(&self, resolutions: &[(TransactionId, Resolution)]) {
        let (node, started_at) = (&self.node, self.node.clock.started_at);
        let step = resolutions.len().div_ceil(MAX_TRACED_RESOLUTIONS).max(1);
        let list_stages = |(id, resolution): &(TransactionId, Resolution)| {
            let Resolution::Committed { position, .. } = resolution else { return None };
            let submitted_at = node.clients.submissions.find_submission_time(id)? - started_at;
            self.mailboxes.tracer.lock().list_stages(*position, submitted_at, started_at.elapsed())
        };
        let stages = resolutions.iter().step_by(step).filter_map(list_stages).flatten();
        stages.for_each(|stage| node.metrics.record_stage(stage));
    }

    /// Returns after `mailbox` is closed, or at the actor's first error.
    pub(crate) fn run_actor<T: ActorInput>(
        mut self,
        mailbox: &Mailbox<T>,
        actor: &mut dyn Actor<Input = T>,
    ) -> Result<(), EngineError> {
        let mut batch = Batch::new();
        let mut deadline = actor.poll(&mut self)?;
        let mut timeline = Timeline::start_if_enabled(self.actor_id);
        loop {
            let wake_at = deadline.and_then(|time| self.node.clock.started_at.checked_add(time));
            let (is_open, pushed_at) = mailbox.take_batch(&mut batch, wake_at);
            let started_at = Instant::now();
            if self.actor_id == ActorId::Journal {
                self.write_started_at = self.node.get_time().monotonic;
            }
            mailbox.process_batch(&mut batch, |input| {
                self.trace_step(Some(&input));
                actor.handle_input(input, &mut self)
            })?;
            self.trace_step(None);
            deadline = actor.poll(&mut self)?;
            if let Some(timeline) = &mut timeline {
                let due_at = pushed_at.into_iter().chain(wake_at).min();
                timeline.record_step(due_at.unwrap_or(started_at), started_at);
            }
            if !is_open {
                return Ok(());
            }
        }
    }
}

impl Transport for NodeHost {
    fn send(&mut self, recipients: &[PublicKey], channel: Channel, message: Vec<u8>) {
        self.network.send(recipients, channel, message);
    }

    fn get_round_trip(&self, peer: &PublicKey) -> Option<Duration> {
        self.network.get_round_trip(peer)
    }

    fn get_source(&self, peer: &PublicKey) -> Option<PeerSource> {
        self.network.get_source(peer)
    }

    fn find_versions(&self, peer: &PublicKey) -> Option<VersionRange> {
        self.network.find_versions(peer)
    }

    fn record_unknown_message(&self, channel: Channel) {
        self.network.record_unknown_message(channel);
    }

    fn list_needed_relays(&self) -> Vec<PublicKey> {
        self.network.list_needed_relays()
    }

    fn find_seed(&self, address: &str) -> Option<PublicKey> {
        self.network.find_seed(address)
    }

    fn list_peers(&self) -> Vec<PublicKey> {
        self.network.list_peers()
    }
}

impl Host for NodeHost {
    fn get_time(&self) -> Time {
        self.node.clock.get_local_time()
    }

    fn read_clocks(&self) -> ClockReading {
        self.node.clock.read_clocks()
    }

    fn post_input(&mut self, input: Input) {
        if matches!(self.actor_id, ActorId::Replica | ActorId::Payload)
            && let Some(stage) =
                self.mailboxes.tracer.lock().record_output(&input, self.node.get_time())
        {
            self.node.metrics.record_stage(stage);
        }
        self.mailboxes.route_input(input, None, None);
    }

    fn is_storage_backlogged(&self) -> bool {
        self.mailboxes.journal.is_backlogged()
            || self.mailboxes.archive.is_backlogged()
            || self.mailboxes.payload.is_backlogged()
    }

    fn notify(&mut self, notification: Notification) {
        if let Notification::ReplicaStatus(status) = &notification {
            self.node.clock.set_network_offset(status.clock.offset_ms);
            self.update_peer_search(status);
        }
        let (node, latest) = (&self.node, &self.node.latest);
        match notification {
            Notification::Executed(block) => node.metrics.record_block(&block, node.get_time()),
            Notification::Admissions(admissions) => {
                node.clients.submissions.record_admissions(&admissions, &node.metrics)
            }
            Notification::QueueFull(queue) => {
                node.clients.submissions.refusal_predictor.record_full_queue(queue, Instant::now())
            }
            Notification::Resolved(resolutions) => {
                self.trace_resolutions(&resolutions);
                node.clients.submissions.resolve_ids(&resolutions, &node.metrics)
            }
            Notification::ReadReady { last_read_id, snapshot } => {
                node.clients.finish_reads(last_read_id, &snapshot);
            }
            Notification::Snapshot(snapshot) => _ = latest.snapshot.send_replace(Some(snapshot)),
            Notification::Archived { log_size } => {
                latest.archived_log_size.send_replace(log_size);
            }
            Notification::Checkpoint(signed) => _ = latest.checkpoint.send_replace(Some(signed)),
            Notification::Peers(peers) => self.network.set_peers(peers),
            Notification::ReplicaStatus(status) => {
                self.mailboxes.tracer.lock().own_index = status.own_index;
                node.participation.detect_skipped_blocks(status.head.height);
                node.signer
                    .as_ref()
                    .inspect(|signer| signer.follow_state(&status.view, &status.lineage));
                if let Some(previous) = &*latest.replica_status.borrow() {
                    node.metrics.record_progress(previous, &status);
                }
                latest.replica_status_copy.store(Some(status.clone().into()));
                latest.replica_status.send_replace(Some(status));
            }
            Notification::VoteCounter(counter) => _ = latest.vote_counter.send_replace(counter),
            Notification::VoteRecorded => {
                let sync_times = self.write_started_at..node.get_time().monotonic;
                latest.vote_times.send_modify(|times| times.record_own_vote(sync_times));
            }
            Notification::Committed { state, chain_time_ms, headers } => {
                node.participation.add_headers(&state, chain_time_ms, &headers)
            }
            Notification::Conflict(state, votes) => node.participation.add_conflict(state, *votes),
            Notification::CommitSigners(validators, signers) => {
                node.record_certificate(&validators, &signers);
                let now = node.get_time().monotonic;
                latest
                    .vote_times
                    .send_modify(|times| times.record_signers(validators, &signers, now));
            }
            Notification::DkgStatus(status) => _ = latest.dkg_status.send_replace(status),
            Notification::SyncStatus(status) => _ = latest.sync_status.send_replace(status),
        }
    }
}
