//! The actor that carries transactions and barriers from their submission to their commit, and
//! builds a leader's payloads. It knows nothing of the voting rules.
//!
//! Clients' requests and peers' streams come directly to it, so they never delay a vote. The
//! replica tells it about blocks and roles, in order. It never blocks and never touches the disk.

mod command;
mod gauges;
mod receipts;
mod receiving;
mod sending;
mod update;

use std::sync::Arc;
use std::time::Duration;

use handoff_chain::{ChainReader, Cost, Refusal, Spending};
use handoff_consensus::MAX_CLOCK_DRIFT_MS;
use handoff_dissemination::compress_payload;
use handoff_mempool::{CommittedState, Conditions, FlowTuning, Mempool, OwnBarrier};
use handoff_types::{
    Payload, Position, Randomness, SharedPayload, Time, Transaction, TransactionId, planted_bug,
};

use crate::penalties::Penalties;
use crate::{
    Actor, BlockOutcome, EngineError, Host, Notification, Options, PayloadInput, ReplicaInput,
};
use command::PendingCommand;
pub use gauges::StreamGauges;
pub use update::{
    BuiltPayload, ConsensusView, PayloadEvent, ReplicaEvent, ReplicaUpdate, StreamTargets,
};

pub(crate) struct PayloadActor {
    chain: ChainReader,
    view: ConsensusView,
    mempool: Mempool,
    command: Option<PendingCommand>,
    penalties: Penalties,
    randomness: Randomness,
    pub gauges: Arc<StreamGauges>,
    /// What the replica was last told by [`PayloadEvent::Available`] and [`PayloadEvent::Overdue`].
    is_reported_available: bool,
    reported_overdue_term: Option<Duration>,
    /// What it was last told by [`PayloadEvent::Barrier`].
    reported_barrier: Option<OwnBarrier>,
    next_job_at: Duration,
    job_started_at: Duration,
    /// The mean time from a recent verification job to its result.
    job_duration: Duration,
    /// When the replica will request the next payload, if it keeps its pace.
    next_payload_at: Duration,
    payload_requested_at: Duration,
    last_request_at: Option<Duration>,
    job_count: usize,
    receipts: receipts::Receipts,
    /// Under load, each resend moves the stream to the other gateway.
    resend_count: usize,
}

struct ChainState<'a>(&'a ChainReader);

impl CommittedState for ChainState<'_> {
    fn get_chain_time_ms(&self) -> u64 {
        self.0.get_expiry_floor_ms()
    }

    fn get_latest_expiry_ms(&self) -> u64 {
        self.0.get_head().timestamp_ms + self.0.get_parameters().max_expiry_ms
    }

    fn find_position(&self, id: &TransactionId) -> Option<Position> {
        self.0.find_position(id)
    }

    fn check_transaction(&self, transaction: &Transaction) -> Result<(), Refusal> {
        self.0.check_transaction(transaction)
    }

    fn get_spending(&self, transaction: &Transaction) -> Option<Spending> {
        self.0.get_spending(transaction)
    }

    fn are_ids_new(&self, ids: &[TransactionId]) -> bool {
        self.0.are_ids_new(ids)
    }

    fn are_accepted(&self, transactions: &[&Transaction]) -> bool {
        self.0.are_accepted(transactions)
    }

    fn prefetch_spendings(&self, transactions: &[&Transaction]) {
        self.0.prefetch_spendings(transactions);
    }

    fn get_cost(&self, transaction: &Transaction) -> Option<Cost> {
        self.0.get_cost(transaction)
    }

    fn predict_rejection(&self, transaction: &Transaction) -> bool {
        self.0.predict_rejection(transaction)
    }
}

impl PayloadActor {
    pub fn new(chain: ChainReader, options: &Options, randomness: Randomness) -> Self {
        let (chain_id, tuning) =
            (chain.get_view().session.chain_id, FlowTuning::new(options.has_shared_cores));
        Self {
            chain,
            view: ConsensusView::default(),
            mempool: Mempool::new(chain_id, options.max_pending_transactions, tuning),
            command: None,
            penalties: Penalties::default(),
            randomness,
            gauges: Arc::default(),
            is_reported_available: false,
            reported_overdue_term: None,
            reported_barrier: None,
            next_job_at: Duration::ZERO,
            job_started_at: Duration::ZERO,
            job_duration: Duration::ZERO,
            next_payload_at: Duration::ZERO,
            payload_requested_at: Duration::ZERO,
            last_request_at: None,
            job_count: 0,
            receipts: Default::default(),
            resend_count: 0,
        }
    }

    /// The result's `wall_ms` is network time, by which transactions expire.
    fn get_time(&self, host: &dyn Host) -> Time {
        host.get_network_time(self.view.clock_offset_ms)
    }

    /// Calls `operation` on the mempool, with this node's present situation.
    fn use_mempool<T>(
        &mut self,
        now: Time,
        operation: impl FnOnce(&mut Mempool, Conditions) -> T,
    ) -> T {
        // The head may be older than it seems: the process may just have been resumed.
        let time_ms = self.chain.get_head().timestamp_ms.max(now.wall_ms);
        let (state, parameters) = (self.chain.get_view(), self.chain.get_parameters());
        let is_staked = |key| state.iter_sets().any(|set| set.find_identity(key).is_some());
        let conditions = Conditions {
            state: &ChainState(&self.chain),
            is_current: self.view.admits_transactions,
            is_behind: self.view.is_loaded
                && self.gauges.get_lag() >= self.mempool.tuning.max_queue_delay,
            time_ms,
            min_lifetime_ms: parameters.block_interval_ms + self.mempool.tuning.proposal_margin_ms,
            max_expiry_ms: time_ms + MAX_CLOCK_DRIFT_MS + parameters.max_expiry_ms,
            max_clock_drift_ms: MAX_CLOCK_DRIFT_MS,
            validator_count: state.get_validators().get_members().len(),
            is_staked: self.view.own_identities.iter().any(is_staked),
            commit_timeout: self.view.commit_timeout,
            now: now.monotonic,
        };
        operation(&mut self.mempool, conditions)
    }

    fn apply_update(&mut self, ReplicaUpdate { view, events }: ReplicaUpdate, host: &mut dyn Host) {
        let previous = std::mem::replace(&mut self.view, view);
        let previous_block_at = self.mempool.arrivals.newest_at;
        self.inform_new_targets(&previous.targets, host);
        let oldest_sent_at = self.mempool.get_oldest_send_time();
        events.into_iter().for_each(|event| self.apply_event(event, host));
        if previous.admits_transactions && !self.view.admits_transactions {
            self.mempool.report_stale();
        }
        if self.mempool.arrivals.newest_at != previous_block_at {
            let arrived_at = self.mempool.arrivals.newest_at;
            let age = oldest_sent_at.map(|sent_at| arrived_at.saturating_sub(sent_at));
            let is_acknowledged = self.mempool.get_oldest_send_time() != oldest_sent_at;
            if self.gauges.record_forwarding(age, is_acknowledged, self.view.can_complain) {
                self.mempool.add_probe();
            }
            self.check_inclusion(host);
        }
        self.notify_resolutions(host);
    }

    fn apply_event(&mut self, event: ReplicaEvent, host: &mut dyn Host) {
        let now = self.get_time(host);
        match event {
            ReplicaEvent::Proposed(block) => self.mempool.record_proposal(&block, now.monotonic),
            ReplicaEvent::BranchSelected(blocks) => self
                .use_mempool(now, |mempool, conditions| mempool.follow_branch(&blocks, conditions)),
            ReplicaEvent::Executed { outcomes, chain } => {
                self.chain = *chain;
                self.record_outcomes(&outcomes, host);
            }
            ReplicaEvent::NonceSampled(nonce) => self.mempool.add_nonce(nonce, now.monotonic),
            ReplicaEvent::BarrierConfirmed(barrier) => {
                let last_read_id = self.use_mempool(now, |mempool, conditions| {
                    mempool.confirm_barrier(barrier, conditions)
                });
                self.finish_reads(last_read_id, host);
            }
            ReplicaEvent::CommandVerified(command) => {
                let command = self.command.insert(PendingCommand::new(command, now.monotonic));
                command.send_to(&self.view.targets.proposers, host);
            }
            ReplicaEvent::PayloadRequested { max_bytes } => {
                self.record_payload_request(now.monotonic);
                let built = self.build_payload(max_bytes, now);
                host.post(ReplicaInput::Payload(PayloadEvent::Built(built)));
            }
        }
    }

    fn record_outcomes(&mut self, outcomes: &[BlockOutcome], host: &mut dyn Host) {
        let (now, state) = (self.get_time(host), self.chain.get_view().clone());
        let mut last_read_id = None;
        for BlockOutcome { block, executed, .. } in outcomes {
            let entries = executed.ids.iter().zip(&executed.entries);
            let read_id =
                self.mempool.record_commit(block, entries, &ChainState(&self.chain), now.monotonic);
            last_read_id = last_read_id.max(read_id);
        }
        if outcomes.is_empty() {
            let head = (state.get_epoch(), self.chain.get_head().round);
            self.use_mempool(now, |mempool, conditions| mempool.record_snapshot(head, conditions));
        }
        self.use_mempool(now, Mempool::follow_state);
        self.finish_reads(last_read_id, host);
        self.command.take_if(|command| !command.is_needed(&state));
        self.penalties.remove_expired(&state, now.monotonic);
        self.mempool.unverified_queue.retain_allowances(|peer| host.is_connected(peer));
    }

    fn finish_reads(&mut self, last_read_id: Option<u64>, host: &mut dyn Host) {
        self.notify_resolutions(host);
        if let Some(last_read_id) = last_read_id {
            let snapshot = self.chain.take_snapshot();
            host.notify(Notification::ReadReady { last_read_id, snapshot });
        }
    }

    fn build_payload(&mut self, max_bytes: usize, now: Time) -> BuiltPayload {
        let mut payload = Payload::default();
        let digests = self.use_mempool(now, |mempool, conditions| {
            mempool.fill_payload(&mut payload, max_bytes, conditions)
        });
        let payload =
            SharedPayload::with_digests(payload, self.chain.get_view().session.chain_id, digests);
        // The replica then finds the hash computed, and proposes sooner.
        let bytes = payload.encode_payload();
        let is_large = bytes.len() > self.mempool.tuning.min_block_bytes;
        let compressed = is_large.then(|| compress_payload(&bytes));
        self.is_reported_available = self.mempool.has_payload();
        let (queued_count, job_count) = (self.mempool.count_queued(), self.job_count);
        tracing::trace!(bytes = payload.get_size(), queued_count, job_count, "built a payload");
        let verification_delay = self.take_verification_delay();
        BuiltPayload {
            payload,
            compressed,
            has_more_items: self.is_reported_available,
            verification_delay,
        }
    }

    fn notify_resolutions(&mut self, host: &mut dyn Host) {
        self.gauges.set_pending_count(self.mempool.count_pending());
        let admissions = self.mempool.take_admissions();
        if !admissions.is_empty() {
            host.notify(Notification::Admissions(admissions));
        }
        let resolutions = self.mempool.take_resolutions();
        if !resolutions.is_empty() {
            host.notify(Notification::Resolved(resolutions));
        }
    }
}

impl Actor for PayloadActor {
    type Input = PayloadInput;

    fn handle_input(
        &mut self,
        input: PayloadInput,
        host: &mut dyn Host,
    ) -> Result<(), EngineError> {
        match input {
            PayloadInput::Message { peer, bytes } => self.receive_message(peer, &bytes, host),
            PayloadInput::Submit(transactions) => self
                .use_mempool(self.get_time(host), |mempool, conditions| {
                    mempool.submit_transactions(transactions, conditions)
                }),
            PayloadInput::SubmitBatch(transactions) => {
                let full_queue = self.use_mempool(self.get_time(host), |mempool, conditions| {
                    mempool.submit_batch(transactions, conditions)
                });
                full_queue
                    .into_iter()
                    .for_each(|queue| host.notify(Notification::QueueFull(queue)));
            }
            PayloadInput::Read { read_id } if planted_bug!("no-read-barrier") => {
                let snapshot = self.chain.take_snapshot();
                host.notify(Notification::ReadReady { last_read_id: read_id, snapshot })
            }
            PayloadInput::Read { read_id } => self.mempool.barriers.add_read(read_id),
            PayloadInput::Update(update) => self.apply_update(*update, host),
            PayloadInput::Verified(batches) => self.receive_verified(batches, host),
        }
        Ok(())
    }

    fn poll(&mut self, host: &mut dyn Host) -> Result<Option<Duration>, EngineError> {
        let barrier_deadline =
            self.mempool.sample_barrier(host.get_time().monotonic, &mut self.randomness);
        let barrier = self.mempool.barriers.get_newest().filter(|_| self.view.queries_locks);
        if std::mem::replace(&mut self.reported_barrier, barrier) != barrier {
            host.post(ReplicaInput::Payload(PayloadEvent::Barrier(barrier)));
        }
        self.resend_unconfirmed(host);
        let deadlines = [
            barrier_deadline,
            self.send_stream(host),
            self.request_verification(host),
            self.receipts.get_deadline(),
        ];
        if !self.is_reported_available && self.mempool.has_payload() {
            self.is_reported_available = true;
            host.post(ReplicaInput::Payload(PayloadEvent::Available));
        }
        self.notify_resolutions(host);
        Ok(deadlines.into_iter().flatten().min())
    }
}
