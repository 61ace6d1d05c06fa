//! Transactions and read barriers, from their submission to their commit. Nothing here does I/O or
//! verifies a signature. `docs/protocol/flow-control.md` describes the model.
//!
//! Each node sends one stream of items to the proposers, within a credit. A block acknowledges the
//! items that it contains, so no peer's claim affects a credit, a refusal or a complaint.

mod barriers;
mod budget;
mod fair_queue;
mod full_queue;
mod in_flight;
mod inclusion;
mod item;
mod item_table;
mod lane;
mod logged_debits;
mod notices;
mod proposed;
mod queue;
mod receiving;
mod stream;
mod tracking;
mod tuning;
mod unverified_queue;
mod window;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use handoff_chain::{Cost, Refusal, Spending};
use handoff_types::{
    ChainId, Epoch, MAX_BLOCK_AGE_MS, Outcome, Position, PublicKey, Transaction, TransactionId,
    VerifiedTransaction,
};

use barriers::BarrierIndex;
pub use barriers::{Barriers, OwnBarrier};
pub use fair_queue::{LaneId, Purpose, Route};
pub use full_queue::FullQueue;
pub use inclusion::{BlockArrivals, InclusionBound, InclusionTimer, Lateness};
use item::are_all_valid;
pub use item::{Class, Item, Segment};
pub use stream::InclusionReport;
pub use tuning::FlowTuning;
pub use unverified_queue::{Batch, UnverifiedQueue};

/// The most transactions whose admission waits for a barrier.
const MAX_UNKNOWN_SENDER_COUNT: usize = 1024;

/// What became of a submitted transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Resolution {
    Committed {
        position: Position,
        epoch: Epoch,
        outcome: Outcome,
    },
    /// The transaction committed earlier. The log has the entry, unless this node has yet to backfill it.
    Duplicate {
        position: Position,
    },
    /// The chain's time has passed its expiry. Only the log can tell if it committed before that.
    Expired,
    /// The transaction expires more than `max_expiry_ms` after the chain's time.
    ExpiryTooFar,
    /// The application refuses it, for example because its sender is unknown or cannot pay.
    Refused(Refusal),
    /// The transaction was pending when the state began to refuse it. A proposer may still hold it, so it may
    /// commit if the sender is credited, or with another signature.
    Evicted,
    /// This node's queue is full.
    Overloaded,
    /// The sender's share of this node's queue is full. All unknown senders have one share.
    SenderOverloaded,
    /// This node is not following the chain. A transaction that it had admitted stays pending.
    Stale,
}

/// The decision on one submission of a transaction. Each resubmission gets its own.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Admission {
    /// The number of transactions that were submitted to this mempool before this one.
    pub sequence: u64,
    pub id: TransactionId,
    /// `Ok` means that the transaction is pending until [`Mempool::take_resolutions`] returns it.
    pub result: Result<(), Resolution>,
}

/// What the mempool needs to know of the committed state.
pub trait CommittedState {
    fn get_chain_time_ms(&self) -> u64;

    /// Returns the latest expiry that a block with this state's timestamp executes.
    fn get_latest_expiry_ms(&self) -> u64 {
        u64::MAX
    }

    /// Knows every committed transaction that has not expired.
    fn find_position(&self, id: &TransactionId) -> Option<Position>;

    /// Asks the application whether the transaction would get a log entry in this state.
    fn check_transaction(&self, transaction: &Transaction) -> Result<(), Refusal>;

    /// See [`handoff_chain::Admission::get_spending`].
    fn get_spending(&self, _transaction: &Transaction) -> Option<Spending> {
        None
    }

    /// Whether [`CommittedState::find_position`] knows none of `ids`.
    fn are_ids_new(&self, ids: &[TransactionId]) -> bool {
        ids.iter().all(|id| self.find_position(id).is_none())
    }

    /// Returns true only if [`CommittedState::check_transaction`] accepts each of `transactions`.
    fn are_accepted(&self, transactions: &[&Transaction]) -> bool {
        transactions.iter().all(|transaction| self.check_transaction(transaction).is_ok())
    }

    /// See [`handoff_chain::Admission::prefetch_spendings`].
    fn prefetch_spendings(&self, _transactions: &[&Transaction]) {}

    /// See [`handoff_chain::Admission::get_cost`].
    fn get_cost(&self, _transaction: &Transaction) -> Option<Cost> {
        None
    }

    /// See [`handoff_chain::Admission::predict_rejection`].
    fn predict_rejection(&self, _transaction: &Transaction) -> bool {
        false
    }
}

/// This node's present situation.
#[derive(Clone, Copy)]
pub struct Conditions<'a> {
    pub state: &'a dyn CommittedState,
    /// Whether this node has recovered and follows the chain.
    pub is_current: bool,
    /// Whether this node executes so late under load that another would respond much sooner.
    pub is_behind: bool,
    /// The chain time of a block that this node would propose now.
    pub time_ms: u64,
    /// A transaction that expires within this time may do so before its payload is proposed.
    pub min_lifetime_ms: u64,
    /// The latest expiry that a block may accept soon, by this node's clock.
    pub max_expiry_ms: u64,
    /// The part of `max_expiry_ms` that allows for a clock that is ahead of this node's.
    pub max_clock_drift_ms: u64,
    pub validator_count: usize,
    /// Whether this node is in a validator set, so that its peers treat it as staked.
    pub is_staked: bool,
    /// An acknowledgement adds to the credit for this long.
    pub commit_timeout: Duration,
    pub now: Duration,
}

impl Conditions<'_> {
    /// Returns the latest expiry that may enter this node's stream. Unlike `max_expiry_ms`, it does
    /// not depend on this node's clock. An item that the proposers drop would hold its credit, and
    /// be overdue under every leader.
    fn get_stream_expiry_limit_ms(&self) -> u64 {
        self.state.get_latest_expiry_ms().saturating_add(self.max_clock_drift_ms)
    }

    /// Whether a block that this node proposed now would skip `expiry_ms` as too late.
    fn is_expiry_too_late(&self, expiry_ms: u64) -> bool {
        expiry_ms > self.max_expiry_ms.saturating_sub(self.max_clock_drift_ms)
    }

    /// Whether the head is at most [`MAX_BLOCK_AGE_MS`] behind this node's clock. An expiry that the
    /// clock allows can exceed the stream's limit for only that long while this holds.
    fn has_recent_head(&self) -> bool {
        self.max_expiry_ms.saturating_sub(self.get_stream_expiry_limit_ms()) <= MAX_BLOCK_AGE_MS
    }

    fn get_base_credit(&self, tuning: &FlowTuning) -> usize {
        tuning.total_credit_bytes / self.validator_count
    }

    /// Returns the base credit of this node's stream.
    fn get_own_base_credit(&self, tuning: &FlowTuning) -> usize {
        let max_bytes = if self.is_staked { usize::MAX } else { tuning.max_unstaked_credit_bytes };
        self.get_base_credit(tuning).min(max_bytes)
    }
}

/// What is known of a submitted transaction before its admission.
#[derive(Clone, Copy, Default)]
struct PriorChecks {
    /// Whether a barrier that was sampled after the submission has committed.
    follows_barrier: bool,
    /// Whether [`Item::check_validity`] is known to accept it.
    is_valid: bool,
    /// The decision of [`stream::Stream::check_batch_capacity`].
    has_batch_capacity: Option<bool>,
}

pub struct Mempool {
    chain_id: ChainId,
    max_pending_count: usize,
    pub tuning: FlowTuning,
    pub barriers: Barriers,
    pub unverified_queue: UnverifiedQueue,
    pub arrivals: BlockArrivals,
    stream: stream::Stream,
    queue: queue::ProposalQueue,
    proposed: proposed::ProposedBlocks,
    budget: budget::FeeBudget,
    exhausted_senders: notices::ExhaustedSenders,
    /// Whether a commit since the last [`Mempool::follow_state`] has had a notice.
    has_new_notice: bool,
    /// The blocks that commits have passed since the last [`Mempool::follow_state`].
    settled_blocks: Vec<proposed::ProposedBlock>,
    /// The last inclusion request of each peer.
    inclusion_requests: BTreeMap<PublicKey, receiving::RecentRequests>,
    /// Another node may have confirmed the sender's first credit already, so a refusal waits until
    /// the barrier shows that this node is not behind. An expiry that is too late only by the head's
    /// timestamp waits too, and for further barriers while [`Conditions::has_recent_head`] holds.
    /// A stake change waits behind an earlier one of its sender. The number is [`Admission::sequence`].
    unknown_senders: VecDeque<(BarrierIndex, u64, VerifiedTransaction)>,
    next_sequence: u64,
    admissions: Vec<Admission>,
    next_batch_at: Duration,
}

impl Mempool {
    /// `max_pending_count` limits the transactions of this node's clients.
    pub fn new(chain_id: ChainId, max_pending_count: usize, tuning: FlowTuning) -> Self {
        Self {
            chain_id,
            max_pending_count,
            tuning: tuning.assert_valid(),
            barriers: Barriers::default(),
            unverified_queue: UnverifiedQueue::new(tuning),
            arrivals: BlockArrivals::default(),
            stream: stream::Stream::new(tuning),
            queue: queue::ProposalQueue::new(tuning),
            proposed: Default::default(),
            budget: Default::default(),
            exhausted_senders: Default::default(),
            has_new_notice: false,
            settled_blocks: Vec::new(),
            inclusion_requests: BTreeMap::new(),
            unknown_senders: VecDeque::new(),
            next_sequence: 0,
            admissions: Vec::new(),
            next_batch_at: Duration::ZERO,
        }
    }

    pub fn count_pending(&self) -> usize {
        self.stream.submitted_count
    }

    /// Returns the new decisions on submissions, which precede [`Mempool::take_resolutions`].
    pub fn take_admissions(&mut self) -> Vec<Admission> {
        std::mem::take(&mut self.admissions)
    }

    /// Returns what became of admitted transactions.
    pub fn take_resolutions(&mut self) -> Vec<(TransactionId, Resolution)> {
        std::mem::take(&mut self.stream.resolutions)
    }

    /// Takes the transactions of this node's clients.
    pub fn submit_transactions(
        &mut self,
        transactions: Vec<VerifiedTransaction>,
        conditions: Conditions,
    ) {
        self.admit_transactions(transactions, None, conditions);
    }

    /// Like [`Mempool::submit_transactions`], but the queue has capacity for all new transfers or for none,
    /// so their client learns of a refusal at once. Returns the queue's state after such a refusal.
    pub fn submit_batch(
        &mut self,
        transactions: Vec<VerifiedTransaction>,
        conditions: Conditions,
    ) -> Option<FullQueue> {
        let decision =
            self.stream.check_batch_capacity(&transactions, self.max_pending_count, conditions);
        self.admit_transactions(transactions, decision.as_ref().map(Result::is_ok), conditions);
        decision?.err()
    }

    fn admit_transactions(
        &mut self,
        transactions: Vec<VerifiedTransaction>,
        has_batch_capacity: Option<bool>,
        conditions: Conditions,
    ) {
        let is_valid = are_all_valid(conditions.state, transactions.iter());
        let checks = PriorChecks { follows_barrier: false, is_valid, has_batch_capacity };
        self.admissions.reserve(transactions.len());
        for transaction in transactions {
            self.admit_transaction(self.next_sequence, transaction, checks, conditions);
            self.next_sequence += 1;
        }
    }

    fn admit_transaction(
        &mut self,
        sequence: u64,
        transaction: VerifiedTransaction,
        PriorChecks { follows_barrier, is_valid, has_batch_capacity }: PriorChecks,
        conditions: Conditions,
    ) {
        let Conditions { state, is_current, max_expiry_ms, .. } = conditions;
        let (id, item) = (transaction.get_id(), Item::Transaction(transaction));
        let is_too_late = id.get_expiry_ms() > conditions.get_stream_expiry_limit_ms();
        let needs_barrier = |validity: Result<(), Resolution>| match follows_barrier {
            false => is_too_late || matches!(validity, Err(Resolution::Refused(_))),
            // Chain time does not advance until the leaders with slow clocks have been replaced.
            true => is_too_late && validity.is_ok() && conditions.has_recent_head(),
        };
        let validity = if is_valid { Ok(()) } else { item.check_validity(state) };
        let result = match (validity, item) {
            (Err(duplicate @ Resolution::Duplicate { .. }), _) => Err(duplicate),
            _ if !is_current => Err(Resolution::Stale),
            _ if id.get_expiry_ms() > max_expiry_ms => Err(Resolution::ExpiryTooFar),
            (validity, Item::Transaction(transaction))
                if needs_barrier(validity.clone())
                    || (validity.is_ok()
                        && self.has_undecided_predecessor(sequence, &transaction)) =>
            {
                if self.unknown_senders.len() < MAX_UNKNOWN_SENDER_COUNT {
                    let barrier_index = self.barriers.request_barrier();
                    return self.unknown_senders.push_back((barrier_index, sequence, transaction));
                }
                Err(Resolution::SenderOverloaded)
            }
            _ if is_too_late => Err(Resolution::ExpiryTooFar),
            (Err(resolution), _) => Err(resolution),
            (Ok(()), item) => self.stream.submit_item(
                item,
                self.max_pending_count,
                has_batch_capacity,
                conditions,
            ),
        };
        self.admissions.push(Admission { sequence, id, result });
    }

    /// Whether `change` is a new stake change, and one of its sender from before `sequence` waits
    /// for a barrier.
    fn has_undecided_predecessor(&self, sequence: u64, change: &VerifiedTransaction) -> bool {
        let body = &change.get_transaction().body;
        body.action.is_stake_change()
            && !self.stream.contains(&change.get_id().into())
            && self.unknown_senders.iter().any(|(_, other_sequence, other)| {
                let other = &other.get_transaction().body;
                other.sender == body.sender
                    && other.action.is_stake_change()
                    && *other_sequence < sequence
            })
    }

    /// Returns the next items of the stream, and when to call this again.
    pub fn take_sendable(
        &mut self,
        conditions: Conditions,
    ) -> (Vec<(Class, Item)>, Option<Duration>) {
        if !self.stream.has_sendable(conditions) {
            return (Vec::new(), None);
        }
        if conditions.now < self.next_batch_at {
            return (Vec::new(), Some(self.next_batch_at));
        }
        let items = self.stream.take_sendable(&self.proposed, conditions);
        let delay = self.tuning.batch_delay_per_item * self.stream.count_in_flight() as u32;
        self.next_batch_at = conditions.now + delay.min(self.tuning.max_batch_delay);
        (items, None)
    }

    /// Returns when this node sent the oldest transfer or barrier that no block has acknowledged.
    pub fn get_oldest_send_time(&self) -> Option<Duration> {
        [Class::Urgent, Class::Transfer]
            .into_iter()
            .filter_map(|class| self.stream.get_oldest_send_time(class))
            .min()
    }

    /// Lists the items that a new proposer lacks.
    pub fn list_in_flight(&self) -> Vec<(Class, Item)> {
        self.list_sent_since(Duration::ZERO)
    }

    /// Lists the items in flight that were first sent at or after `since`.
    pub fn list_sent_since(&self, since: Duration) -> Vec<(Class, Item)> {
        self.stream.list_sent_since(since)
    }

    pub fn check_inclusion(
        &mut self,
        bound: InclusionBound,
        conditions: Conditions,
    ) -> InclusionReport {
        self.stream.check_inclusion(bound, self.arrivals, conditions)
    }

    /// Lets clients fail over. The admitted transactions stay, since some clients did not wait.
    pub fn report_stale(&mut self) {
        self.stream.report_stale();
        for (_, sequence, transaction) in self.unknown_senders.drain(..) {
            let id = transaction.get_id();
            self.admissions.push(Admission { sequence, id, result: Err(Resolution::Stale) });
        }
    }
}
