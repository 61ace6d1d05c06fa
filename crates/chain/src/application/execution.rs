//! The rules that give transactions their meaning.

use handoff_types::{
    AccountId, Amount, Epoch, EpochState, EpochSummary, Feature, Outcome, Parameters,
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
    if let Some(first_epoch) = application.get_validator_policy().get_bound_signature_epoch()
        && first_epoch <= context.epoch_state.get_epoch()
        && !transaction.has_bound_signature()
    {
        return Err(Refusal::UnboundSignature { first_epoch });
    }
    application.check_transaction(context, &transaction.body)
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
