//! The whole state after one block: everything that decides what later blocks do.

use std::any::Any;
use std::sync::Arc;

use handoff_epoch::EpochMachine;
use handoff_types::merkle::Frontier;
use handoff_types::{
    Amount, ChainHead, Checkpoint, Epoch, EpochState, EpochSummary, Hash, LogEntry, Parameters,
    Round, TableProof, Transaction, Validator, encode,
};

use crate::application::{Restorer, check_chain_rules, check_transaction};
use crate::replay::Buckets;
use crate::segment::ITEM_BYTES;
use crate::{
    Application, ApplicationLayout, Cost, ExecutionContext, Hashed, MerkleVector, Queries, Refusal,
    Spending, ValidatorPolicy,
};

const SUMMARIES_PER_PAGE: usize = 2;
pub(crate) type EndedEpochs = MerkleVector<EpochSummary, SUMMARIES_PER_PAGE>;

/// An immutable state. Clones share all data, and any thread may read one.
#[derive(Clone)]
pub struct Snapshot {
    pub(crate) genesis_hash: Hash,
    pub(crate) parameters: Parameters,
    pub(crate) machine: EpochMachine,
    /// This is `machine.state` with the cache of its hash.
    pub(crate) epoch_chunk: Arc<Hashed<Arc<EpochState>>>,
    pub(crate) ended_epochs: EndedEpochs,
    pub(crate) frontier: Frontier,
    pub(crate) replay_buckets: Buckets,
    pub(crate) application: Box<dyn Application>,
    pub(crate) restorer: Restorer,
    pub(crate) is_placeholder: bool,
}

impl Snapshot {
    pub fn get_genesis_hash(&self) -> Hash {
        self.genesis_hash
    }

    /// Returns the parameters of the current epoch.
    pub fn get_parameters(&self) -> &Parameters {
        &self.parameters
    }

    /// Returns the parameters of the next epoch, which are final from the freeze on.
    pub fn get_next_parameters(&self) -> &Parameters {
        let epoch = self.get_view().get_epoch().next();
        self.get_validator_policy().get_changed_parameters(epoch).unwrap_or(&self.parameters)
    }

    pub fn get_head(&self) -> ChainHead {
        self.machine.head
    }

    pub fn get_view(&self) -> &Arc<EpochState> {
        &self.machine.state
    }

    pub fn get_frontier(&self) -> &Frontier {
        &self.frontier
    }

    /// Returns this state with another log, whose entries need not exist.
    #[cfg(feature = "testing")]
    pub fn with_frontier(self, frontier: Frontier) -> Self {
        Self { frontier, ..self }
    }

    /// Whether no block of this state's epoch has executed.
    pub fn is_initial_state(&self) -> bool {
        self.get_head().round == Round(0)
    }

    pub fn get_log_size(&self) -> u64 {
        self.frontier.get_size()
    }

    /// Returns the size of the replay window's ids and positions.
    pub fn get_replay_window_bytes(&self) -> usize {
        self.replay_buckets.values().map(|bucket| bucket.get_length() * ITEM_BYTES).sum()
    }

    /// Returns `None` if the chain runs an application of another type.
    pub fn get_application<A: Application>(&self) -> Option<&A> {
        (self.application.as_ref() as &dyn Any).downcast_ref()
    }

    pub fn get_validator_policy(&self) -> &dyn ValidatorPolicy {
        self.application.get_validator_policy()
    }

    pub fn get_application_layout(&self) -> ApplicationLayout {
        self.application.get_layout()
    }

    /// Returns the members of the set that the next freeze will copy.
    pub fn list_pending_validators(&self) -> Vec<&Validator> {
        self.get_validator_policy().get_pending_set().values().collect()
    }

    /// Returns the members of the pending set, and then the suspended validators.
    pub fn iter_registered_validators(&self) -> impl Iterator<Item = &Validator> {
        let policy = self.get_validator_policy();
        let sets = [policy.get_pending_set()].into_iter().chain(policy.get_suspended_set());
        sets.flat_map(|set| set.values())
    }

    pub fn get_queries(&self) -> &dyn Queries {
        self.application.as_ref()
    }

    /// See [`Queries::query_state`].
    pub fn query_state(&self, key: &str) -> Option<String> {
        self.application.query_state(key)
    }

    /// See [`Queries::prove_state`]. It costs as much as [`Snapshot::compute_checkpoint`].
    pub fn prove_state(&self, key: &str) -> Option<TableProof> {
        let (page, branches) = self.application.prove_state(key)?;
        Some(TableProof {
            page,
            branches,
            manifest: encode(&self.compute_manifest()),
            first_page: None,
        })
    }

    pub fn get_context(&self) -> ExecutionContext<'_> {
        ExecutionContext {
            parameters: &self.parameters,
            epoch_state: self.get_view(),
            timestamp_ms: self.get_head().timestamp_ms,
            log_size: self.get_log_size(),
            protocol_version: self.get_view().get_active_version(),
            ended_epochs: &self.ended_epochs,
        }
    }

    /// See [`crate::Admission::get_paid_fee`].
    pub fn get_paid_fee(&self, entry: &LogEntry) -> Option<Amount> {
        self.application.get_paid_fee(&self.get_context(), entry)
    }

    /// Decides cheaply whether `transaction` would get a log entry in this state.
    pub fn check_transaction(&self, transaction: &Transaction) -> Result<(), Refusal> {
        check_transaction(&*self.application, &self.get_context(), transaction)
    }

    /// Returns true only if [`Snapshot::check_transaction`] accepts each of `transactions`.
    pub fn are_accepted(&self, transactions: &[&Transaction]) -> bool {
        let (application, context) = (&*self.application, &self.get_context());
        application.are_accepted(context, transactions)
            && transactions
                .iter()
                .all(|other| check_chain_rules(application, context, other).is_ok())
    }

    /// See [`ValidatorPolicy::get_bound_signature_epoch`].
    pub fn get_bound_signature_epoch(&self) -> Option<Epoch> {
        self.get_validator_policy().get_bound_signature_epoch()
    }

    /// See [`crate::Admission::get_spending`].
    pub fn get_spending(&self, transaction: &Transaction) -> Option<Spending> {
        self.application.get_spending(&self.get_context(), &transaction.body)
    }

    /// See [`crate::Admission::prefetch_spendings`].
    pub fn prefetch_spendings(&self, transactions: &[&Transaction]) {
        self.application.prefetch_spendings(&self.get_context(), transactions);
    }

    /// See [`crate::Admission::get_cost`].
    pub fn get_cost(&self, transaction: &Transaction) -> Option<Cost> {
        self.application.get_cost(&self.get_context(), &transaction.body)
    }

    /// See [`crate::Admission::predict_rejection`].
    pub fn predict_rejection(&self, transaction: &Transaction) -> bool {
        self.application.predict_rejection(&self.get_context(), &transaction.body)
    }

    /// Returns `None` if `epoch` has not started.
    pub fn get_epoch_summary(&self, epoch: Epoch) -> Option<&EpochSummary> {
        self.get_context().get_epoch_summary(epoch)
    }

    /// Returns the summaries from epoch `from` to the current epoch.
    pub fn iter_epoch_summaries(&self, from: Epoch) -> impl Iterator<Item = &EpochSummary> {
        (from.0..=self.get_view().get_epoch().0)
            .filter_map(|epoch| self.get_epoch_summary(Epoch(epoch)))
    }

    /// Hashes what changed since any earlier state was hashed. Keep it off the commit path.
    pub fn compute_checkpoint(&self) -> Checkpoint {
        let ChainHead { height, block_hash, timestamp_ms, .. } = self.get_head();
        Checkpoint {
            chain_id: self.get_view().session.chain_id,
            epoch: self.get_view().get_epoch(),
            height,
            block_hash,
            log_size: self.get_log_size(),
            log_root: self.frontier.compute_root(),
            state_root: self.compute_manifest().compute_state_root(),
            timestamp_ms,
        }
    }
}

impl std::fmt::Debug for Snapshot {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (epoch, height) = (self.get_view().get_epoch(), self.get_head().height);
        write!(formatter, "Snapshot(epoch {epoch}, height {height})")
    }
}
