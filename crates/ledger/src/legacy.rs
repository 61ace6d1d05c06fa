//! The fees with which blocks of releases 0.3.0 and 0.4.0 replay, and the migration of their state.
//! None of this may change.

use std::borrow::Cow;
use std::sync::Arc;

use handoff_chain::ExecutionContext;
use handoff_types::{
    Action, Amount, Epoch, EpochState, LogEntry, Outcome, Position, Rejection, TransactionBody,
};

use crate::fees::Fees;
use crate::{FEE_ACCOUNT, Ledger};

/// Votes and withdrawals were free without a limit for the accounts that the sets name.
pub fn get_fee(context: &ExecutionContext, body: &TransactionBody) -> Amount {
    let state = context.epoch_state;
    let exempt_set = match body.action {
        Action::Vote { .. } | Action::RetractVote { .. } => Some(state.get_validators()),
        Action::Withdraw { .. } => state.get_next_validators(),
        _ => None,
    };
    let is_exempt = exempt_set.is_some_and(|set| set.find_account(&body.sender).is_some());
    if is_exempt { Amount(0) } else { context.parameters.transaction_fee }
}

/// Returns what `entry` paid in an epoch with `fee`. A sender that lacked the fee got an entry for
/// nothing, and a rejected vote does not always show whether its sender was exempt.
pub fn find_paid_fee(entry: &LogEntry, fee: Amount) -> Option<Amount> {
    match (&entry.transaction.body.action, &entry.outcome) {
        (_, Outcome::Rejected(Rejection::InsufficientBalance)) => None,
        (Action::Vote { .. } | Action::RetractVote { .. } | Action::Withdraw { .. }, outcome) => {
            (!matches!(outcome, Outcome::Rejected(_))).then_some(Amount(0))
        }
        _ => Some(fee),
    }
}

impl Ledger {
    /// Returns the record of the fees, which a state of an earlier release lacks.
    pub(crate) fn get_fees(&self, context: &ExecutionContext) -> Cow<'_, Fees> {
        let governance = &self.staking.get_state().governance;
        if self.records.fees.first_position.is_some() {
            return Cow::Borrowed(&self.records.fees);
        }
        let (changes, epoch) = (&governance.scheduled_parameters, context.epoch_state.get_epoch());
        let first_epoch = match changes.range(..=epoch).next_back() {
            Some((first_epoch, _)) => *first_epoch,
            None if changes.is_empty() => Epoch(0),
            // Scheduling a change removes the record of the earlier ones.
            None => epoch,
        };
        let mut fees = Fees { first_position: Some(Position(context.log_size)), ..Fees::default() };
        if !self.accounts.has_account(&FEE_ACCOUNT) {
            fees.history.insert(Epoch(0), Amount(0));
        }
        fees.history.insert(first_epoch, context.parameters.transaction_fee);
        Cow::Owned(fees)
    }

    /// The migration runs before each block with later rules, and changes the state only before the first.
    pub(crate) fn migrate_state(&mut self, context: &ExecutionContext) {
        if let Cow::Owned(fees) = self.get_fees(context) {
            Arc::make_mut(&mut self.records).fees = fees;
            self.staking.migrate_owners(context.epoch_state);
        }
    }

    /// The migration runs before each block of revision 4, and changes the state only before the first.
    pub(crate) fn migrate_to_revision_4(&mut self, state: &EpochState) {
        if !self.records.has_migrated_owners {
            Arc::make_mut(&mut self.records).has_migrated_owners = true;
            self.staking.migrate_to_revision_4(state);
        }
    }
}
