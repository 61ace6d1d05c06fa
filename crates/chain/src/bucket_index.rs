//! The index from ids to the items of one [`Bucket`].
//!
//! The index stores 32-bit fingerprints instead of ids, and confirms each candidate in the bucket. So it may
//! hold more entries than an earlier state of the bucket has items, and its seed affects no result.

use std::hash::{BuildHasher, RandomState};

use handoff_types::{Position, TransactionId};
use hashbrown::HashTable;

use crate::bucket::{Bucket, get_item_id};
use crate::compact_index::CompactIndex;

/// Clients choose similar lifetimes, so a bucket gets nearly all of its ids within about a second.
/// A bucket's index is compacted after this much chain time, and again whenever its length has doubled.
const COMPACTION_DELAY_MS: u64 = 2000;
const MIN_COMPACTED_ID_COUNT: usize = 1024;

#[derive(Clone, Copy)]
struct Entry {
    fingerprint: u32,
    item_index: u32,
}

/// The table takes the slot from the low bits of a hash, and the tag from its high bits.
fn expand_fingerprint(fingerprint: u32) -> u64 {
    u64::from(fingerprint) << 32 | u64::from(fingerprint)
}

pub struct BucketIndex {
    /// Two secret odd numbers, so that no sender can search for ids with equal fingerprints.
    multipliers: [u64; 2],
    /// Each covers the next run of items, from the first on.
    compacted: Vec<CompactIndex>,
    /// The items after those.
    newest: HashTable<Entry>,
    /// The chain time at which `newest` had enough items to be compacted.
    filled_at_ms: Option<u64>,
}

impl Default for BucketIndex {
    fn default() -> Self {
        let seed = RandomState::new();
        let multipliers = [0, 1].map(|index: u8| seed.hash_one(index) | 1);
        Self { multipliers, compacted: Vec::new(), newest: HashTable::new(), filled_at_ms: None }
    }
}

impl BucketIndex {
    pub fn new(bucket: &Bucket) -> Self {
        let (mut index, mut fingerprints) = (Self::default(), Vec::new());
        bucket.visit_items(|items| {
            fingerprints
                .extend(items.iter().map(|item| index.compute_fingerprint(get_item_id(item))));
        });
        index.compacted.push(CompactIndex::new(0, &fingerprints));
        index
    }

    /// The last 16 bytes of an id are a part of a SHA-256 digest, so multiply-shift hashing suffices.
    fn compute_fingerprint(&self, id: &[u8; 32]) -> u32 {
        let words = id[16..].as_chunks().0.iter().copied().map(u64::from_le_bytes);
        let products = words.zip(self.multipliers).map(|(word, factor)| word.wrapping_mul(factor));
        (products.fold(0, u64::wrapping_add) >> 32) as u32
    }

    pub fn find_position(&self, bucket: &Bucket, id: &TransactionId) -> Option<Position> {
        let fingerprint = self.compute_fingerprint(&id.0);
        let match_item = |item_index| bucket.match_item(item_index, id);
        (self.newest.iter_hash(expand_fingerprint(fingerprint)))
            .filter(|entry| entry.fingerprint == fingerprint)
            .find_map(|entry| match_item(entry.item_index as usize))
            .or_else(|| {
                let mut indexes = self.compacted.iter();
                indexes.find_map(|index| index.iter_candidates(fingerprint).find_map(match_item))
            })
    }

    /// `ids` are those of the items from `first_item_index` on, which is the number of indexed items.
    pub fn insert_ids(&mut self, ids: &[TransactionId], first_item_index: usize) {
        let hash_entry = |entry: &Entry| expand_fingerprint(entry.fingerprint);
        for (id, item_index) in ids.iter().zip(first_item_index..) {
            let item_index = item_index.try_into().expect("a bucket has fewer than 2^32 items");
            let entry = Entry { fingerprint: self.compute_fingerprint(&id.0), item_index };
            self.newest.insert_unique(hash_entry(&entry), entry, hash_entry);
        }
    }

    /// Returns whether it compacted.
    pub fn compact_if_due(&mut self, bucket: &Bucket, timestamp_ms: u64) -> bool {
        let compacted_count = self.compacted.last().map_or(0, CompactIndex::get_end);
        let is_due = bucket.get_length() >= MIN_COMPACTED_ID_COUNT.max(2 * compacted_count)
            && timestamp_ms - *self.filled_at_ms.get_or_insert(timestamp_ms) >= COMPACTION_DELAY_MS;
        if is_due {
            let mut fingerprints = vec![0; self.newest.len()];
            for Entry { fingerprint, item_index } in std::mem::take(&mut self.newest) {
                fingerprints[item_index as usize - compacted_count] = fingerprint;
            }
            self.compacted.push(CompactIndex::new(compacted_count, &fingerprints));
            self.filled_at_ms = None;
        }
        is_due
    }
}
