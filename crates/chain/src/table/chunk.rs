//! Up to 4,096 consecutive rows: one array of accounts, and a tree of the leaves with their balances.

use std::sync::{Arc, OnceLock};

use arrayvec::ArrayVec;
use handoff_types::{AccountId, Amount, DecodeError, Hash};

use super::hashing::{get_cached_hash, hash_chunks};
use super::leaf::{LEAF_LENGTH, Leaf};
use super::{BalanceRow, ROW_BYTES, ROWS_PER_PAGE, decode_row, encode_row};
use crate::Hashed;
use crate::chunk::ChunkContent;
use crate::difference::ChunkItems;
use crate::vector::FAN_OUT;

pub(super) const BRANCH_LENGTH: usize = LEAF_LENGTH * FAN_OUT;
pub(super) const CHUNK_LENGTH: usize = BRANCH_LENGTH * FAN_OUT;

pub(super) type Branch = Arc<Hashed<ArrayVec<Leaf, FAN_OUT>>>;

#[derive(Clone, Default)]
struct Content {
    length: usize,
    /// The elements from `length` on are spare capacity.
    accounts: Arc<[AccountId]>,
    branches: ArrayVec<Branch, FAN_OUT>,
}

/// Each `offset` parameter is the index of a row in this chunk, and is below its length.
#[derive(Clone)]
pub(super) struct TableChunk(Arc<Hashed<Content>>);

pub(super) fn select_leaf(branch: &Branch, offset: usize) -> &Leaf {
    &branch[offset / LEAF_LENGTH % FAN_OUT]
}

impl TableChunk {
    /// `rows` has at most [`CHUNK_LENGTH`] elements.
    pub fn new<R>(rows: &[R], read_row: impl Fn(&R) -> BalanceRow) -> Self {
        let build_leaf = |rows: &[R]| Leaf::new(rows.iter().map(|row| read_row(row).1));
        let build_branch =
            |rows: &[R]| Hashed::new(rows.chunks(LEAF_LENGTH).map(build_leaf).collect());
        Self(Hashed::new(Content {
            length: rows.len(),
            accounts: rows.iter().map(|row| read_row(row).0).collect(),
            branches: rows.chunks(BRANCH_LENGTH).map(build_branch).collect(),
        }))
    }

    pub fn decode_rows(bytes: &[u8]) -> Result<Self, DecodeError> {
        match bytes.as_chunks::<ROW_BYTES>() {
            (rows, []) if rows.len() <= CHUNK_LENGTH => Ok(Self::new(rows, decode_row)),
            _ => Err(DecodeError(format!(
                "a chunk has {} bytes, expected at most {CHUNK_LENGTH} rows of {ROW_BYTES} bytes",
                bytes.len()
            ))),
        }
    }

    pub fn get_accounts(&self) -> &[AccountId] {
        &self.0.accounts[..self.0.length]
    }

    pub fn get_branches(&self) -> &[Branch] {
        &self.0.branches
    }

    pub fn get_branch(&self, offset: usize) -> &Branch {
        &self.0.branches[offset / BRANCH_LENGTH]
    }

    pub fn get_leaf(&self, offset: usize) -> &Leaf {
        select_leaf(self.get_branch(offset), offset)
    }

    #[inline]
    pub fn get_row(&self, offset: usize) -> BalanceRow {
        (self.0.accounts[offset], self.get_leaf(offset).get_balance(offset % LEAF_LENGTH))
    }

    pub fn iter_rows(&self) -> impl Iterator<Item = BalanceRow> {
        self.iter_leaves().flat_map(|(leaf, accounts)| {
            accounts
                .iter()
                .enumerate()
                .map(|(offset, account)| (*account, leaf.get_balance(offset)))
        })
    }

    /// Yields each leaf with its accounts.
    pub fn iter_leaves(&self) -> impl Iterator<Item = (&Leaf, &[AccountId])> {
        let leaves = self.0.branches.iter().flat_map(|branch| branch.iter());
        leaves.zip(self.get_accounts().chunks(LEAF_LENGTH))
    }

    pub fn is_shared_with(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    pub fn shares_accounts_with(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0.accounts, &other.0.accounts) && self.0.length == other.0.length
    }

    /// Reads the header of each branch, only to load them into the CPU cache.
    pub fn read_branch_headers(&self) -> usize {
        self.0.branches.iter().map(Hashed::read_header).sum()
    }

    /// Unshares the path to the leaf, and clears its hashes.
    fn make_leaf_mut(&mut self, offset: usize) -> &mut Leaf {
        let branch = &mut Hashed::make_mut(&mut self.0).branches[offset / BRANCH_LENGTH];
        &mut Hashed::make_mut(branch)[offset / LEAF_LENGTH % FAN_OUT]
    }

    pub fn set_balance(&mut self, offset: usize, balance: Amount) {
        self.make_leaf_mut(offset).set_balance(offset % LEAF_LENGTH, balance);
    }

    /// Replaces a row, or appends one if `offset` is the length.
    pub fn set_row(&mut self, offset: usize, (account, balance): BalanceRow) {
        let content = Hashed::make_mut(&mut self.0);
        if offset == content.length {
            content.append_empty_row();
        }
        if content.accounts[offset] != account {
            Arc::make_mut(&mut content.accounts)[offset] = account;
        }
        self.set_balance(offset, balance);
    }

    /// Replaces the accounts and each leaf with those of `earlier`, if they are equal.
    pub fn share_equal_parts(&mut self, earlier: &Self) {
        if self.get_accounts() == earlier.get_accounts() {
            Hashed::make_mut(&mut self.0).accounts = earlier.0.accounts.clone();
        }
        let starts = (0..self.0.length).step_by(LEAF_LENGTH);
        for (start, (leaf, accounts)) in starts.zip(earlier.iter_leaves()) {
            if self.get_leaf(start).has_equal_balances(leaf)
                && self.get_accounts()[start..].chunks(LEAF_LENGTH).next() == Some(accounts)
            {
                *self.make_leaf_mut(start) = leaf.clone();
            }
        }
    }

    pub fn get_hash_cache(&self) -> &OnceLock<Hash> {
        self.0.get_hash_cache()
    }

    /// Afterwards every hash cache in the chunk is filled.
    pub fn compute_root(&self) -> Hash {
        if self.get_hash_cache().get().is_none() {
            hash_chunks(std::iter::once(self));
        }
        get_cached_hash(self.get_hash_cache())
    }

    /// See [`super::BalanceTable::prove_row`].
    pub fn prove_row(&self, offset: usize) -> (Vec<u8>, Vec<Vec<Hash>>) {
        self.compute_root();
        let get_range = |length: usize| {
            let start = offset / length * length;
            start..self.0.length.min(start + length)
        };
        let page = get_range(ROWS_PER_PAGE).flat_map(|offset| encode_row(self.get_row(offset)));
        let accounts = &self.get_accounts()[get_range(LEAF_LENGTH)];
        let branches = [
            Vec::from_iter(self.get_leaf(offset).get_page_hash_caches(accounts)),
            self.get_branch(offset).iter().map(Leaf::get_hash_cache).collect(),
            self.0.branches.iter().map(|branch| branch.get_hash_cache()).collect(),
        ];
        let branches = branches.map(|caches| caches.into_iter().map(get_cached_hash).collect());
        (page.collect(), branches.into())
    }
}

impl Content {
    fn append_empty_row(&mut self) {
        if self.length == self.accounts.len() {
            let mut accounts = self.accounts.to_vec();
            accounts.resize((self.length + 1).next_power_of_two(), AccountId::default());
            self.accounts = accounts.into();
        }
        if self.length.is_multiple_of(BRANCH_LENGTH) {
            self.branches.push(Hashed::new(ArrayVec::new()));
        }
        if self.length.is_multiple_of(LEAF_LENGTH) {
            let branch = &mut self.branches[self.length / BRANCH_LENGTH];
            Hashed::make_mut(branch).push(Leaf::new(std::iter::empty()));
        }
        self.length += 1;
    }
}

impl ChunkContent for TableChunk {
    fn compute_hash(&self, _buffer: &mut Vec<u8>) -> Hash {
        self.compute_root()
    }

    fn encode_content(&self) -> Vec<u8> {
        let mut rows = Vec::with_capacity(self.0.length);
        self.iter_rows().for_each(|row| rows.push(encode_row(row)));
        rows.into_flattened()
    }

    fn as_items(&self) -> Option<&dyn ChunkItems> {
        Some(self)
    }

    fn as_items_mut(&mut self) -> Option<&mut dyn ChunkItems> {
        Some(self)
    }
}
