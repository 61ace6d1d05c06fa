//! The balances from which stake is bonded.

use std::collections::BTreeMap;
use std::sync::Arc;

use handoff_types::{AccountId, Amount};

/// The part of an application's state that pays for stake and receives it back.
pub trait StakeFunds {
    /// Returns the most that `account` can bond.
    fn get_balance(&self, account: &AccountId) -> Amount;

    /// `amount` is positive, and at most the balance of `account`.
    fn debit_stake(&mut self, account: &AccountId, amount: Amount);

    /// `account` may be new: it owned a genesis validator, or accepted the ownership of a validator.
    fn credit_stake(&mut self, account: &AccountId, amount: Amount);
}

/// This suits an application with few accounts, since a change copies the map if a snapshot shares it.
impl StakeFunds for Arc<BTreeMap<AccountId, Amount>> {
    fn get_balance(&self, account: &AccountId) -> Amount {
        self.get(account).copied().unwrap_or_default()
    }

    fn debit_stake(&mut self, account: &AccountId, amount: Amount) {
        Arc::make_mut(self).entry(*account).or_default().0 -= amount.0;
    }

    fn credit_stake(&mut self, account: &AccountId, amount: Amount) {
        let balance = Arc::make_mut(self).entry(*account).or_default();
        balance.0 = balance.0.saturating_add(amount.0);
    }
}
