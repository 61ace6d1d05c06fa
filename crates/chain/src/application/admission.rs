//! What a node asks an application about transactions outside of their execution.

use handoff_types::{AccountId, Amount, LogEntry, Transaction, TransactionBody};

use crate::ExecutionContext;

/// No result has an effect on execution. The defaults suit an application without fees.
pub trait Admission {
    /// May return true if [`crate::Execution::check_transaction`] accepts each of `transactions`, which
    /// spares a node those calls.
    fn are_accepted(&self, _context: &ExecutionContext, _transactions: &[&Transaction]) -> bool {
        false
    }

    /// Lets a node admit only those transactions of a sender whose fees it can pay together. `None`
    /// sets no limit.
    fn get_spending(
        &self,
        _context: &ExecutionContext,
        _body: &TransactionBody,
    ) -> Option<Spending> {
        None
    }

    /// May load what [`Admission::get_spending`] will read for `transactions` into the CPU caches.
    fn prefetch_spendings(&self, _context: &ExecutionContext, _transactions: &[&Transaction]) {}

    /// Lets a proposer omit the transactions whose fees may be unpaid. It reads no account, and must cover
    /// every transaction that can lower its sender's balance. `None` means that the chain has no fee.
    fn get_cost(&self, _context: &ExecutionContext, _body: &TransactionBody) -> Option<Cost> {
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
    /// `max_debit` includes the fee.
    pub max_debit: Amount,
    /// If earlier transactions debit more than this, the sender cannot pay the fee.
    pub balance_after_fee: Amount,
}

/// What a transaction may move in any state with the present parameters.
#[derive(Clone, Copy, Debug)]
pub struct Cost {
    /// What it pays if it is rejected.
    pub fee: Amount,
    pub max_fee: Amount,
    /// The most that it debits besides its fee. A transfer is rejected if the balance is lower.
    pub amount: Amount,
    /// The account to which a transfer credits `amount`.
    pub recipient: Option<AccountId>,
}

impl Cost {
    pub fn compute_max_debit(&self) -> u128 {
        self.amount.0.saturating_add(self.max_fee.0)
    }
}
