//! What a new account costs.
//!
//! Accounts are in every node's memory, and are never removed. So the transfer that creates one pays
//! the account fee, which nobody can spend again. That fee does not depend on the number of accounts.

use std::sync::Arc;

use handoff_chain::ExecutionContext;
use handoff_types::{AccountId, Amount, Feature, Outcome, Rejection};

use crate::{FEE_ACCOUNT, Ledger};

/// A chain without the parameter `account_fee` creates this many accounts for the transaction fee
/// alone, as release 0.5.0 did for any amount.
const FREE_ACCOUNT_COUNT: u64 = 1_100_000;
/// At the default account fee, the whole supply pays for this many accounts, and 2% for 200 million.
const ACCOUNTS_PER_SUPPLY: u128 = 10_000_000_000;

/// Returns the account fee of a chain whose balances and stakes sum to `supply`.
pub fn compute_default_account_fee(supply: Amount) -> Amount {
    Amount(supply.0.div_ceil(ACCOUNTS_PER_SUPPLY))
}

impl Ledger {
    pub(crate) fn get_account_count(&self) -> u64 {
        self.accounts.get_account_count() as u64
    }

    /// Counts the free accounts, and sets the default account fee in the block after the last of them.
    /// That block reads every balance.
    pub(crate) fn update_default_account_fee(&mut self, context: &ExecutionContext) {
        let (records, count) = (&self.records, self.get_account_count());
        if context.parameters.account_fee.0 > 0 || records.default_account_fee.is_some() {
            return;
        }
        match records.initial_account_count {
            None => Arc::make_mut(&mut self.records).initial_account_count = Some(count),
            Some(initial_count) if count >= initial_count + FREE_ACCOUNT_COUNT => {
                let fee = compute_default_account_fee(self.compute_supply());
                Arc::make_mut(&mut self.records).default_account_fee = Some(fee);
            }
            Some(_) => {}
        }
    }

    /// Returns what a transfer to a new account pays, if that exceeds the transaction fee.
    pub(crate) fn find_account_fee(&self, context: &ExecutionContext) -> Option<Amount> {
        let fee = match context.parameters.account_fee {
            Amount(0) => self.records.default_account_fee?,
            fee => fee,
        };
        (fee > context.parameters.transaction_fee && context.has_feature(Feature::AccountFee))
            .then_some(fee)
    }

    /// Returns what a transfer to `recipient` pays, if that exceeds the transaction fee.
    pub(crate) fn find_recipient_fee(
        &self,
        context: &ExecutionContext,
        recipient: &AccountId,
    ) -> Option<Amount> {
        self.find_account_fee(context).filter(|_| !self.accounts.has_account(recipient))
    }

    /// `sender` has paid the transaction fee, which counts toward the account fee.
    pub(crate) fn execute_transfer(
        &mut self,
        context: &ExecutionContext,
        sender: &AccountId,
        recipient: &AccountId,
        amount: Amount,
    ) -> Result<Outcome, Rejection> {
        let Some(account_fee) = self.find_recipient_fee(context, recipient) else {
            self.accounts.debit_account(sender, amount)?;
            self.accounts.credit_account(recipient, amount);
            return Ok(Outcome::Transferred);
        };
        let remaining_fee = Amount(account_fee.0 - context.parameters.transaction_fee.0);
        let debit = amount.0.checked_add(remaining_fee.0).ok_or(Rejection::InsufficientBalance)?;
        self.accounts.debit_account(sender, Amount(debit))?;
        self.accounts.credit_account(&FEE_ACCOUNT, remaining_fee);
        self.accounts.credit_account(recipient, amount);
        Ok(Outcome::AccountCreated { account_fee })
    }
}
