//! The balances from which validators bond their stake. They are rows of the map, so they have proofs too.

use handoff_chain::StateMap;
use handoff_staking::StakeFunds;
use handoff_types::{AccountId, Amount};

/// The key of a balance is this prefix and the account in hex. Its value is a decimal number.
pub const BALANCE_PREFIX: &str = "balance/";

/// The store's map, with the meaning of the keys below [`BALANCE_PREFIX`].
#[derive(Clone, Default)]
pub struct Rows(pub StateMap);

fn parse_balance(value: &[u8]) -> Option<Amount> {
    str::from_utf8(value).ok()?.parse().ok()
}

impl Rows {
    /// Returns `None` if `account` has never been credited.
    pub fn find_balance(&self, account: &AccountId) -> Option<Amount> {
        parse_balance(self.0.get_value(&format!("{BALANCE_PREFIX}{account}"))?)
    }

    pub fn iter_balances(&self) -> impl Iterator<Item = (AccountId, Amount)> {
        self.0.iter_from(BALANCE_PREFIX).map_while(|(key, value)| {
            Some((key.strip_prefix(BALANCE_PREFIX)?.parse().ok()?, parse_balance(value)?))
        })
    }

    fn set_balance(&mut self, account: &AccountId, balance: u128) {
        let (key, value) = (format!("{BALANCE_PREFIX}{account}"), balance.to_string());
        self.0.insert_value(&key, value.as_bytes()).expect("the key and the value are short");
    }
}

impl StakeFunds for Rows {
    fn get_balance(&self, account: &AccountId) -> Amount {
        self.find_balance(account).unwrap_or_default()
    }

    fn debit_stake(&mut self, account: &AccountId, amount: Amount) {
        self.set_balance(account, self.get_balance(account).0 - amount.0);
    }

    /// The balance cannot overflow, since the supply fits `u128`.
    fn credit_stake(&mut self, account: &AccountId, amount: Amount) {
        self.set_balance(account, self.get_balance(account).0 + amount.0);
    }
}
