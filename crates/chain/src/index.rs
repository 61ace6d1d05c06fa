//! A hash index from 32-byte keys to the indices of items that are stored elsewhere.
//!
//! It stores no keys: it returns candidates, which the caller compares. So it may hold more
//! entries than the caller has items, and its random seed never affects a result.
//!
//! It grows by linear hashing over shards, so one insertion moves at most one shard.

use std::hash::{BuildHasher, Hasher, RandomState};
use std::ops::Range;

use hashbrown::HashTable;

use crate::parallel::process_in_parallel;

/// The mean entry count of a shard: just under the capacity of a table with 8,192 slots.
const SHARD_LENGTH: usize = 6800;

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
        fingerprints.into_iter().filter_map(|it| self.iter_candidates(it).next()).collect()
    }

    /// Inserts the items in `indices`. `iter_keys` yields the keys from an item index on.
    pub fn insert_items<'a, I: Iterator<Item = &'a [u8; 32]>>(
        &mut self,
        indices: Range<usize>,
        iter_keys: impl Fn(usize) -> I + Sync,
    ) {
        self.reserve_entries(indices.len());
        let mut fingerprints = vec![0; indices.len()];
        process_in_parallel(&mut fingerprints, indices.len(), |start, part| {
            for (fingerprint, key) in part.iter_mut().zip(iter_keys(indices.start + start)) {
                *fingerprint = self.compute_fingerprint(key);
            }
        });
        let shard_count = self.shards.len();
        process_in_parallel(&mut self.shards, indices.len(), |start, part| {
            for (&fingerprint, item_index) in fingerprints.iter().zip(indices.clone()) {
                let part_index = select_shard(fingerprint, shard_count).wrapping_sub(start);
                if let Some(shard) = part.get_mut(part_index) {
                    insert_entry(shard, Entry::new(fingerprint, item_index));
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
