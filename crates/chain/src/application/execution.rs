//! The rules that give transactions their meaning.

use handoff_types::{
    AccountId, Action, Amount, Epoch, EpochState, EpochSummary, Feature, Outcome, Parameters,
    ProtocolVersion, Transaction, TransactionBody,
};

use crate::Application;
use crate::snapshot::EndedEpochs;

/// These methods decide the log's entries and the next state, so they must be deterministic.
pub trait Execution {
    /// Decides whether a transaction may get a log entry. A node admits, proposes and waits for
    /// only those that pass, and execution skips the others. It must be cheap and deterministic.
    fn check_transaction(
        &self,
        context: &ExecutionContext,
        body: &TransactionBody,
    ) -> Result<(), Refusal>;

    /// Returns the `work` that an application transaction with `data` must declare. The weights of a
    /// block sum to 2 MiB at most, so at 100 ns for each unit a block executes within 0.2 s. The default
    /// suits an execution whose time is proportional to the transaction's size.
    fn compute_work(&self, _data: &[u8]) -> u32 {
        0
    }

    /// Runs once for each block, after a freeze and before the transactions.
    fn begin_block(&mut self, _context: &ExecutionContext) {}

    /// May load the state that `transactions` will use into a cache. Not all of them will execute.
    fn prefetch_state(&mut self, _transactions: &[Transaction]) {}

    /// [`Execution::check_transaction`] has accepted `body`, unless an earlier release built the block.
    fn execute_transaction(
        &mut self,
        context: &ExecutionContext,
        body: &TransactionBody,
    ) -> Outcome;

    /// Runs once for each block, after its transactions. It must write back whatever is cached.
    fn end_block(&mut self) {}
}

/// Decides whether a transaction with a valid signature may get a log entry.
pub(crate) fn check_transaction(
    application: &dyn Application,
    context: &ExecutionContext,
    transaction: &Transaction,
) -> Result<(), Refusal> {
    check_chain_rules(application, context, transaction)?;
    application.check_transaction(context, &transaction.body)
}

/// The part of [`check_transaction`] that is the same for every application.
pub(crate) fn check_chain_rules(
    application: &dyn Application,
    context: &ExecutionContext,
    transaction: &Transaction,
) -> Result<(), Refusal> {
    if let Some(first_epoch) = application.get_validator_policy().get_bound_signature_epoch()
        && first_epoch <= context.epoch_state.get_epoch()
        && !transaction.has_bound_signature()
    {
        return Err(Refusal::UnboundSignature { first_epoch });
    }
    let (expected, actual) =
        (transaction.body.action.get_first_version(), context.protocol_version);
    if actual < expected {
        return Err(Refusal::InactiveVersion { expected, actual });
    }
    if let Action::Application { work: actual, ref data } = transaction.body.action
        && let expected = application.compute_work(data)
        && actual < expected
    {
        return Err(Refusal::InsufficientWork { expected, actual });
    }
    Ok(())
}

/// Why a transaction gets no log entry in the present state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("sender {0} does not exist: it has never been credited and has no stake")]
    UnknownSender(AccountId),
    #[error("the sender is not the operator of the validator of account {0}")]
    NotOperator(AccountId),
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
    #[error(
        "the action needs protocol version {expected}, but the chain runs version {actual} until its \
         validators have upgraded"
    )]
    InactiveVersion { expected: ProtocolVersion, actual: ProtocolVersion },
    #[error("work is {actual}, but the application needs {expected} for this data")]
    InsufficientWork { expected: u32, actual: u32 },
    /// The field is the application's own message to the client.
    #[error("the application refuses the transaction: {0}")]
    Application(&'static str),
}

impl Refusal {
    /// An operator needs no account, so its refusal names the missing authorization instead.
    pub fn from_unknown_sender(body: &TransactionBody) -> Self {
        match body.action {
            Action::Operate { account, .. } => Self::NotOperator(account),
            _ => Self::UnknownSender(body.sender),
        }
    }

    /// Whether the cause is the sender or the recipient, and not the action's version or data.
    pub fn concerns_account(&self) -> bool {
        !matches!(
            self,
            Self::InactiveVersion { .. } | Self::InsufficientWork { .. } | Self::Application(_)
        )
    }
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
