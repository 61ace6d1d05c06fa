//! The rule by which blocks of release 0.5.0 replay on a chain without a fee: after the free accounts,
//! a new account needs a first transfer whose minimum doubles with each further step.

use std::sync::Arc;

use handoff_chain::{ExecutionContext, Refusal};
use handoff_types::{Action, Amount, Feature};

use crate::Ledger;

/// A transfer of any amount can create this many accounts, and one step more.
const FREE_ACCOUNT_COUNT: u64 = 1_000_000;
/// The minimum first transfer doubles after this many accounts.
const ACCOUNTS_PER_STEP: u64 = 100_000;

impl Ledger {
    /// Starts the count of new accounts if the fee is 0, and ends it otherwise.
    pub(crate) fn update_initial_account_count(&mut self, context: &ExecutionContext) {
        let old_count = self.records.initial_account_count;
        let is_free = context.parameters.transaction_fee.0 == 0;
        let count = is_free.then(|| old_count.unwrap_or(self.get_account_count()));
        if count != old_count {
            Arc::make_mut(&mut self.records).initial_account_count = count;
        }
    }

    pub(crate) fn check_account_creation(
        &self,
        context: &ExecutionContext,
        action: &Action,
    ) -> Result<(), Refusal> {
        let (Action::Transfer { recipient, amount, .. }, Some(initial_count)) =
            (action, self.records.initial_account_count)
        else {
            return Ok(());
        };
        let excess_count =
            self.get_account_count().saturating_sub(initial_count + FREE_ACCOUNT_COUNT);
        let step_count = (excess_count / ACCOUNTS_PER_STEP) as u32;
        // No balance reaches `u128::MAX`, because a part of the supply is stake.
        let min_amount = Amount(1_u128.checked_shl(step_count).unwrap_or(u128::MAX));
        if *amount >= min_amount
            || !context.has_feature(Feature::AccountGrowthLimit)
            || context.has_feature(Feature::AccountFee)
            || context.parameters.transaction_fee.0 > 0
            || self.accounts.has_account(recipient)
        {
            return Ok(());
        }
        Err(Refusal::UnknownRecipient { recipient: *recipient, min_amount })
    }
}
