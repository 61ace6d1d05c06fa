//! A hash index from 32-byte keys to the indices of items that are stored elsewhere.
//!
//! The index stores no keys: it returns candidates, which the caller compares. So it may hold more
//! entries than the caller has items, and its random seed never affects a result.
//!
//! The index grows by linear hashing over shards, so one insertion moves at most one shard.

use std::hash::{BuildHasher, Hasher, RandomState};
use std::ops::Range;

use hashbrown::HashTable;

use crate::parallel::process_in_parallel;

/// The mean entry count of a shard: just under the capacity of a table with 8,192 slots.
const SHARD_LENGTH: usize = 6800;
/// A bulk insertion sorts this many entries at a time, which fit the CPU cache.
const BLOCK_LENGTH: usize = 1 << 18;

#[derive(Clone, Copy, PartialEq, Eq)]
struct Entry {
    fingerprint: u32,
    item_index: u32,
}

impl Entry {
    fn new(fingerprint: u32, item_index: usize) -> Self {
        let item_index = item_index.try_into().expect("memory holds fewer than 2^32 items");
        Self { fingerprint, item_index }
    }
}

fn select_shard(fingerprint: u32, shard_count: usize) -> usize {
    let mask = shard_count.next_power_of_two() - 1;
    let shard_index = fingerprint as usize & mask;
    if shard_index < shard_count { shard_index } else { shard_index & (mask >> 1) }
}

/// The entries of a shard share their low bits, so the table needs the bits mixed again.
fn expand_fingerprint(fingerprint: u32) -> u64 {
    let product = u64::from(fingerprint).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    product ^ (product >> 32)
}

fn insert_entry(shard: &mut HashTable<Entry>, entry: Entry) {
    let hash_entry = |entry: &Entry| expand_fingerprint(entry.fingerprint);
    shard.entry(hash_entry(&entry), |other| *other == entry, hash_entry).or_insert(entry);
}

/// Writes each of `fingerprints` to `sorted` with its item index, by a counting sort.
fn sort_by_shard(
    fingerprints: &[u32],
    first_item_index: usize,
    shard_count: usize,
    sorted: &mut [(u32, u32)],
) {
    let mut offsets = vec![0u32; shard_count];
    fingerprints
        .iter()
        .for_each(|fingerprint| offsets[select_shard(*fingerprint, shard_count)] += 1);
    offsets.iter_mut().fold(0, |start, offset| start + std::mem::replace(offset, start));
    for (&fingerprint, item_index) in fingerprints.iter().zip(first_item_index..) {
        let offset = &mut offsets[select_shard(fingerprint, shard_count)];
        sorted[*offset as usize] = (fingerprint, Entry::new(fingerprint, item_index).item_index);
        *offset += 1;
    }
}

pub struct HashIndex {
    seed: RandomState,
    shards: Vec<HashTable<Entry>>,
    insertion_count: usize,
}

impl Default for HashIndex {
    fn default() -> Self {
        Self::with_capacity(0)
    }
}

impl HashIndex {
    pub fn with_capacity(capacity: usize) -> Self {
        let shard_count = capacity.div_ceil(SHARD_LENGTH).next_power_of_two();
        let shards = vec![HashTable::with_capacity(capacity / shard_count); shard_count];
        Self { seed: RandomState::new(), shards, insertion_count: 0 }
    }

    pub(crate) fn compute_fingerprint(&self, key: &[u8; 32]) -> u32 {
        let mut hasher = self.seed.build_hasher();
        hasher.write(key);
        hasher.finish() as u32
    }

    /// Returns the first result of `load_match` for an item index that was inserted under `key`.
    pub fn find_item<R>(
        &self,
        key: &[u8; 32],
        load_match: impl FnMut(usize) -> Option<R>,
    ) -> Option<R> {
        self.iter_candidates(self.compute_fingerprint(key)).find_map(load_match)
    }

    pub(crate) fn iter_candidates(&self, fingerprint: u32) -> impl Iterator<Item = usize> {
        self.shards[select_shard(fingerprint, self.shards.len())]
            .iter_hash(expand_fingerprint(fingerprint))
            .filter(move |entry| entry.fingerprint == fingerprint)
            .map(|entry| entry.item_index as usize)
    }

    /// The first candidate of each key that has one. The probes are independent and adjacent, so
    /// their cache misses overlap.
    pub fn list_candidates<'a>(&self, keys: impl Iterator<Item = &'a [u8; 32]>) -> Vec<usize> {
        let fingerprints: Vec<_> = keys.map(|key| self.compute_fingerprint(key)).collect();
        fingerprints
            .into_iter()
            .filter_map(|fingerprint| self.iter_candidates(fingerprint).next())
            .collect()
    }

    /// Inserts the items in `indices`. `iter_keys` yields the keys from an item index on.
    pub fn insert_items<'a, I: Iterator<Item = &'a [u8; 32]>>(
        &mut self,
        indices: Range<usize>,
        iter_keys: impl Fn(usize) -> I + Sync,
    ) {
        self.reserve_entries(indices.len());
        let shard_count = self.shards.len();
        // Sorting each block by shard lets a thread fill one shard at a time, in the CPU cache.
        let mut entries = vec![(0, 0); indices.len()];
        let mut blocks: Vec<_> = entries.chunks_mut(BLOCK_LENGTH).collect();
        process_in_parallel(&mut blocks, indices.len(), |first_block_index, part| {
            for (block, block_index) in part.iter_mut().zip(first_block_index..) {
                let start = indices.start + block_index * BLOCK_LENGTH;
                let keys = iter_keys(start).take(block.len());
                let fingerprints = Vec::from_iter(keys.map(|key| self.compute_fingerprint(key)));
                sort_by_shard(&fingerprints, start, shard_count, block);
            }
        });
        let get_shard_index =
            |(fingerprint, _): &(u32, u32)| select_shard(*fingerprint, shard_count);
        process_in_parallel(&mut self.shards, indices.len(), |start, part| {
            let is_earlier = |entry: &_| get_shard_index(entry) < start;
            let blocks = entries.chunks(BLOCK_LENGTH);
            let blocks =
                blocks.map(|block| block[block.partition_point(is_earlier)..].iter().peekable());
            let mut blocks = Vec::from_iter(blocks);
            for (shard, shard_index) in part.iter_mut().zip(start..) {
                for block in &mut blocks {
                    while let Some(&(fingerprint, item_index)) =
                        block.next_if(|entry| get_shard_index(entry) == shard_index)
                    {
                        insert_entry(shard, Entry { fingerprint, item_index });
                    }
                }
            }
        });
    }

    /// Returns the lowest index of an item whose key an earlier item has too.
    pub fn find_duplicate<'a>(
        &self,
        get_key: impl Fn(usize) -> &'a [u8; 32] + Sync,
    ) -> Option<usize> {
        let mut duplicates = vec![None; self.shards.len()];
        process_in_parallel(&mut duplicates, self.insertion_count, |start, part| {
            for (duplicate, shard) in part.iter_mut().zip(&self.shards[start..]) {
                let find_later_index = |entry: &Entry| {
                    let index = entry.item_index as usize;
                    let is_earlier = |other| other < index && get_key(other) == get_key(index);
                    self.iter_candidates(entry.fingerprint).any(is_earlier).then_some(index)
                };
                *duplicate = shard.iter().filter_map(find_later_index).min();
            }
        });
        duplicates.into_iter().flatten().min()
    }

    pub fn insert_item(&mut self, key: &[u8; 32], item_index: usize) {
        self.insert_fingerprint(self.compute_fingerprint(key), item_index);
    }

    pub(crate) fn insert_fingerprint(&mut self, fingerprint: u32, item_index: usize) {
        self.reserve_entries(1);
        self.route_entry(Entry::new(fingerprint, item_index));
    }

    fn reserve_entries(&mut self, count: usize) {
        self.insertion_count += count;
        while self.insertion_count > self.shards.len() * SHARD_LENGTH {
            self.split_shard();
        }
    }

    fn route_entry(&mut self, entry: Entry) {
        let shard_index = select_shard(entry.fingerprint, self.shards.len());
        insert_entry(&mut self.shards[shard_index], entry);
    }

    fn split_shard(&mut self) {
        let source_index = self.shards.len() - (1 << self.shards.len().ilog2());
        let half = HashTable::with_capacity(self.shards[source_index].len() / 2);
        let entries = std::mem::replace(&mut self.shards[source_index], half.clone());
        self.shards.push(half);
        entries.into_iter().for_each(|entry| self.route_entry(entry));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bulk_insertions_index_every_key_and_reveal_the_first_duplicate() {
        let build_key = |index: usize| std::array::from_fn(|byte| index.to_le_bytes()[byte % 8]);
        let mut keys: Vec<[u8; 32]> = (0..2 * BLOCK_LENGTH + 77).map(build_key).collect();
        let (mut index, unique_count) = (HashIndex::default(), keys.len());
        keys.extend([build_key(BLOCK_LENGTH), build_key(0)]);
        for indices in [0..0, 0..9000, 8000..unique_count] {
            index.insert_items(indices, |start| keys[start..].iter());
        }
        for (expected, key) in keys[..unique_count].iter().enumerate() {
            assert_eq!(
                index.find_item(key, |item| (keys[item] == *key).then_some(item)),
                Some(expected)
            );
        }
        assert_eq!(index.find_duplicate(|item| &keys[item]), None);
        index.insert_items(unique_count..keys.len(), |start| keys[start..].iter());
        assert_eq!(index.find_duplicate(|item| &keys[item]), Some(unique_count));
    }
}
