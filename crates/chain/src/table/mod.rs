//! A persistent table of accounts and their balances, which is also a Merkle tree.
//!
//! The table has the chunks, hashes and proofs of a [`crate::MerkleVector`] of [`BalanceRow`]s with
//! eight in each page, but stores the two columns apart. A row's account never changes,
//! so all versions share the accounts, which are 32 of a row's 46 bytes of memory. A version in
//! which every balance differs adds 14 bytes for each row, or 22 if the balances exceed 64 bits.

mod chunk;
mod difference;
mod hashing;
mod leaf;
#[cfg(test)]
mod tests;

use std::hint::black_box;
use std::sync::Arc;

use handoff_types::{AccountId, Amount, BalancesHasher, DecodeError, Hash, PublicKey};

use self::chunk::{CHUNK_LENGTH, TableChunk, select_leaf};
use self::hashing::hash_chunks;
use self::leaf::{LEAF_LENGTH, Leaf};
use crate::buffered_vector::PersistentVector;
use crate::{Chunk, process_in_parallel};

const ROWS_PER_PAGE: usize = 8;
const ACCOUNT_BYTES: usize = size_of::<AccountId>();
const ROW_BYTES: usize = ACCOUNT_BYTES + size_of::<Amount>();
/// The paths to this many rows fit the L2 cache, and fill the lanes of the hash function.
const PREFETCH_LENGTH: usize = 64;

pub type BalanceRow = (AccountId, Amount);

fn encode_row((account, balance): BalanceRow) -> [u8; ROW_BYTES] {
    let mut bytes = [0; ROW_BYTES];
    bytes[..ACCOUNT_BYTES].copy_from_slice(&account.0);
    bytes[ACCOUNT_BYTES..].copy_from_slice(&balance.0.to_le_bytes());
    bytes
}

fn decode_row(bytes: &[u8; ROW_BYTES]) -> BalanceRow {
    let account = std::array::from_fn(|index| bytes[index]);
    let balance = std::array::from_fn(|index| bytes[ACCOUNT_BYTES + index]);
    (PublicKey(account), Amount(u128::from_le_bytes(balance)))
}

/// Cloning is O(1), and a write to one clone changes no other.
#[derive(Clone, Default)]
pub struct BalanceTable {
    /// Every chunk but the last is full, and none is empty.
    chunks: Arc<Vec<TableChunk>>,
    length: usize,
}

impl<R: AsRef<[BalanceRow]> + ?Sized> From<&R> for BalanceTable {
    fn from(rows: &R) -> Self {
        let mut table = Self::default();
        table.append_rows(rows.as_ref());
        table
    }
}

/// A change never gives an existing row another account.
impl PersistentVector for BalanceTable {
    type Item = BalanceRow;

    fn get_length(&self) -> usize {
        self.length
    }

    fn read_item(&self, index: usize) -> Option<BalanceRow> {
        self.get_row(index)
    }

    fn visit_items(&self, indices: &[usize], mut visit: impl FnMut(usize, &BalanceRow)) {
        indices.iter().zip(self.list_rows(indices)).for_each(|(index, row)| visit(*index, &row));
    }

    fn write_items(&mut self, changes: &[&(usize, BalanceRow)], is_hashed: bool) {
        let (changed, added) =
            changes.split_at(changes.partition_point(|(index, _)| *index < self.length));
        self.append_rows(&Vec::from_iter(added.iter().map(|(_, row)| *row)));
        let balances = changed.iter().map(|(index, (_, balance))| (*index, *balance));
        self.set_balances(&Vec::from_iter(balances), is_hashed);
    }
}

impl BalanceTable {
    pub fn get_length(&self) -> usize {
        self.length
    }

    fn get_chunk_of_row(&self, index: usize) -> &TableChunk {
        &self.chunks[index / CHUNK_LENGTH]
    }

    pub fn get_row(&self, index: usize) -> Option<BalanceRow> {
        (index < self.length).then(|| self.get_chunk_of_row(index).get_row(index % CHUNK_LENGTH))
    }

    /// `index` must be below the length.
    pub fn get_account(&self, index: usize) -> &AccountId {
        &self.get_chunk_of_row(index).get_accounts()[index % CHUNK_LENGTH]
    }

    /// All of `indices` must be below the length. It descends one level at a time, so that the cache
    /// misses overlap.
    fn list_rows(&self, indices: &[usize]) -> Vec<BalanceRow> {
        let get_branch =
            |index: &usize| self.get_chunk_of_row(*index).get_branch(index % CHUNK_LENGTH);
        let branches: Vec<_> = indices.iter().map(get_branch).collect();
        let leaves = branches.into_iter().zip(indices);
        let leaves: Vec<_> = leaves.map(|(branch, index)| select_leaf(branch, *index)).collect();
        let read_row = |(leaf, index): (&Leaf, &usize)| {
            (*self.get_account(*index), leaf.get_balance(index % LEAF_LENGTH))
        };
        leaves.into_iter().zip(indices).map(read_row).collect()
    }

    pub fn iter_rows(&self) -> impl Iterator<Item = BalanceRow> {
        self.chunks.iter().flat_map(TableChunk::iter_rows)
    }

    pub fn iter_accounts_from(&self, start: usize) -> impl Iterator<Item = &AccountId> {
        let chunks = self.chunks.iter().skip(start / CHUNK_LENGTH);
        chunks.flat_map(TableChunk::get_accounts).skip(start % CHUNK_LENGTH)
    }

    /// Returns the [`handoff_types::hash_balances`] of the rows, which is not their Merkle root.
    pub fn hash_rows(&self) -> Hash {
        let mut hasher = BalancesHasher::default();
        self.iter_rows().for_each(|row| hasher.add_row(&row));
        hasher.finish()
    }

    pub fn append_rows(&mut self, rows: &[BalanceRow]) {
        let (chunks, offset) = (Arc::make_mut(&mut self.chunks), self.length % CHUNK_LENGTH);
        let (first, rest) = rows.split_at(rows.len().min((CHUNK_LENGTH - offset) % CHUNK_LENGTH));
        if let Some(last_chunk) = chunks.last_mut() {
            first.iter().zip(offset..).for_each(|(row, offset)| last_chunk.set_row(offset, *row));
        }
        chunks.extend(rest.chunks(CHUNK_LENGTH).map(|rows| TableChunk::new(rows, |row| *row)));
        self.length += rows.len();
    }

    /// Sets the balance of each row index in `changes`, which are sorted and below the length. With
    /// `is_hashed`, it hashes each changed path while that is in the CPU cache.
    fn set_balances(&mut self, changes: &[(usize, Amount)], is_hashed: bool) {
        let chunks = Arc::make_mut(&mut self.chunks);
        process_in_parallel(chunks, changes.len(), |first_chunk_index, chunks| {
            let start = first_chunk_index * CHUNK_LENGTH;
            let count_below = |end| changes.partition_point(|(index, _)| *index < end);
            let mut changes =
                &changes[count_below(start)..count_below(start + chunks.len() * CHUNK_LENGTH)];
            let get_chunk_index = |(index, _): &(usize, Amount)| (index - start) / CHUNK_LENGTH;
            while let Some(last) = changes[..changes.len().min(PREFETCH_LENGTH)].last() {
                // A part ends with a chunk, so that no chunk is hashed twice.
                let is_in_part = |change: &_| get_chunk_index(change) <= get_chunk_index(last);
                let part;
                (part, changes) = changes.split_at(changes.partition_point(is_in_part));
                prefetch_paths(chunks, part.iter().map(|(index, _)| index - start));
                for change @ (index, balance) in part {
                    chunks[get_chunk_index(change)].set_balance(index % CHUNK_LENGTH, *balance);
                }
                if is_hashed {
                    let runs = part
                        .chunk_by(|left, right| get_chunk_index(left) == get_chunk_index(right));
                    hash_chunks(runs.map(|run| &chunks[get_chunk_index(&run[0])]));
                }
            }
        });
    }

    /// Computes the hash of every chunk on all cores, so that the first state root finds them cached.
    pub fn hash_chunks(&self) {
        process_in_parallel(&mut self.chunks.to_vec(), self.length, |_, chunks| {
            chunks.iter().for_each(|chunk| _ = chunk.compute_root());
        });
    }

    /// Returns the encoded page of row `index`, and the children's hashes of each branch from that
    /// page up to its chunk.
    pub fn prove_row(&self, index: usize) -> Option<(Vec<u8>, Vec<Vec<Hash>>)> {
        (index < self.length).then(|| self.get_chunk_of_row(index).prove_row(index % CHUNK_LENGTH))
    }

    /// Counts the chunks of a table of `length` rows.
    pub fn count_chunks(length: usize) -> u32 {
        length.div_ceil(CHUNK_LENGTH) as u32
    }

    pub fn get_chunk(&self, chunk_index: u32) -> Option<Chunk> {
        Some(Chunk(Box::new(self.chunks.get(chunk_index as usize)?.clone())))
    }

    pub fn decode_chunk(bytes: &[u8]) -> Result<Chunk, DecodeError> {
        Ok(Chunk(Box::new(TableChunk::decode_rows(bytes)?)))
    }

    /// Returns `None` if a chunk is of another type, is empty, or follows one that is not full.
    pub fn from_chunks(chunks: Vec<Chunk>) -> Option<Self> {
        let chunks: Vec<TableChunk> =
            chunks.into_iter().map(Chunk::into_content).collect::<Option<_>>()?;
        let length = chunks.iter().try_fold(0, |length: usize, chunk| {
            let row_count = chunk.get_accounts().len();
            (row_count > 0 && length.is_multiple_of(CHUNK_LENGTH)).then_some(length + row_count)
        })?;
        Some(Self { chunks: Arc::new(chunks), length })
    }
}

/// Loads what a write to each of `indices` in `chunks` will copy and hash into the CPU cache. It
/// descends one level at a time, so that the cache misses overlap.
fn prefetch_paths(chunks: &[TableChunk], indices: impl Iterator<Item = usize>) {
    let mut indices: Vec<_> = indices.collect();
    indices.dedup_by_key(|index| *index / LEAF_LENGTH);
    let sum_over_paths = |read: fn(&TableChunk, usize) -> usize| {
        let read_path = |index: &usize| read(&chunks[index / CHUNK_LENGTH], index % CHUNK_LENGTH);
        black_box(indices.iter().map(read_path).fold(0, usize::wrapping_add));
    };
    sum_over_paths(|chunk, _| chunk.read_branch_headers());
    sum_over_paths(|chunk, offset| chunk.get_branch(offset).iter().map(Leaf::read_header).sum());
    sum_over_paths(|chunk, offset| {
        let page =
            chunk.get_accounts()[offset - offset % ROWS_PER_PAGE..].iter().take(ROWS_PER_PAGE);
        page.fold(chunk.get_leaf(offset).read_content(), |sum, account| {
            sum ^ usize::from(account.0[0])
        })
    });
}
