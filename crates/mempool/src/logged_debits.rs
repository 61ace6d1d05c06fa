//! An origin's evidence that a proposer may have had to omit a transfer: since the transfer was sent,
//! its sender's log entries may have taken so much that the balance of that time does not cover its fee.

use std::collections::hash_map::Entry;

use foldhash::HashMap;
use handoff_types::{AccountId, Amount, Transaction};

use crate::CommittedState;
use crate::notices::AccountPrefix;

/// A sum of amounts, as its number of overflows and its lowest 128 bits. An overdraft can have any
/// amount, and a sum that saturated would show no further debit.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct DebitSum(u64, u128);

impl DebitSum {
    fn add_amount(self, amount: u128) -> Self {
        let (sum, has_overflowed) = self.1.overflowing_add(amount);
        Self(self.0 + u64::from(has_overflowed), sum)
    }
}

#[derive(Default)]
struct Sender {
    debit_sum: DebitSum,
    limit_count: usize,
}

/// The map has only the senders with a transfer that this node has sent and not resolved.
#[derive(Default)]
pub(crate) struct LoggedDebits(HashMap<AccountPrefix, Sender>);

impl LoggedDebits {
    /// Returns the sum that `sender` exceeds once it has spent more than `spendable` from now on.
    pub fn add_limit(&mut self, sender: &AccountId, spendable: Amount) -> DebitSum {
        let sender = self.0.entry(sender.into()).or_default();
        sender.limit_count += 1;
        sender.debit_sum.add_amount(spendable.0)
    }

    pub fn remove_limit(&mut self, sender: &AccountId) {
        match self.0.entry(sender.into()) {
            Entry::Occupied(entry) if entry.get().limit_count == 1 => _ = entry.remove(),
            entry => _ = entry.and_modify(|sender| sender.limit_count -= 1),
        }
    }

    pub fn is_above_limit(&self, sender: &AccountId, limit: DebitSum) -> bool {
        self.0.get(&sender.into()).is_some_and(|sender| sender.debit_sum > limit)
    }

    /// Counts at least what any proposer has counted for `transaction`, also if it was rejected.
    pub fn record_entry(&mut self, transaction: &Transaction, state: &dyn CommittedState) {
        // Without a fee, no entry is read.
        if !self.0.is_empty()
            && let Some(sender) = self.0.get_mut(&(&transaction.body.sender).into())
            && let Some(cost) = state.get_cost(transaction)
        {
            sender.debit_sum = sender.debit_sum.add_amount(cost.compute_max_debit());
        }
    }

    /// Exceeds every limit, since a snapshot has skipped entries that may have had any debit.
    pub fn record_snapshot(&mut self) {
        self.0.values_mut().for_each(|sender| sender.debit_sum.0 += 2);
    }
}
