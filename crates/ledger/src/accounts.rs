//! Balances, in the order in which their accounts were created. Accounts are never removed.
//!
//! All clones share one index. It only grows, and each clone checks the candidates against its
//! own table, so a snapshot does not see later accounts. Only account creation takes the write lock.
//!
//! Within a block, balances change in a cache. So a hot account costs one read and one write.

use std::sync::Arc;

use handoff_chain::{BalanceTable, BufferedTable, HashIndex};
use handoff_types::{AccountId, Amount, Rejection};
use parking_lot::RwLock;

use crate::balance_cache::BalanceCache;

#[derive(Clone)]
pub struct Accounts {
    balances: BufferedTable,
    index: Arc<RwLock<HashIndex>>,
    /// The cache has only existing accounts, and is empty between blocks.
    cache: BalanceCache,
    /// The number of accounts that the last block with any has used.
    previous_cached_count: usize,
    /// The count includes the accounts that are only in the cache.
    account_count: usize,
}

impl Accounts {
    /// Takes over the index of an earlier state of the same chain, whose accounts are a prefix.
    pub fn from_balances(balances: BalanceTable, earlier: Option<Self>) -> Self {
        let account_count = balances.get_length();
        let (index, indexed_count) = match earlier {
            Some(earlier) => (earlier.index, earlier.account_count),
            None => (Arc::new(RwLock::new(HashIndex::with_capacity(account_count))), 0),
        };
        let iter_keys = |start| balances.iter_accounts_from(start).map(|account| &account.0);
        index.write().insert_items(indexed_count..account_count, iter_keys);
        Self {
            balances: balances.into(),
            index,
            cache: BalanceCache::default(),
            previous_cached_count: 0,
            account_count,
        }
    }

    /// Fails with the first account that `balances` list twice.
    pub fn from_opening_balances(balances: &BalanceTable) -> Result<Self, AccountId> {
        let accounts = Self::from_balances(balances.clone(), None);
        let duplicate =
            accounts.index.read().find_duplicate(|index| &balances.get_account(index).0);
        balances.hash_chunks();
        duplicate.map_or(Ok(accounts), |index| Err(*balances.get_account(index)))
    }

    pub fn get_account_count(&self) -> usize {
        self.account_count
    }

    /// See [`handoff_chain::Buffered::apply_changes`] for its cost. The cache must be empty.
    pub fn build_balances(&self) -> &BalanceTable {
        self.balances.apply_changes()
    }

    pub fn find_account(&self, account: &AccountId) -> Option<(usize, Amount)> {
        self.cache.find_account(account).or_else(|| self.find_stored_account(account))
    }

    fn find_stored_account(&self, account: &AccountId) -> Option<(usize, Amount)> {
        self.index.read().find_item(&account.0, |item_index| {
            let (candidate, balance) = self.balances.get_item(item_index)?;
            (candidate == *account).then_some((item_index, balance))
        })
    }

    /// Loads `accounts` into the cache, with overlapping memory accesses.
    pub fn prefetch_accounts<'a>(&mut self, accounts: impl Iterator<Item = &'a AccountId>) {
        if self.cache.is_empty() {
            self.cache = BalanceCache::with_capacity(self.previous_cached_count * 9 / 8);
        }
        let missing = accounts.filter(|account| self.cache.find_account(account).is_none());
        let indices = self.index.read().list_candidates(missing.map(|account| &account.0));
        self.balances
            .visit_items(indices, |item_index, row| _ = self.cache.insert_row((item_index, *row)));
    }

    /// Loads `accounts` into the CPU caches, with overlapping memory accesses.
    pub fn touch_accounts<'a>(&self, accounts: impl Iterator<Item = &'a AccountId>) {
        let indices = self.index.read().list_candidates(accounts.map(|account| &account.0));
        self.balances.visit_items(indices, |_, row| _ = std::hint::black_box(*row));
    }

    /// Returns true only if each of `accounts` exists and has `min_balance`. It may fail for an account
    /// whose fingerprint another one has. The memory accesses overlap, and the cache must be empty.
    pub fn have_balances(&self, accounts: &[&AccountId], min_balance: Amount) -> bool {
        let indices = self.index.read().list_candidates(accounts.iter().map(|account| &account.0));
        if indices.len() < accounts.len() || !self.balances.has_accounts_at(&indices, accounts) {
            return false;
        }
        let mut are_sufficient = true;
        if min_balance.0 > 0 {
            self.balances
                .visit_items(indices, |_, (_, balance)| are_sufficient &= *balance >= min_balance);
        }
        are_sufficient
    }

    pub fn flush_cache(&mut self) {
        let rows = std::mem::take(&mut self.cache).into_rows();
        if !rows.is_empty() {
            self.previous_cached_count = rows.len();
        }
        self.balances.write_batch(rows.into());
    }

    /// Applies `update` to the cached balance. Returns `None` if `account` does not exist.
    fn update_balance<R>(
        &mut self,
        account: &AccountId,
        update: impl FnOnce(&mut u128) -> R,
    ) -> Option<R> {
        if let Some(balance) = self.cache.find_balance_mut(account) {
            return Some(update(&mut balance.0));
        }
        let (item_index, balance) = self.find_stored_account(account)?;
        Some(update(&mut self.cache.insert_row((item_index, (*account, balance))).0))
    }

    /// Unlike [`Accounts::find_account`], it reads no balance.
    pub fn has_account(&self, account: &AccountId) -> bool {
        let is_match = |index| self.balances.has_account_at(index, account).then_some(());
        self.cache.find_account(account).is_some()
            || self.index.read().find_item(&account.0, is_match).is_some()
    }

    pub fn get_balance(&self, account: &AccountId) -> Amount {
        self.find_account(account).map_or(Amount(0), |(_, balance)| balance)
    }

    pub fn debit_account(&mut self, account: &AccountId, amount: Amount) -> Result<(), Rejection> {
        let debit = |balance: &mut u128| balance.checked_sub(amount.0).map(|rest| *balance = rest);
        self.update_balance(account, debit).flatten().ok_or(Rejection::InsufficientBalance)
    }

    /// Creates the account if it is new. It cannot overflow, since the supply fits `u128`.
    pub fn credit_account(&mut self, account: &AccountId, amount: Amount) {
        if self.update_balance(account, |balance| *balance += amount.0).is_none() {
            self.index.write().insert_item(&account.0, self.account_count);
            self.cache.insert_row((self.account_count, (*account, amount)));
            self.account_count += 1;
        }
    }
}
