//! The state of one item of the stream.

use handoff_types::TransactionId;

use crate::logged_debits::{DebitSum, LoggedDebits};
use crate::{Class, CommittedState, Item};

/// Once an item has been in this many orphaned blocks, only its commit acknowledges it. A leader
/// could otherwise meet the inclusion bound with blocks that it never commits.
const MAX_ORPHAN_COUNT: u8 = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    Unsent,
    InFlight { sequence: u64 },
    Proposed,
}

pub(super) struct Entry {
    pub item: Item,
    pub class: Class,
    pub stage: Stage,
    /// Whether a client of this node submitted it.
    pub is_submitted: bool,
    pub orphan_count: u8,
    /// The `Stream::state_number` at which a transfer was last found valid.
    pub valid_state_number: Option<u32>,
    /// The transaction's part of its sender's entry in `Stream::reserved_amounts`.
    pub reserved_amount: u128,
    /// Once its sender's logged debits exceed this, the balance at its last send does not cover its fee.
    pub debit_limit: Option<DebitSum>,
}

impl Entry {
    pub fn requires_commit(&self) -> bool {
        self.orphan_count >= MAX_ORPHAN_COUNT
    }

    /// Whether the log shows that a proposer may have had to omit the item since it was sent.
    pub fn is_sender_exhausted(&self, logged_debits: &LoggedDebits) -> bool {
        let pair = self.item.get_transaction().zip(self.debit_limit);
        pair.is_some_and(|(transaction, limit)| {
            logged_debits.is_above_limit(&transaction.body.sender, limit)
        })
    }

    /// Takes the limit from the balance in `state`.
    pub fn renew_debit_limit(
        &mut self,
        logged_debits: &mut LoggedDebits,
        state: &dyn CommittedState,
    ) {
        self.remove_debit_limit(logged_debits);
        if let Some(transaction) = self.item.get_transaction()
            && let Some(spending) = state.get_spending(transaction)
        {
            self.debit_limit =
                Some(logged_debits.add_limit(&transaction.body.sender, spending.balance_after_fee));
        }
    }

    pub fn remove_debit_limit(&mut self, logged_debits: &mut LoggedDebits) {
        if let Some((transaction, _)) = self.item.get_transaction().zip(self.debit_limit.take()) {
            logged_debits.remove_limit(&transaction.body.sender);
        }
    }

    pub fn get_submitted_id(&self) -> Option<TransactionId> {
        match &self.item {
            Item::Transaction(transaction) if self.is_submitted => Some(transaction.get_id()),
            _ => None,
        }
    }
}
