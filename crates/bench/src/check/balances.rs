//! The checker's model of balances. An opening account costs 8 bytes until an entry changes it.

use std::collections::{BTreeMap, HashMap};

use handoff_types::{AccountId, Amount, BalancesHasher, Hash};
use rayon::prelude::*;

/// The harness's accounts are pseudorandom, so another account has the prefix of one of 200 million
/// with a probability of 10^-11.
fn get_prefix(account: &AccountId) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| account.0[index]))
}

pub struct ModelBalances {
    pub opening_hash: Hash,
    /// The sorted prefixes of the opening accounts, for each of the harness's few opening balances.
    opening_prefixes: BTreeMap<u128, Vec<u64>>,
    changed: HashMap<AccountId, u128>,
    pub(super) created_count: usize,
}

impl ModelBalances {
    pub fn new(opening_balances: impl IntoIterator<Item = (AccountId, Amount)>) -> Self {
        let mut opening_prefixes = BTreeMap::<_, Vec<_>>::new();
        let mut hasher = BalancesHasher::default();
        for row @ (account, balance) in opening_balances {
            hasher.add_row(&row);
            opening_prefixes.entry(balance.0).or_default().push(get_prefix(&account));
        }
        opening_prefixes.values_mut().for_each(|prefixes| prefixes.par_sort_unstable());
        let (opening_hash, changed) = (hasher.finish(), HashMap::new());
        Self { opening_hash, opening_prefixes, changed, created_count: 0 }
    }

    pub(super) fn sum_opening_balances(&self) -> u128 {
        self.opening_prefixes.iter().map(|(balance, group)| balance * group.len() as u128).sum()
    }

    /// Returns `None` if `account` does not exist.
    pub(super) fn find_balance(&self, account: &AccountId) -> Option<u128> {
        self.changed.get(account).copied().or_else(|| {
            let mut groups = self.opening_prefixes.iter();
            let group = groups.find(|(_, group)| group.binary_search(&get_prefix(account)).is_ok());
            group.map(|(balance, _)| *balance)
        })
    }

    /// Creates `account` if it does not exist.
    pub(super) fn get_balance_mut(&mut self, account: AccountId) -> &mut u128 {
        let balance = self.find_balance(&account);
        self.created_count += usize::from(balance.is_none());
        self.changed.entry(account).or_insert(balance.unwrap_or_default())
    }
}
