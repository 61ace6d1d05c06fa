//! The replay window: the position of every committed transaction that has not expired.
//!
//! Ids are grouped into buckets by expiry time. A bucket is append-only and is dropped whole,
//! with its index, once all of it has expired. Snapshots hold the buckets but not their indexes.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::sync::Arc;

use handoff_types::{Parameters, Position, TransactionId};

use crate::Snapshot;
use crate::bucket::Bucket;
use crate::bucket_index::BucketIndex;
use crate::parallel::process_in_parallel;
use crate::segment::SpillFile;

const MIN_BUCKET_WIDTH_MS: u64 = 1000;
/// Bounds the manifest on chains with a long `max_expiry_ms`.
const MAX_BUCKET_COUNT: u64 = 300;
/// 16 MiB. A smaller window never leaves the memory.
pub const MIN_SPILLED_SEGMENT_COUNT: usize = 200;

/// Keyed by expiry time divided by the bucket width.
pub type Buckets = Arc<BTreeMap<u64, Arc<Bucket>>>;

/// The indexes of one [`Buckets`], which every method takes as an argument.
pub struct ReplayIndex {
    /// The chain time at which expired buckets were last removed.
    pub timestamp_ms: u64,
    bucket_width_ms: u64,
    indexes: BTreeMap<u64, BucketIndex>,
}

impl ReplayIndex {
    pub fn new(buckets: &Buckets, parameters: &Parameters) -> Self {
        let mut indexes: Vec<_> =
            buckets.values().map(|bucket| (bucket, BucketIndex::default())).collect();
        let id_count = buckets.values().map(|bucket| bucket.get_length()).sum();
        process_in_parallel(&mut indexes, id_count, |_, part| {
            part.iter_mut().for_each(|(bucket, index)| *index = BucketIndex::new(bucket));
        });
        Self {
            timestamp_ms: 0,
            bucket_width_ms: (parameters.max_expiry_ms / MAX_BUCKET_COUNT).max(MIN_BUCKET_WIDTH_MS),
            indexes: buckets.keys().zip(indexes).map(|(key, (_, index))| (*key, index)).collect(),
        }
    }

    pub fn find_position(&self, buckets: &Buckets, id: &TransactionId) -> Option<Position> {
        let key = id.get_expiry_ms() / self.bucket_width_ms;
        self.indexes.get(&key)?.find_position(buckets.get(&key)?, id)
    }

    /// Removes those of `items` whose id is in the window.
    pub fn retain_new_items<T>(&self, buckets: &Buckets, items: &mut Vec<(TransactionId, T)>) {
        let mut cached = None;
        items.retain(|(id, _)| {
            let key = id.get_expiry_ms() / self.bucket_width_ms;
            cached.take_if(|(cached_key, _)| *cached_key != key);
            let (_, found) =
                cached.get_or_insert_with(|| (key, self.indexes.get(&key).zip(buckets.get(&key))));
            found.is_none_or(|(index, bucket)| index.find_position(bucket, id).is_none())
        });
    }

    /// Gives consecutive positions from `position` to `ids`, which must be new and distinct.
    pub fn insert_ids(
        &mut self,
        buckets: &mut Buckets,
        ids: &[TransactionId],
        mut position: Position,
    ) {
        let get_key = |id: &TransactionId| id.get_expiry_ms() / self.bucket_width_ms;
        for run in ids.chunk_by(|first, second| get_key(first) == get_key(second)) {
            let key = get_key(&run[0]);
            let bucket = Arc::make_mut(Arc::make_mut(buckets).entry(key).or_default());
            self.indexes.entry(key).or_default().insert_ids(run, bucket.get_length());
            bucket.push_ids(run, position);
            position.0 += run.len() as u64;
        }
    }

    /// Also compacts the index of at most one bucket.
    pub fn remove_expired(&mut self, buckets: &mut Buckets, timestamp_ms: u64) {
        self.timestamp_ms = timestamp_ms;
        let first_key = timestamp_ms / self.bucket_width_ms;
        while let Some(entry) = self.indexes.first_entry().filter(|entry| *entry.key() < first_key)
        {
            Arc::make_mut(buckets).remove(&entry.remove_entry().0);
        }
        let mut pairs = self.indexes.values_mut().zip(buckets.values());
        pairs.any(|(index, bucket)| index.compact_if_due(bucket, timestamp_ms));
    }
}

impl Snapshot {
    /// Moves most of a large replay window to `spill_file`, for all states that share it. If there is
    /// none, `create_file` provides an empty one. Only the index stays in memory. An error loses nothing.
    pub fn spill_replay_window(
        &self,
        spill_file: &mut Option<SpillFile>,
        create_file: impl FnOnce() -> io::Result<File>,
    ) -> io::Result<()> {
        let segments = self.replay_buckets.values().flat_map(|bucket| bucket.get_segments());
        let resident =
            Vec::from_iter(segments.clone().filter(|segment| segment.is_resident()).cloned());
        if segments.count() < MIN_SPILLED_SEGMENT_COUNT {
            spill_file.take_if(|file| file.is_unused());
            return Ok(());
        }
        match spill_file {
            Some(file) => file.spill_segments(&resident),
            None => spill_file.insert(SpillFile::new(create_file()?)).spill_segments(&resident),
        }
    }
}
