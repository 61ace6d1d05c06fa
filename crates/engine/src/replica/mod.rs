//! The actor on the commit path: it runs consensus, and connects it to the other actors.
//!
//! The replica never blocks and never touches the disk. Its components own their state and know nothing of
//! each other, so the methods of [`Replica`] only carry messages and effects between them.

mod announcements;
mod backlog;
mod block_fetcher;
mod block_server;
mod block_sizer;
mod blocks;
mod commands;
mod conflict_guard;
mod early_messages;
mod epochs;
mod evidence;
mod execution;
mod failover;
mod fork_detector;
mod freeze;
mod generations;
mod ingress;
mod journal_buffer;
mod listed_peers;
mod lock_queries;
mod measurement;
mod network_time;
mod payloads;
mod peer_limits;
mod plan_attestations;
mod progress;
mod proposing;
mod resumption;
mod status;
mod streaming;
mod timers;
mod verification;
mod vote_audit;

use std::sync::Arc;
use std::time::Duration;

use handoff_chain::ChainReader;
use handoff_consensus::Effect;
use handoff_dissemination::{Assembler, Localities};
use handoff_signer::{Keyring, SafetyRules};
use handoff_storage::JournalRecord;
use handoff_types::{
    Block, Certificate, ChainTime, EpochState, GenesisSpec, Lineage, LogEntry, Randomness,
    SafetyRecord,
};

use crate::penalties::Penalties;
use crate::{
    Actor, EngineError, Host, KeysInput, Message, Notification, Options, ReplicaInput, SyncInput,
};
pub(crate) use conflict_guard::ConflictGuard;
use epochs::{Environment, LiveEpochs};
use execution::Origin;
pub use failover::Failover;
pub(crate) use generations::lacks_generation;
pub(crate) use listed_peers::ListedPeers;
use timers::Tick;

pub(crate) struct Replica {
    spec: Arc<GenesisSpec>,
    keyring: Keyring,
    randomness: Randomness,
    options: Options,

    chain: ChainReader,
    epochs: LiveEpochs,
    safety: SafetyRules,
    assembler: Assembler,
    block_fetcher: block_fetcher::BlockFetcher,
    block_server: block_server::BlockServer,
    localities: Localities,
    block_sizer: block_sizer::BlockSizer,
    network_time: network_time::NetworkTime,
    commands: commands::CommandPool,
    execution: execution::ExecutionQueue,
    payloads: payloads::PayloadLink,
    forks: fork_detector::ForkDetector,
    floor_evidence: evidence::FloorEvidence,
    freeze: freeze::FreezePreparation,
    pub listed_peers: ListedPeers,
    limits: peer_limits::PeerLimits,
    early_messages: early_messages::EarlyMessages,
    journal: journal_buffer::JournalBuffer,
    timers: timers::Timers,
    lock_queries: lock_queries::LockQueries,
    streams: streaming::BlockStreams,
    generations: generations::Generations,
    penalties: Penalties,
    progress: progress::Progress,
    pub status: status::StatusTracker,
    resumption: resumption::Resumption,
    verification: verification::VerificationQueue,
    vote_audits: vote_audit::VoteAudits,
}

impl Replica {
    /// `blocks` are the journal's uncommitted blocks.
    pub fn new(
        spec: Arc<GenesisSpec>,
        chain: ChainReader,
        (record, lineage): (SafetyRecord, Lineage),
        blocks: Vec<Block>,
        keyring: Keyring,
        options: Options,
        mut randomness: Randomness,
    ) -> Self {
        let safety = SafetyRules::new(record, &keyring.iter_identities().collect::<Vec<_>>());
        let environment = Environment {
            keyring: &keyring,
            lineage: &lineage,
            safety: &safety,
            versions: options.versions,
            now: Duration::ZERO,
        };
        let mut commands = commands::CommandPool::default();
        commands.follow_state(chain.get_view());
        let epochs = LiveEpochs::new(&chain, blocks, options.has_shared_cores, environment);
        Self {
            block_fetcher: block_fetcher::BlockFetcher::new(
                epochs.current.consensus.get_tuning().stage_margin / 4,
            ),
            epochs,
            generations: generations::Generations::new(lineage, &options),
            verification: Default::default(),
            vote_audits: Default::default(),
            resumption: resumption::Resumption::new(&mut randomness),
            spec,
            keyring,
            randomness,
            options,
            chain,
            safety,
            commands,
            assembler: Default::default(),
            block_server: Default::default(),
            localities: Default::default(),
            block_sizer: Default::default(),
            network_time: Default::default(),
            execution: Default::default(),
            payloads: Default::default(),
            forks: Default::default(),
            floor_evidence: Default::default(),
            freeze: Default::default(),
            early_messages: Default::default(),
            journal: Default::default(),
            timers: Default::default(),
            listed_peers: Default::default(),
            limits: Default::default(),
            lock_queries: Default::default(),
            streams: Default::default(),
            penalties: Default::default(),
            progress: Default::default(),
            status: Default::default(),
        }
    }

    /// States that a witness matches the record with which this replica was created.
    pub fn record_witness(&mut self) {
        self.resumption.record_witness();
    }

    /// Restores the certificate that committed the head with which this replica was created.
    pub fn set_journaled_commit(&mut self, commit: Option<Certificate>) {
        self.progress.journaled_commit = commit;
    }

    fn get_state(&self) -> &Arc<EpochState> {
        &self.epochs.current.state
    }

    fn get_base_timeout(&self) -> Duration {
        self.epochs.current.consensus.get_base_timeout()
    }

    /// Runs consensus, proposals and execution until none has more to do. Returns when the next
    /// proposal is due.
    fn drive_consensus(&mut self, host: &mut dyn Host) -> Option<Duration> {
        loop {
            let now = self.network_time.get_time(host);
            self.epochs.poll_consensus(&mut self.safety, host, now);
            self.apply_effects(host);
            if let Some((record, sync_id)) = self.safety.take_sync_request() {
                self.journal.witness =
                    self.resumption.build_witness_update(&self.safety, &self.generations.lineage);
                self.journal.add_records([JournalRecord::Safety(record)]);
                self.post_records(Some(sync_id), host);
            }
            self.verification.request_payloads(&mut self.epochs, &self.generations.lineage, host);
            let has_retried = self.retry_early_messages(host);
            if let Err(proposal_deadline) = self.propose_if_due(host)
                && !self.start_execution(host)
                && !has_retried
            {
                return proposal_deadline;
            }
        }
    }

    fn apply_effects(&mut self, host: &mut dyn Host) {
        let mut has_left_branch = false;
        for live in self.epochs.iter_mut() {
            while let Some(effect) = live.consensus.pop_effect() {
                match effect {
                    Effect::Append(block) => {
                        self.resumption.record_journaled_height(block.header.height);
                        self.journal.add_records([JournalRecord::Block(block)])
                    }
                    Effect::VerifyPayload(block) => self.verification.add_block(block),
                    Effect::Send(recipients, mut message) => {
                        self.network_time.stamp_message(&mut message, host);
                        Message::Consensus(message).send(&live.list_recipients(recipients), host);
                    }
                    Effect::BranchChanged => has_left_branch = true,
                    Effect::TermTimedOut => {
                        (has_left_branch, self.status.timeout_count) =
                            (true, self.status.timeout_count + 1)
                    }
                    Effect::TakeoverCommitted => self.status.takeover_count += 1,
                    Effect::ReportConflict(votes) => {
                        host.notify(Notification::Conflict(live.state.clone(), votes))
                    }
                }
            }
        }
        if has_left_branch {
            self.follow_branch();
        }
    }

    /// Commit records of empty blocks wait for the next vote's post or tick, to save a wake-up.
    fn post_records(&mut self, mut sync_id: Option<u64>, host: &mut dyn Host) {
        if let Some(record) = self.floor_evidence.take_record(&self.resumption.floor) {
            self.journal.add_records([record]);
            // Below the floor, no vote may follow to sync the record. No vote waits for id 0.
            if !resumption::has_reached_floor(&self.epochs, &self.resumption.floor) {
                sync_id.get_or_insert(0);
            }
        }
        self.journal.post_records(sync_id, host);
    }

    fn run_tick(&mut self, tick: Tick, now: Duration, host: &mut dyn Host) {
        self.journal_snapshot_commit();
        self.post_records(None, host);
        self.update_network_time(now, host);
        self.update_sync_status(host);
        self.probe_disk(now);
        self.resumption.detect_stall(&self.epochs.current, now);
        self.generations.inform_peers(host);
        if !self.status.is_current() || tick == Tick::WithMeasurement {
            self.generations.request_proof(host);
        }
        self.probe_peers(host);
        self.request_plan_attestations(host);
        self.renew_subscriptions(host);
        self.limits.start_tick();
        self.early_messages.remove_expired(now);
        self.penalties.remove_expired(&self.epochs.current.state, now);
        self.assembler.remove_expired_shards(now);
        if tick == Tick::WithMeasurement {
            self.network_time
                .remove_stale_samples(self.epochs.current.state.get_validators(), host);
            self.vote_audits.poll_audits(&self.epochs.current, host);
            self.measure_network(host);
            self.send_announcements(host);
            let (validators, is_current) =
                (self.epochs.current.state.get_validators(), self.status.is_current());
            self.listed_peers.follow_routes(validators, &self.keyring, is_current, host);
        }
    }

    fn update_network_time(&mut self, now: Duration, host: &dyn Host) {
        let (live, progress) = (&self.epochs.current, &self.progress);
        let committed_at = progress.last_live_commit_at.filter(|_| self.status.is_current());
        let chain_time = ChainTime {
            timestamp_ms: self.chain.get_head().timestamp_ms,
            commit_age: committed_at.map(|committed_at| now.saturating_sub(committed_at)),
        };
        let (validators, own_index) = (live.state.get_validators(), live.consensus.get_own_index());
        self.network_time.update_time(validators, own_index, chain_time, host);
    }

    /// `entry` is the last one that the history held at the start.
    pub fn set_last_entry(&mut self, entry: Option<LogEntry>) {
        self.resumption.unexecuted_entry = entry;
        self.resumption.entry_generation = self.generations.lineage.get_number();
    }

    fn set_safety_keys(&mut self, keyring: &Keyring) {
        if self.safety.set_keys(&keyring.iter_identities().collect::<Vec<_>>()) {
            self.resumption.discard_nonce();
        }
    }

    fn set_keyring(&mut self, keyring: Keyring, host: &mut dyn Host) {
        self.set_safety_keys(&keyring);
        for live in self.epochs.iter_mut() {
            live.consensus.set_membership(epochs::find_membership(
                &keyring,
                &live.state,
                self.options.versions,
            ));
        }
        self.keyring = keyring.clone();
        // The DKG must not sign `Ready` with a key that has yet to recover.
        self.update_sync_status(host);
        host.post(SyncInput::Keyring(keyring.clone()));
        host.post(KeysInput::Keyring(keyring));
    }
}

impl Actor for Replica {
    type Input = ReplicaInput;

    fn handle_input(
        &mut self,
        input: ReplicaInput,
        host: &mut dyn Host,
    ) -> Result<(), EngineError> {
        match input {
            ReplicaInput::Message { peer, bytes } => self.handle_bytes(peer, &bytes, host),
            ReplicaInput::Payload(event) => {
                self.receive_payload_event(event, host.get_time().monotonic)
            }
            ReplicaInput::Synced { sync_id } => self.safety.complete_sync(sync_id),
            ReplicaInput::Verified(result) => self.receive_verification(result, host),
            ReplicaInput::Command(command) => self.add_command(command),
            ReplicaInput::Executed(result) => {
                let previous_epoch = self.get_state().get_epoch();
                self.forks.check_execution(&result, self.resumption.get_nonce());
                if !self.forks.has_conflict() {
                    self.finish_execution(*result, host);
                    self.transfer_trust(previous_epoch, host);
                    self.floor_evidence.remove_before(self.get_state().get_epoch());
                }
            }
            ReplicaInput::Blocks(page) => self.execution.add_page(*page, Origin::Synchronizer),
            ReplicaInput::Chain(chain) => self.execution.fetched_chain = Some(chain),
            ReplicaInput::Evidence(evidence) => self.receive_evidence(&evidence),
            ReplicaInput::Checkpoint(signed) => self.receive_checkpoint(signed, host),
            ReplicaInput::Keyring(keyring) => self.set_keyring(keyring, host),
            ReplicaInput::Failover(failover) => self.apply_failover(*failover, host),
            ReplicaInput::GeneratedKeys(identities) => {
                self.safety.cover_generated_keys(&identities)
            }
            ReplicaInput::UnknownVersion(version) => self.status.offered_version = Some(version),
            ReplicaInput::RecordConfirmed => self.resumption.record_confirmation(),
            // The poll that follows notices a disconnected leader, and releases signed votes.
            ReplicaInput::Disconnected { peer } => {
                self.generations.remove_peer(&peer);
                peer.get_identities()
                    .iter()
                    .for_each(|identity| self.localities.record_disconnection(identity));
            }
            ReplicaInput::SignerResponded => {}
        }
        Ok(())
    }

    fn poll(&mut self, host: &mut dyn Host) -> Result<Option<Duration>, EngineError> {
        let now = host.get_time().monotonic;
        if self.timers.get_deadline().is_none() {
            self.resumption.record_start(
                self.chain.get_head(),
                &self.spec,
                &self.options,
                host.get_time(),
            );
            self.execution.lacks_commit_record = self.progress.journaled_commit.is_none();
            host.post(KeysInput::EpochState(self.get_state().clone()));
            host.post(SyncInput::Lineage(self.generations.lineage.clone()));
            self.listed_peers.follow_state(&self.epochs.current.state, host);
            self.report_progress(host);
        }
        if let Some(tick) = self.timers.start_tick(now) {
            self.run_tick(tick, now, host);
        }
        if self.options.is_observer {
            crate::freshness::refuse_observer_membership(&self.keyring, self.get_state())?;
        }
        self.start_execution(host);
        self.resumption.remove_settled_entry(&self.chain, &self.generations.lineage);
        self.resumption.resume_if_stalled(&mut self.epochs, &mut self.safety, &self.keyring, host);
        self.offer_record();
        let proposal_deadline = self.drive_consensus(host);
        self.publish_lag(now);
        self.request_freeze_prediction(host);
        let query_deadline = self.poll_lock_queries(host);
        self.update_payload_actor(host);
        let relay_deadline =
            self.epochs.iter_mut().filter_map(|live| live.send_overdue_proposals(host)).min();
        let deadlines = [
            self.timers.get_deadline(),
            proposal_deadline,
            query_deadline,
            relay_deadline,
            self.fetch_missing_blocks(host),
        ];
        let consensus_deadlines = self.epochs.iter().map(|live| live.consensus.get_deadline());
        Ok(deadlines.into_iter().chain(consensus_deadlines).flatten().min())
    }
}
