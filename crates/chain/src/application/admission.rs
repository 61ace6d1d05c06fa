//! What a node asks an application about transactions outside of their execution.

use handoff_types::{Amount, LogEntry, TransactionBody};

use crate::ExecutionContext;

/// No result has an effect on execution. The defaults suit an application without fees.
pub trait Admission {
    /// Lets a node admit only those transactions of a sender whose fees it can pay together. `None`
    /// sets no limit.
    fn get_spending(
        &self,
        _context: &ExecutionContext,
        _body: &TransactionBody,
    ) -> Option<Spending> {
        None
    }

    /// Whether execution would reject a stake change or vote, as far as checks without a key proof
    /// show. A node queues those separately.
    fn predict_rejection(&self, _context: &ExecutionContext, _body: &TransactionBody) -> bool {
        false
    }

    /// Returns the fee that the sender of `entry` paid, or `None` if this state does not show it.
    fn get_paid_fee(&self, _context: &ExecutionContext, _entry: &LogEntry) -> Option<Amount> {
        Some(Amount(0))
    }
}

/// What a transaction that pays a fee may take from its sender's balance.
#[derive(Clone, Copy, Debug)]
pub struct Spending {
    /// It includes the fee.
    pub max_debit: Amount,
    /// If earlier transactions debit more than this, the sender cannot pay the fee.
    pub balance_after_fee: Amount,
}
