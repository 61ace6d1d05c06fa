//! The boundary between the chain and the rules that give transactions their meaning.

use std::any::Any;

use handoff_types::{
    AccountId, Amount, DecodeError, Epoch, EpochState, EpochSummary, Feature, Genesis,
    GenesisError, LogEntry, Outcome, Parameters, ProtocolVersion, Transaction, TransactionBody,
    Validator, ValidatorSet,
};

use crate::snapshot::EndedEpochs;
use crate::{Chunk, ChunkId};

/// A deterministic state machine over the transactions of the log.
///
/// The chain checks each transaction's signature, expiry and uniqueness, and gives it a position.
///
/// For snapshots, the state has three parts: one [`crate::Hashed`] value, and two
/// [`crate::MerkleVector`]s, the queue and the table. Either vector may stay empty. Anything else
/// that the application holds must be derived from these parts.
///
/// `docs/applications.md` describes how to implement it and run it on a node.
pub trait Application: Any + Send + Sync {
    type GenesisError: std::error::Error + From<GenesisError>
    where
        Self: Sized;

    /// Returns the `application` of every genesis that these rules may run. Only the ledger has none.
    fn get_name() -> Option<&'static str>
    where
        Self: Sized;

    /// `balances` are the opening balances, whose hash the application compares with `genesis`.
    fn from_genesis(
        genesis: &Genesis,
        balances: &[(AccountId, Amount)],
    ) -> Result<Self, Self::GenesisError>
    where
        Self: Sized;

    /// Decides whether a transaction may get a log entry. A node admits, proposes and waits for
    /// only those that pass, and execution skips the others. It must be cheap and deterministic.
    fn check_transaction(
        &self,
        context: &ExecutionContext,
        body: &TransactionBody,
    ) -> Result<(), Refusal>;

    /// Returns the first epoch that skips the transactions whose signature does not cover the genesis
    /// hash. It must be fixed before that epoch begins.
    fn get_bound_signature_epoch(&self) -> Option<Epoch> {
        None
    }

    /// Lets a node admit only those transactions of a sender whose fees it can pay together. `None`
    /// sets no limit. The result has no effect on execution.
    fn get_spending(
        &self,
        _context: &ExecutionContext,
        _body: &TransactionBody,
    ) -> Option<Spending> {
        None
    }

    /// Whether execution would reject a stake change or vote, as far as checks without a key proof
    /// show. A node queues those separately. The result has no effect on execution.
    fn predict_rejection(&self, _context: &ExecutionContext, _body: &TransactionBody) -> bool {
        false
    }

    /// Runs once for each block, after a freeze and before the transactions.
    fn begin_block(&mut self, _context: &ExecutionContext) {}

    /// May load the state that `transactions` will use into a cache. Not all of them will execute.
    fn prefetch_state(&mut self, _transactions: &[Transaction]) {}

    /// [`Application::check_transaction`] has accepted `body`, unless an earlier release built the block.
    fn execute_transaction(
        &mut self,
        context: &ExecutionContext,
        body: &TransactionBody,
    ) -> Outcome;

    /// Runs once for each block, after its transactions. It must write back whatever is cached.
    fn end_block(&mut self) {}

    /// Returns the set of the next epoch. It is called once in each epoch, at the freeze.
    ///
    /// Each member's keys must be from genesis or have passed [`handoff_types::ProvenKeys::verify`].
    /// The chain cannot check that, and one unproven encryption key can reveal the group secret.
    fn select_next_validators(&self) -> ValidatorSet;

    /// Returns the members that [`Application::select_next_validators`] would return now.
    fn list_pending_validators(&self) -> Vec<&Validator>;

    /// Answers `GET /v1/state/{key}`. `key` is untrusted. It runs on a snapshot, off the commit path.
    fn query_state(&self, _key: &str) -> Option<String> {
        None
    }

    /// Returns whether `epoch` freezes in the next block, before its duration has passed.
    fn is_freeze_requested(&self, _epoch: Epoch) -> bool {
        false
    }

    /// Returns the fee that the sender of `entry` paid, or `None` if this state does not show it.
    fn get_paid_fee(&self, _context: &ExecutionContext, _entry: &LogEntry) -> Option<Amount> {
        Some(Amount(0))
    }

    /// Returns the members that this block's transactions dropped from the frozen set, whose DKG
    /// then restarts. A member must remain, unless there is a replacement set. It is ignored in any
    /// phase but `Frozen`.
    fn take_dropped_validators(&mut self) -> Vec<AccountId> {
        Vec::new()
    }

    /// Returns the new frozen set, if this block's transactions dropped all members of the old one.
    /// Its keys must meet the condition of [`Application::select_next_validators`].
    fn take_replacement_set(&mut self) -> Option<ValidatorSet> {
        None
    }

    /// Returns the parameters of `epoch` if they differ from its predecessor's. They must be valid,
    /// must keep `max_expiry_ms` and both periods, and must be fixed from the freeze on.
    fn get_changed_parameters(&self, _epoch: Epoch) -> Option<&Parameters> {
        None
    }

    /// Runs after a block whose placement has updated the scores in `state`.
    fn record_placement(&mut self, _state: &EpochState) {}

    /// Returns a copy that later execution does not change. It must take constant time.
    fn take_snapshot(&self) -> Box<dyn Application>;

    fn get_layout(&self) -> ApplicationLayout;

    /// Returns `None` if `id` is not a chunk of this state.
    fn get_chunk(&self, id: ChunkId) -> Option<Chunk>;

    /// Decodes the untrusted `bytes` of one of the application's chunks.
    fn decode_chunk(id: ChunkId, bytes: &[u8]) -> Result<Chunk, DecodeError>
    where
        Self: Sized;

    /// Returns `None` if `chunks` do not form a state. `earlier` is an earlier state of the same
    /// chain, whose derived data the result may share.
    fn restore_snapshot(chunks: ApplicationChunks, earlier: Option<&Self>) -> Option<Self>
    where
        Self: Sized;
}

/// Decides whether a transaction with a valid signature may get a log entry.
pub(crate) fn check_transaction(
    application: &dyn Application,
    context: &ExecutionContext,
    transaction: &Transaction,
) -> Result<(), Refusal> {
    if let Some(first_epoch) = application.get_bound_signature_epoch()
        && first_epoch <= context.epoch_state.get_epoch()
        && !transaction.has_bound_signature()
    {
        return Err(Refusal::UnboundSignature { first_epoch });
    }
    application.check_transaction(context, &transaction.body)
}

/// What a transaction that pays a fee may take from its sender's balance.
#[derive(Clone, Copy, Debug)]
pub struct Spending {
    /// It includes the fee.
    pub max_debit: Amount,
    /// If earlier transactions debit more than this, the sender cannot pay the fee.
    pub balance_after_fee: Amount,
}

/// Why a transaction gets no log entry in the present state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("sender {0} does not exist: it has never been credited and has no stake")]
    UnknownSender(AccountId),
    #[error("the sender's balance is {balance}, below the transaction fee of {fee}")]
    UnpaidFee { balance: Amount, fee: Amount },
    #[error(
        "the sender's balance is below the transaction fee, and its validator gets the next free \
         entry at chain time {retry_at_ms}"
    )]
    FreeEntryLimit { retry_at_ms: u64 },
    #[error(
        "recipient {recipient} does not exist, and while transaction_fee is 0 a transfer must have \
         an amount of at least {min_amount} to create another account"
    )]
    UnknownRecipient { recipient: AccountId, min_amount: Amount },
    #[error(
        "the signature covers only the chain id, and since epoch {first_epoch} it must also cover \
         the genesis hash; sign the same body again with a client of release 0.6.0 or later that \
         has the genesis hash"
    )]
    UnboundSignature { first_epoch: Epoch },
}

/// The sizes of the parts of an application's state.
#[derive(Clone, Copy, Debug, Default)]
pub struct ApplicationLayout {
    pub queue_chunk_count: u32,
    /// The number of queue items that the application has consumed.
    pub queue_offset: usize,
    pub table_chunk_count: u32,
    /// The number of table items, from which a node estimates the cost of loading the state.
    pub table_length: usize,
}

/// The verified chunks of an application's state, in order.
pub struct ApplicationChunks {
    pub value: Chunk,
    pub queue: Vec<Chunk>,
    pub queue_offset: usize,
    pub table: Vec<Chunk>,
}

/// What an application may read of the rest of the state.
#[derive(Clone, Copy)]
pub struct ExecutionContext<'a> {
    pub parameters: &'a Parameters,
    pub epoch_state: &'a EpochState,
    /// The chain time, which never decreases.
    pub timestamp_ms: u64,
    /// The size of the log before the block.
    pub log_size: u64,
    /// A block of an earlier release must replay under that release's rules.
    pub protocol_version: ProtocolVersion,
    pub(crate) ended_epochs: &'a EndedEpochs,
}

impl<'a> ExecutionContext<'a> {
    pub fn has_feature(&self, feature: Feature) -> bool {
        self.protocol_version.has_feature(feature)
    }

    /// Returns `None` if `epoch` has not started.
    pub fn get_epoch_summary(&self, epoch: Epoch) -> Option<&'a EpochSummary> {
        if epoch == self.epoch_state.get_epoch() {
            return Some(&self.epoch_state.summary);
        }
        self.ended_epochs.get_item(epoch.0.try_into().ok()?)
    }
}

type RestoreFunction =
    fn(ApplicationChunks, Option<&dyn Application>) -> Option<Box<dyn Application>>;

/// The constructors of one application type, so that no state needs a type parameter.
#[derive(Clone, Copy)]
pub(crate) struct Restorer {
    pub decode_chunk: fn(ChunkId, &[u8]) -> Result<Chunk, DecodeError>,
    pub restore_snapshot: RestoreFunction,
}

impl Restorer {
    pub fn new<A: Application>() -> Self {
        Self {
            decode_chunk: A::decode_chunk,
            restore_snapshot: |chunks, earlier| {
                let earlier = earlier.and_then(|it| (it as &dyn Any).downcast_ref());
                Some(Box::new(A::restore_snapshot(chunks, earlier)?))
            },
        }
    }
}

impl Clone for Box<dyn Application> {
    fn clone(&self) -> Self {
        self.take_snapshot()
    }
}
