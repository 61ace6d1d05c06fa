//! The accounts that one block has used, with their present balances.

use std::hash::BuildHasher;

use handoff_types::{AccountId, Amount};
use hashbrown::DefaultHashBuilder;
use hashbrown::hash_table::{Entry, HashTable};

/// The index of an account in the balance table, and its row there.
pub type CachedRow = (usize, (AccountId, Amount));

/// The table holds only offsets, so that it fits the CPU's cache. Each value has its own hash seed.
#[derive(Clone, Default)]
pub struct BalanceCache {
    rows: Vec<CachedRow>,
    offsets: HashTable<u32>,
    seed: DefaultHashBuilder,
}

/// Two integers are hashed inline, unlike a byte string.
#[inline]
fn hash_account(seed: &DefaultHashBuilder, account: &AccountId) -> u64 {
    let halves = account.0.as_chunks().0;
    seed.hash_one((u128::from_le_bytes(halves[0]), u128::from_le_bytes(halves[1])))
}

impl BalanceCache {
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    pub fn with_capacity(capacity: usize) -> Self {
        let (rows, offsets) = (Vec::with_capacity(capacity), HashTable::with_capacity(capacity));
        Self { rows, offsets, seed: Default::default() }
    }

    #[inline]
    fn find_offset(&self, account: &AccountId) -> Option<usize> {
        let is_match = |offset: &u32| self.rows[*offset as usize].1.0 == *account;
        let offset = self.offsets.find(hash_account(&self.seed, account), is_match)?;
        Some(*offset as usize)
    }

    /// Returns the index and the balance of `account`.
    #[inline]
    pub fn find_account(&self, account: &AccountId) -> Option<(usize, Amount)> {
        let (item_index, (_, balance)) = self.rows[self.find_offset(account)?];
        Some((item_index, balance))
    }

    #[inline]
    pub fn find_balance_mut(&mut self, account: &AccountId) -> Option<&mut Amount> {
        self.find_offset(account).map(|offset| &mut self.rows[offset].1.1)
    }

    /// Adds `row` unless the cache has its account, and returns the cached balance.
    #[inline]
    pub fn insert_row(&mut self, row: CachedRow) -> &mut Amount {
        let (Self { rows, offsets, seed }, account) = (self, &row.1.0);
        let get_account = |offset: &u32| &rows[*offset as usize].1.0;
        let entry = offsets.entry(
            hash_account(seed, account),
            |offset| get_account(offset) == account,
            |offset| hash_account(seed, get_account(offset)),
        );
        let offset = match entry {
            Entry::Occupied(entry) => *entry.get(),
            Entry::Vacant(entry) => {
                let offset = rows.len().try_into().expect("a block uses fewer than 2^32 accounts");
                rows.push(row);
                *entry.insert(offset).get()
            }
        };
        &mut rows[offset as usize].1.1
    }

    pub fn into_rows(self) -> Vec<CachedRow> {
        self.rows
    }
}
