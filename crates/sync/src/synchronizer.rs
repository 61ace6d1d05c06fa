//! The entry points, which route each input to the server, catch-up, backfill, pruning or
//! retirement.

use std::sync::Arc;
use std::time::Duration;

use handoff_chain::{Chain, Snapshot, SpillDirectory};
use handoff_signer::Keyring;
use handoff_storage::{Storage, StorageError};
use handoff_types::*;

use crate::archives::DurableRanges;
use crate::backfill::Backfill;
use crate::budget::BudgetKey;
use crate::catch_up::CatchUp;
use crate::initial_state::InitialState;
use crate::local_blocks::LocalBlocks;
use crate::pruning::{Pruner, PruningPolicy};
use crate::requests::{Context, ReceivedResponse, Requests};
use crate::retirement::Retirement;
use crate::server::Server;
use crate::trust::TrustChain;
use crate::{Message, ObjectStores, Request, SyncStatus};

/// What the replica must apply. It then reports its head to [`Synchronizer::update_head`].
pub enum SyncEvent {
    /// Unverified. If the head does not reach the last block soon, the peer is skipped for a while.
    Blocks(Box<CommittedBlocks>),
    /// Verified up to the state root. The replica may have passed it.
    Chain(Box<Chain>, StateProof),
    /// Verified from this node's own key, before the download of a snapshot begins.
    Evidence(Box<crate::ProgressEvidence>),
    /// A verified state has this protocol version, which the program lacks. Catch-up has ended.
    UnknownVersion(ProtocolVersion),
}

/// What authenticates a fetched state.
pub enum StateProof {
    /// The handoffs from a trusted key lead to the key that signed it.
    Checkpoint(Box<SignedCheckpoint>),
    /// The operator's state hash, which also proves that the history of this lineage has the state.
    TrustedHash(Lineage),
}

/// The newest that is known of this node. `snapshot` may be older or newer than `view` and `head`.
pub(crate) struct LocalState {
    pub view: Arc<EpochState>,
    pub head: ChainHead,
    pub snapshot: Snapshot,
    /// The lineage is ahead of that of `view` until `Recover` has committed.
    pub lineage: Lineage,
    spec: GenesisSpec,
    pub keyring: Keyring,
    pub versions: VersionRange,
    trusted_hash: Option<TrustedHash>,
    /// The statement hash that this node trusted before its start, and when that trust expires.
    journaled_trust: Option<(Hash, u64)>,
}

impl LocalState {
    /// Whether `identity` is in the current or the next set.
    pub fn is_validator(&self, identity: &PublicKey) -> bool {
        let mut sets =
            self.view.get_next_validators().into_iter().chain([self.view.get_validators()]);
        sets.any(|set| set.find_identity(identity).is_some())
    }

    /// A peer chooses its other identities freely, so only the one in a set may select a budget.
    pub fn find_budget_key(&self, identities: &[PublicKey]) -> BudgetKey {
        identities.iter().copied().find(|identity| self.is_validator(identity))
    }

    pub fn is_member(&self) -> bool {
        self.keyring.0.iter().any(|keys| self.is_validator(&keys.get_public_keys().identity_key))
    }

    pub fn build_trust_chain(&self, now_ms: u64) -> TrustChain {
        let journaled = self.journaled_trust.filter(|(_, expiry_ms)| now_ms < *expiry_ms);
        let trusted_hash = self.trusted_hash.or(journaled.map(|(hash, _)| hash.into()));
        TrustChain::new(&self.spec, &self.view, &self.head, trusted_hash, now_ms)
    }

    /// Whether the key of this node's epoch may have signed a history that a recovery discarded.
    pub fn has_distrusted_key(&self) -> bool {
        self.view.get_epoch() < self.lineage.get_first_trusted_epoch()
    }

    fn adopt_lineage(&mut self, lineage: &Lineage) {
        if lineage.get_number() > self.lineage.get_number() {
            self.lineage = lineage.clone();
        }
    }

    fn advance_head(&mut self, view: &Arc<EpochState>, head: ChainHead) {
        if head.height > self.head.height {
            (self.view, self.head) = (view.clone(), head);
            self.adopt_lineage(&view.lineage);
        }
    }
}

enum LogRole {
    Archive(DurableRanges),
    Pruning(Box<Pruner>),
}

/// Serves this node's data and fetches what it lacks.
///
/// Call [`Synchronizer::handle_timeout`] at start, after each batch of other calls, and at the
/// deadline that it returns. An error comes from the local disk and is fatal.
pub struct Synchronizer {
    local: LocalState,
    requests: Requests,
    server: Server,
    catch_up: CatchUp,
    local_blocks: LocalBlocks,
    backfill: Backfill,
    retirement: Retirement,
    log_role: LogRole,
    stores: Option<Arc<dyn ObjectStores>>,
    has_execution_backlog: bool,
}

impl Synchronizer {
    /// `snapshot` is the state at start. The operator has confirmed that `trusted_hash` is recent.
    pub fn new(
        genesis: &Genesis,
        storage: Storage,
        snapshot: Snapshot,
        keyring: Keyring,
        trusted_hash: Option<TrustedHash>,
        randomness: Randomness,
    ) -> Self {
        let (view, head) = (snapshot.get_view().clone(), snapshot.get_head());
        let mut server = Server::new(storage.clone());
        server.retention.add_snapshot(snapshot.clone());
        Self {
            local: LocalState {
                lineage: view.lineage.clone(),
                view,
                head,
                snapshot,
                spec: genesis.spec.clone(),
                keyring,
                versions: VersionRange::SUPPORTED,
                trusted_hash,
                journaled_trust: None,
            },
            requests: Requests::new(randomness),
            server,
            catch_up: CatchUp::new(storage.history.clone()),
            local_blocks: LocalBlocks::new(storage.journal.clone(), head.height),
            log_role: LogRole::Archive(DurableRanges::new(storage.history.clone())),
            backfill: Backfill::new(storage),
            retirement: Retirement::default(),
            stores: None,
            has_execution_backlog: false,
        }
    }

    /// Replaces [`VersionRange::SUPPORTED`]. Catch-up ends at the first epoch of a newer version.
    pub fn set_versions(&mut self, versions: VersionRange) {
        self.local.versions = versions;
    }

    /// Lets `stores` count toward pruning, and supply snapshots.
    /// Call it before [`Synchronizer::enable_pruning`].
    pub fn set_stores(&mut self, stores: Option<Arc<dyn ObjectStores>>) {
        self.catch_up.resources.stores.clone_from(&stores);
        self.stores = stores;
    }

    /// Lets a download keep a large replay window in `directory`.
    pub fn set_spill_directory(&mut self, directory: Option<Arc<dyn SpillDirectory>>) {
        self.catch_up.spill_directory = directory;
    }

    /// Makes this node prune its log. It then confirms nothing as an archive, and validators that
    /// prune can count as holders of its history when it leaves.
    pub fn enable_pruning(&mut self, policy: PruningPolicy) {
        self.backfill.retained_log_entries = policy.retained_log_entries;
        let pruner = Pruner::new(policy, self.server.storage.history.clone(), self.stores.clone());
        self.retirement.prunable_end_position = Some(Position(pruner.get_prunable_end_position()));
        self.log_role = LogRole::Pruning(Box::new(pruner));
    }

    /// Lets a large download and the restore of a long gap each use up to `thread_count` further
    /// threads, which is not deterministic.
    pub fn enable_worker_threads(&mut self, thread_count: usize) {
        self.backfill.max_thread_count = thread_count;
        self.catch_up.resources.max_thread_count = thread_count;
    }

    /// Reports that a snapshot of `log_size` entries is durable. Only those entries are pruned.
    pub fn record_durable_snapshot(&mut self, log_size: u64) {
        if let LogRole::Pruning(pruner) = &mut self.log_role {
            pruner.record_snapshot(log_size, &self.local.snapshot);
        }
    }

    /// Trusts `statement_hash` for one trusting period from `timestamp_ms`, so that a node whose
    /// snapshot is damaged need not trust the key of genesis.
    pub fn restore_trust(&mut self, statement_hash: Hash, timestamp_ms: u64) {
        let expiry_ms = timestamp_ms.saturating_add(self.local.spec.parameters.trusting_period_ms);
        self.local.journaled_trust = Some((statement_hash, expiry_ms));
    }

    pub fn set_trusted_hash(&mut self, trusted_hash: Hash) {
        self.local.trusted_hash = Some(trusted_hash.into());
    }

    /// Reports the lineage of a recovery plan or of a peer's proof.
    pub fn adopt_lineage(&mut self, lineage: &Lineage) {
        self.local.adopt_lineage(lineage);
    }

    pub fn set_keyring(&mut self, keyring: Keyring) {
        self.local.keyring = keyring;
    }

    /// The state at a checkpoint height.
    pub fn update_snapshot(&mut self, snapshot: Snapshot) {
        self.local.advance_head(snapshot.get_view(), snapshot.get_head());
        self.retain_snapshot(snapshot);
    }

    fn retain_snapshot(&mut self, snapshot: Snapshot) {
        if snapshot.get_head().height > self.local.snapshot.get_head().height {
            self.local.snapshot = snapshot.clone();
            self.server.retention.add_snapshot(snapshot);
        }
    }

    /// Offers a state from before the start, until a newer one is signed.
    pub fn restore_offer(&mut self, snapshot: Snapshot, checkpoint: SignedCheckpoint) {
        self.server.retention.set_signed(checkpoint, snapshot);
    }

    /// Keeps a state from before the start, to offer it once its checkpoint is signed.
    pub fn restore_unsigned(&mut self, snapshot: Snapshot) {
        self.server.retention.add_snapshot(snapshot);
    }

    /// Reports the state in which an epoch began.
    pub fn update_initial_state(&mut self, snapshot: Snapshot) {
        self.server.retention.set_initial_state(snapshot);
    }

    /// A verified checkpoint, before or after its snapshot.
    pub fn update_checkpoint(&mut self, checkpoint: SignedCheckpoint) {
        self.server.retention.add_checkpoint(checkpoint);
    }

    /// The replica's progress. Repeat it about every 100 ms while a peer claims to be ahead, or
    /// nothing commits.
    pub fn update_head(
        &mut self,
        view: &Arc<EpochState>,
        head: ChainHead,
        peer_ahead: Option<PublicKey>,
    ) {
        if head.height == self.local.head.height {
            self.server.retention.get_initial_state().map(InitialState::compute_checkpoint);
        }
        self.local.advance_head(view, head);
        self.catch_up.record_claim(peer_ahead);
    }

    /// Reports the height from which the replica holds every committed block, so that those are not fetched.
    pub fn set_first_held_height(&mut self, height: Option<Height>) {
        self.catch_up.pipeline.first_held_height = height;
    }

    /// A page that the replica has not applied counts against its peer only while that is not busy.
    pub fn set_replica_busy(&mut self, is_busy: bool) {
        self.catch_up.pipeline.is_replica_busy = is_busy;
    }

    /// The leader or a standby of a chain with large blocks serves little. Backfill pauses while the
    /// replica has a backlog of blocks to execute.
    pub fn set_load(&mut self, is_loaded_proposer: bool, has_execution_backlog: bool) {
        self.server.is_loaded_proposer = is_loaded_proposer;
        self.has_execution_backlog = has_execution_backlog;
    }

    /// Checks whether the validator `peer` is on another history. One that is behind offers nothing
    /// that would show it.
    pub fn compare_handoffs(&mut self, peer: PublicKey, now: Time, transport: &mut dyn Transport) {
        let context = &mut Context { now, transport, validators: self.local.view.get_validators() };
        let check = &mut self.catch_up.fork_check;
        check.start_check(peer, Threshold::TwoThirds, &self.local, &mut self.requests, context);
    }

    pub fn handle_message(
        &mut self,
        peer: &Peer,
        bytes: &[u8],
        now: Time,
        transport: &mut dyn Transport,
    ) -> Result<(), StorageError> {
        let Self { local, requests, .. } = self;
        let validators = local.view.get_validators();
        let context = &mut Context { now, transport, validators };
        if let Some(id) = Message::find_response_id(bytes) {
            let (sent, response) = match requests.take_response((id, bytes), peer, context) {
                Some((sent, ReceivedResponse::Decoded(response))) => (sent, response),
                Some((sent, ReceivedResponse::EncodedLogPage(page))) => {
                    self.backfill.handle_restored_page(&sent, page, requests, now.monotonic);
                    return Ok(());
                }
                None => return Ok(()),
            };
            let check = &mut self.catch_up.fork_check;
            if let Some(epoch) = check.find_requested_epoch(&sent, local) {
                return (check.handle_response(
                    (sent.peer, epoch),
                    response,
                    local,
                    requests,
                    context,
                ))
                .map_or(Ok(()), |conflict| Err(self.server.storage.record_conflict(conflict)));
            }
            if let Request::CatchUp(_) | Request::Chunk { .. } | Request::BlockRange { .. } =
                sent.request
            {
                self.catch_up.handle_response(&sent, response, local, requests, context);
                return Ok(());
            }
            if let Some(check) = self.catch_up.find_log_check(sent.request) {
                return check.handle_response((peer, &sent), response, requests, now.monotonic);
            }
            return self.backfill.handle_response(
                (peer, &sent),
                response,
                local,
                requests,
                context,
            );
        }
        match Message::from_bytes(bytes) {
            Ok(Message::Request { id, request }) => {
                self.server.respond_to_request(peer, (id, request), None, local, context)?;
            }
            Ok(Message::ChangeRequest { id, height, chunk_id, fingerprints }) => {
                let request = (id, Request::Chunk { height, id: chunk_id });
                self.server.respond_to_request(
                    peer,
                    request,
                    Some(&fingerprints),
                    local,
                    context,
                )?;
            }
            Ok(Message::HistoryQuery { .. } | Message::ArchiveQuery(_))
                if !self.server.admit_request(peer, local, context) => {}
            Ok(Message::HistoryQuery { sent_at_ms }) => {
                let mut report = self.backfill.build_report(local, sent_at_ms)?;
                if let LogRole::Pruning(_) = self.log_role {
                    report.pruning_horizon.get_or_insert(Position(0));
                }
                let bytes = Message::HistoryReport(report).to_bytes();
                transport.send(&[peer.get_identity()], Channel::Sync, bytes);
            }
            Ok(Message::HistoryReport(report)) => {
                self.retirement.record_report(peer, report, context);
                if let LogRole::Pruning(pruner) = &mut self.log_role {
                    pruner.horizons.record_report(peer, &report, context);
                }
            }
            Ok(Message::ArchiveQuery(query)) => {
                let stores =
                    Vec::from_iter(self.stores.iter().flat_map(|stores| stores.list_reports()));
                // A report without a store on this disk would let the peer count the disk twice.
                if let LogRole::Archive(durable) = &mut self.log_role
                    && !stores.iter().any(|store| store.is_identifying)
                {
                    let local_stores = stores
                        .iter()
                        .filter(|store| store.copy_index.is_none())
                        .filter_map(|store| store.identity);
                    let (report, read_entry_count) =
                        durable.confirm_positions(query, local_stores.collect(), context)?;
                    self.server.charge_entries(peer, read_entry_count, local, context);
                    let bytes = Message::ArchiveReport(report).to_bytes();
                    transport.send(&[peer.get_identity()], Channel::Sync, bytes);
                }
            }
            Ok(Message::ArchiveReport(report)) => {
                if let LogRole::Pruning(pruner) = &mut self.log_role {
                    pruner.record_report(peer, &report)?;
                }
            }
            Ok(Message::Response { .. }) => {}
            Err(error) if error.is_unknown_tag() => transport.record_unknown_message(Channel::Sync),
            Err(error) => {
                tracing::debug!(peer = %peer.get_identity(), %error, "discarding a message")
            }
        }
        Ok(())
    }

    /// Sends every request that is due. Returns the monotonic time at which to call it again.
    pub fn handle_timeout(
        &mut self,
        now: Time,
        transport: &mut dyn Transport,
    ) -> Result<Duration, StorageError> {
        let view = self.local.view.clone();
        let context = &mut Context { now, transport, validators: view.get_validators() };
        let Self { local, requests, .. } = self;
        self.server.release_resources(now.monotonic);
        for sent in requests.take_timeouts(context) {
            self.catch_up.handle_timeout(&sent);
            self.backfill.handle_timeout(&sent);
        }
        if let Some(page) = self.local_blocks.read_page(local.head.height)? {
            self.catch_up.events.push(SyncEvent::Blocks(Box::new(page)));
        }
        let catch_up_deadline = self.catch_up.advance_state(local, requests, context);
        self.retain_downloaded_snapshots();
        let Self { local, requests, .. } = self;
        let mut is_paused = self.catch_up.is_gaining() || self.has_execution_backlog;
        match &mut self.log_role {
            LogRole::Archive(durable) => _ = durable.schedule_sync(now.monotonic),
            LogRole::Pruning(pruner) => {
                is_paused |= pruner.query_horizons(local, context);
                self.backfill.min_position = pruner.horizons.deferred_end.unwrap_or(0);
            }
        }
        if let Some(stores) = &self.stores {
            stores.set_retained_start(match &self.log_role {
                LogRole::Archive(_) => 0,
                LogRole::Pruning(pruner) => {
                    pruner.compute_target(local.snapshot.get_log_size(), &local.snapshot)
                }
            });
        }
        let backfill_deadline = self.backfill.run_pass(is_paused, local, requests, context)?;
        self.retirement.query_validators(local, self.server.storage.history.get_size(), context);
        if let LogRole::Pruning(pruner) = &mut self.log_role {
            let gaps = self.backfill.list_permanent_gaps();
            pruner.run_round(&gaps, self.retirement.get_highest_horizon(), context)?;
            self.retirement.prunable_end_position = pruner.find_removable_end();
        }
        let deadlines = catch_up_deadline.into_iter().chain(requests.get_deadline());
        Ok(deadlines.fold(backfill_deadline, Duration::min))
    }

    /// Replaces [`Synchronizer::handle_timeout`] while the disk is too full to store what that would
    /// fetch. Returns whether pruning is still in progress.
    pub fn run_pruning_round(
        &mut self,
        now: Time,
        transport: &mut dyn Transport,
    ) -> Result<bool, StorageError> {
        let LogRole::Pruning(pruner) = &mut self.log_role else { return Ok(false) };
        self.server.release_resources(now.monotonic);
        // Without backfill, every gap is permanent.
        let gaps = self.server.storage.history.list_gaps()?;
        let gaps: Vec<_> = gaps.into_iter().map(|gap| gap.positions).collect();
        let context = &mut Context { now, transport, validators: self.local.view.get_validators() };
        pruner.run_round(&gaps, Position(0), context)?;
        Ok(pruner.is_in_progress())
    }

    /// The status then counts the history that a snapshot skips before the replica installs it.
    fn retain_downloaded_snapshots(&mut self) {
        let events = self.take_events();
        for event in &events {
            if let SyncEvent::Chain(ledger, proof) = event {
                self.backfill.record_download(ledger.get_log_size());
                self.retain_snapshot(ledger.take_snapshot());
                match proof {
                    StateProof::Checkpoint(signed) => self.update_checkpoint(*signed.clone()),
                    StateProof::TrustedHash(lineage) => {
                        self.adopt_lineage(lineage);
                        self.update_initial_state(ledger.take_snapshot());
                    }
                }
            }
        }
        self.catch_up.events = events;
    }

    pub fn take_events(&mut self) -> Vec<SyncEvent> {
        std::mem::take(&mut self.catch_up.events)
    }

    pub fn get_status(&self) -> SyncStatus {
        let mut status = SyncStatus {
            trusted_hash: (self.server.retention.get_initial_state())
                .and_then(|state| state.find_trusted_hash(&self.local.lineage)),
            verified_epoch: self.local.view.get_epoch(),
            missing_entry_count: self.backfill.count_missing_entries(),
            missing_blob_count: self.backfill.count_missing_blobs(),
            permanent_gaps: self.backfill.list_permanent_gaps(),
            pruning_error: match &self.log_role {
                LogRole::Archive(_) => None,
                LogRole::Pruning(pruner) => pruner.error.clone(),
            },
            ..SyncStatus::default()
        };
        if let LogRole::Pruning(pruner) = &self.log_role {
            status.audit_pass_count =
                pruner.get_audit_pass_count(self.retirement.get_highest_horizon());
        }
        if let Some(stores) = &self.stores {
            status.stores = stores.list_reports().into_iter().map(|report| report.status).collect();
            if stores.is_restoring() {
                status.permanent_gaps.clear();
            }
        }
        self.catch_up.fill_status(&mut status);
        self.retirement.fill_status(self.local.view.get_validators(), &mut status);
        status
    }
}
