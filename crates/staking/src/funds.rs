//! The balances from which stake is bonded.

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
