//! Publishing each whole subtree that the node holds, with its indexes.
//!
//! The record of what is published only saves work. Pruning never relies on it.

use std::ops::Range;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_crypto::hash_parts;
use handoff_storage::SUBTREE_LENGTH;
use handoff_types::{Hash, Randomness};

use super::IDLE_INTERVAL;
use crate::catalog::{IndexBuilder, NodeId};
use crate::error::Result;
use crate::stores::Store;
use crate::threads::map_concurrently;
use crate::{StoreError, StoredLog, names};

const CONCURRENT_SUBTREE_COUNT: usize = 4;
/// All nodes complete a subtree at once, and those that come later find it published.
const MAX_JITTER_MS: usize = 2000;

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Progress {
    /// Maximal ranges, in order.
    subtrees: Vec<Range<u64>>,
    /// The root of the last subtree, which a recovery changes if it changes any.
    last_root: Hash,
    /// The generation of the log. `last_root` shows a recovery only once the log has that subtree again.
    generation: u64,
}

impl Progress {
    fn insert_subtree(&mut self, index: u64, root: Hash) {
        if self.subtrees.last().is_none_or(|last| last.end <= index) {
            self.last_root = root;
        }
        let position = self.subtrees.partition_point(|range| range.start < index);
        self.subtrees.insert(position, index..index + 1);
        self.subtrees.dedup_by(|next, previous| {
            let is_adjacent = next.start == previous.end;
            if is_adjacent {
                previous.end = next.end;
            }
            is_adjacent
        });
    }

    /// Lists the parts of `ranges` that are not published.
    fn list_unpublished(&self, ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
        let mut unpublished = Vec::new();
        for Range { mut start, end } in ranges {
            for published in self.subtrees.iter().filter(|published| published.start < end) {
                unpublished.push(start..published.start);
                start = start.max(published.end);
            }
            unpublished.push(start..end);
        }
        unpublished.retain(|range| !range.is_empty());
        unpublished
    }
}

pub struct Publisher<'a> {
    log: &'a StoredLog,
    store: &'a Store,
    /// Names the file of `progress`. An emptied store has another identity, and so starts again.
    store_key: Option<Hash>,
    progress: Progress,
    randomness: Randomness,
}

impl<'a> Publisher<'a> {
    pub fn new(log: &'a StoredLog, store: &'a Store) -> Self {
        Self {
            log,
            store,
            store_key: None,
            progress: Progress::default(),
            randomness: Randomness::from_os(),
        }
    }

    /// Reads the record, and removes the subtrees that a recovery has replaced since it was written.
    fn load_progress(&self, store_key: Hash) -> Result<Progress> {
        let mut progress: Progress = self.log.catalog.read_progress(store_key)?.unwrap_or_default();
        let lineage = self.log.storage.read_lineage()?;
        if let Some(shared_size) = lineage.find_shared_log_size(progress.generation) {
            let shared_count = shared_size / SUBTREE_LENGTH;
            progress.subtrees.retain(|range| range.start < shared_count);
            if let Some(last) = progress.subtrees.last_mut() {
                last.end = last.end.min(shared_count);
                let root = self.log.find_root(NodeId::from_subtree(last.end - 1))?;
                progress.last_root = root.unwrap_or_default();
            }
        }
        Ok(Progress { generation: lineage.get_number(), ..progress })
    }

    /// Returns the subtree's root. A read-only store receives nothing, and the catalog still does.
    fn publish_subtree(&self, index: u64) -> Result<Hash> {
        let (node, bucket) = (NodeId::from_subtree(index), &self.store.bucket);
        let root = self.log.read_root(node)?;
        let mut builder = IndexBuilder::default();
        let add_entries = |entries: &[_]| builder.add_entries(&self.log.settings.chain_id, entries);
        let subtree = self.log.scan_local_subtree(index, root, add_entries)?.ok_or_else(|| {
            StoreError::Unpublishable {
                position: index * SUBTREE_LENGTH,
                cause: "some of them are damaged or pruned".into(),
            }
        })?;
        let (record, parts) = builder.finish();
        if !bucket.config.read_only {
            if !bucket
                .has_object(&names::format_subtree(index, root), subtree.get_object_bytes())?
            {
                self.log.write_subtree(bucket, subtree)?;
            }
            for part in parts {
                bucket.publish_object(&names::format_index_part(part.hash), part.bytes)?;
            }
        }
        self.log.store_record(node, root, &record);
        Ok(root)
    }

    fn update_unpublished(&self) -> Vec<Range<u64>> {
        let (count, mut ranges) =
            (self.log.history.count_subtrees(), self.log.list_local_subtrees());
        if let Some(unproven) = self.log.history.get_unproven_positions() {
            let (start, end) =
                (unproven.start / SUBTREE_LENGTH, unproven.end.div_ceil(SUBTREE_LENGTH));
            ranges = Progress { subtrees: vec![start..end; 1], ..Progress::default() }
                .list_unpublished(ranges);
        }
        let unpublished = self.progress.list_unpublished(ranges);
        let mut state = self.store.state.lock();
        (state.unpublished, state.examined_count) = (Some(unpublished.clone()), count);
        unpublished
    }

    pub fn run_step(&mut self) -> Result<Duration> {
        let Some(identity) = self.store.state.lock().identity.clone() else {
            return Ok(IDLE_INTERVAL);
        };
        let store_key =
            hash_parts(&[&identity.hash.0, &[self.store.bucket.config.read_only.into()]]);
        if self.store_key != Some(store_key) {
            self.progress = self.load_progress(store_key)?;
            self.store_key = Some(store_key);
        }
        if let Some(last) = self.progress.subtrees.last() {
            let root = self.log.find_root(NodeId::from_subtree(last.end - 1))?;
            if root.is_some_and(|root| root != self.progress.last_root) {
                self.progress.subtrees.clear();
            }
        }
        let indices: Vec<_> = self
            .update_unpublished()
            .into_iter()
            .flatten()
            .take(CONCURRENT_SUBTREE_COUNT)
            .collect();
        if indices.is_empty() {
            return Ok(IDLE_INTERVAL
                + Duration::from_millis(self.randomness.sample_index(MAX_JITTER_MS) as u64));
        }
        let results =
            map_concurrently(&indices, indices.len(), |index| self.publish_subtree(*index));
        let mut outcome = Ok(Duration::ZERO);
        for (index, result) in indices.into_iter().zip(results) {
            match result {
                Ok(root) => self.progress.insert_subtree(index, root),
                Err(error) => outcome = Err(error),
            }
        }
        // Pruning may delete these entries next, and only a download could then replace their records.
        let catalog = &self.log.catalog;
        catalog.sync_slots(0).and_then(|()| catalog.write_progress(store_key, &self.progress))?;
        self.update_unpublished();
        outcome
    }
}
