//! Publishing each whole subtree that the node holds, with its indexes, and counting what the store lacks.
//!
//! An entry counts as unpublished until this node has written its subtree or has found it in the store.
//! That includes the entries that it cannot publish. The records are no verification: pruning reads
//! each subtree again.

use std::ops::Range;
use std::time::Duration;

use handoff_crypto::hash_parts;
use handoff_storage::SUBTREE_LENGTH;
use handoff_types::{Hash, Randomness};

use super::IDLE_INTERVAL;
use super::progress::Progress;
use crate::catalog::{IndexBuilder, NodeId, find_covering_subtrees, get_subtree_positions};
use crate::error::Result;
use crate::ranges::{join_ranges, subtract_ranges};
use crate::stores::{Identity, Store};
use crate::threads::map_concurrently;
use crate::{StoreError, StoredLog, names};

const CONCURRENT_SUBTREE_COUNT: usize = 4;
/// All nodes complete a subtree at once, and those that come later find it published.
const MAX_JITTER_MS: usize = 2000;
/// One step looks for at most this many subtrees, unless it downloads them.
const SEARCH_BATCH_LENGTH: usize = 64;

fn convert_to_positions(subtrees: &Range<u64>) -> Range<u64> {
    subtrees.start * SUBTREE_LENGTH..subtrees.end * SUBTREE_LENGTH
}

/// Each list has increasing ranges of subtrees.
struct Work {
    /// The node holds these whole, and has yet to publish them.
    unpublished: Vec<Range<u64>>,
    /// The store should have these, but the node cannot write them from its own entries.
    unconfirmed: Vec<Range<u64>>,
    /// The node holds an entry of each of these.
    local: Vec<Range<u64>>,
}

pub struct Publisher<'a> {
    log: &'a StoredLog,
    store: &'a Store,
    /// The identity to which the records belong. An emptied store has another, and so starts again.
    identity: Option<Hash>,
    progress_key: Hash,
    /// The subtrees that this node has indexed, and has written unless the store is read-only.
    progress: Progress,
    /// The subtrees that this node has found in the store, or has read back after writing them.
    confirmed: Progress,
    randomness: Randomness,
}

impl<'a> Publisher<'a> {
    pub fn new(log: &'a StoredLog, store: &'a Store) -> Self {
        let ((progress_key, progress, confirmed), randomness) =
            (Default::default(), Randomness::from_os());
        Self { log, store, identity: None, progress_key, progress, confirmed, randomness }
    }

    /// Returns the keys of the files of `progress` and `confirmed`.
    fn compute_keys(&self) -> [Hash; 2] {
        let suffixes: [&[u8]; 2] = [&[self.store.bucket.config.read_only.into()], b"confirmed"];
        suffixes.map(|suffix| hash_parts(&[&self.progress_key.0, suffix]))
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
            if self.log.settings.verifies_publications {
                self.log.verify_subtree(self.store, index, root, |(), _| {})?;
            }
            for part in parts {
                bucket.publish_object(&names::format_index_part(part.hash), part.bytes)?;
            }
        }
        self.log.store_record(node, root, &record);
        Ok(root)
    }

    /// Returns the subtrees that the other stores have, and whether each has responded or failed. One
    /// that has failed before its records were loaded may have each of the `count` subtrees.
    fn list_other_subtrees(&self, count: u64) -> (Vec<Range<u64>>, bool) {
        let (mut subtrees, mut is_complete) = (Vec::new(), true);
        for other in self.log.stores.stores.iter().filter(|other| !std::ptr::eq(*other, self.store))
        {
            let state = other.state.lock();
            is_complete &= state.unpublished.is_some() || !state.errors.is_empty();
            subtrees.extend_from_slice(&state.present_subtrees);
            if state.unpublished.is_none() && !state.errors.is_empty() {
                subtrees.push(0..count);
            }
        }
        (join_ranges(&subtrees), is_complete)
    }

    fn update_unpublished(&self, identity: Hash) -> Work {
        let (history, is_read_only) = (&self.log.history, self.store.bucket.config.read_only);
        let (count, whole) = (history.count_subtrees(), self.log.list_local_subtrees());
        let unpublished = subtract_ranges(&whole, &self.progress.subtrees);
        // Release 0.6.0 recorded subtrees in `progress` without reading them.
        let needs_confirmation = is_read_only || self.log.settings.verifies_publications;
        let written = if needs_confirmation { &[] } else { &self.progress.subtrees[..] };
        let present = join_ranges(written.iter().chain(&self.confirmed.subtrees));

        let (other_subtrees, is_count_known) = self.list_other_subtrees(count);
        let incomplete = [count * SUBTREE_LENGTH..u64::MAX; 1];
        let stored = subtract_ranges(&history.list_stored(), &incomplete);
        let other_positions = Vec::from_iter(other_subtrees.iter().map(convert_to_positions));
        let expected =
            subtract_ranges(&join_ranges(stored.iter().chain(&other_positions)), &incomplete);
        let list_covering = |positions: &[Range<u64>]| {
            join_ranges(&Vec::from_iter(positions.iter().map(find_covering_subtrees)))
        };
        let mut unconfirmed = subtract_ranges(&list_covering(&expected), &present);
        if !is_read_only {
            unconfirmed = subtract_ranges(&unconfirmed, &unpublished);
        }

        let mut state = self.store.state.lock();
        if state.identity.as_ref().is_some_and(|present| present.hash == identity) {
            let damaged = Vec::from_iter(state.iter_damaged().map(get_subtree_positions));
            let present_positions = Vec::from_iter(present.iter().map(convert_to_positions));
            let absent = subtract_ranges(&expected, &subtract_ranges(&present_positions, &damaged));
            (state.unpublished, state.examined_count) = (Some(unpublished.clone()), count);
            (state.present_subtrees, state.absent_positions) =
                (present, is_count_known.then_some(absent));
        }
        Work { unpublished, unconfirmed, local: list_covering(&stored) }
    }

    /// Returns the subtree's root if the store has it.
    fn find_subtree(&self, index: u64, is_local: bool) -> Result<Option<Hash>> {
        let Some(root) = self.log.find_root(NodeId::from_subtree(index))? else { return Ok(None) };
        let bucket = &self.store.bucket;
        let result = match is_local && self.log.settings.verifies_publications {
            true => bucket.scan_durable_subtree(index, root, |(), _| {}).map(drop),
            false => bucket.check_existence(&names::format_subtree(index, root)),
        };
        match result {
            Ok(()) => Ok(Some(root)),
            // Another node may be about to publish it.
            Err(StoreError::Missing { .. }) if is_local => Ok(None),
            // The scrubber copies it from another store, or reports it.
            Err(error) if error.is_damage() => {
                self.store.state.lock().record_suspicion(index);
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }

    /// Looks for a run of `work.unconfirmed`, from a random one so that no absent subtree hides the
    /// others. Returns whether it found one.
    fn confirm_subtrees(&mut self, identity: Hash, work: &Work) -> Result<bool> {
        let damaged =
            Vec::from_iter(self.store.state.lock().damage.keys().map(|index| *index..index + 1));
        let ranges = subtract_ranges(&work.unconfirmed, &damaged);
        let count: u64 = ranges.iter().map(|range| range.end - range.start).sum();
        let skipped_count = self.randomness.sample_u64().checked_rem(count).unwrap_or(0);
        let indices = ranges.iter().cloned().flatten();
        let indices = indices.clone().chain(indices).skip(skipped_count as usize);
        let (mut found, mut download_count) = (Vec::new(), 0);
        for index in indices.take(SEARCH_BATCH_LENGTH.min(count as usize)) {
            let is_local = work.local.iter().any(|range| range.contains(&index));
            let Some(root) = self.find_subtree(index, is_local)? else { break };
            found.push((index, root));
            download_count += usize::from(is_local && self.log.settings.verifies_publications);
            if download_count == CONCURRENT_SUBTREE_COUNT {
                break;
            }
        }
        if found.is_empty() {
            return Ok(false);
        }
        self.store.check_identity(identity)?;
        found.into_iter().for_each(|(index, root)| self.confirmed.insert_subtree(index, root));
        self.log.catalog.write_progress(self.compute_keys()[1], &self.confirmed)?;
        Ok(true)
    }

    fn publish_subtrees(&mut self, identity: Hash, indices: Vec<u64>) -> Result<()> {
        if !self.store.bucket.config.read_only {
            // A node with `read_only` has no counter, and would take a subtree in an old copy as stored.
            self.store.check_identity(identity)?;
        }
        let results =
            map_concurrently(&indices, indices.len(), |index| self.publish_subtree(*index));
        if results.iter().any(Result::is_ok) && !self.store.bucket.config.read_only {
            self.store.check_identity(identity)?;
        }
        let is_verified =
            self.log.settings.verifies_publications && !self.store.bucket.config.read_only;
        let mut outcome = Ok(());
        for (index, result) in indices.into_iter().zip(results) {
            match result {
                Ok(root) => {
                    self.progress.insert_subtree(index, root);
                    if is_verified
                        && !self.confirmed.subtrees.iter().any(|range| range.contains(&index))
                    {
                        self.confirmed.insert_subtree(index, root);
                    }
                }
                Err(error) => outcome = Err(error),
            }
        }
        // Pruning may delete these entries next, and only a download could then replace their records.
        self.log.catalog.sync_slots(0)?;
        self.log.catalog.write_progress(self.compute_keys()[0], &self.progress)?;
        if is_verified {
            self.log.catalog.write_progress(self.compute_keys()[1], &self.confirmed)?;
        }
        outcome
    }

    pub fn run_step(&mut self) -> Result<Duration> {
        let Some(Identity { hash: identity, progress_key, .. }) =
            self.store.state.lock().identity.clone()
        else {
            return Ok(IDLE_INTERVAL);
        };
        if self.identity != Some(identity) {
            self.progress_key = progress_key;
            let [progress, confirmed] =
                self.compute_keys().map(|key| Progress::load(self.log, key));
            (self.progress, self.confirmed, self.identity) =
                (progress?, confirmed?, Some(identity));
        }
        self.progress.clear_if_replaced(self.log)?;
        self.confirmed.clear_if_replaced(self.log)?;
        let work = self.update_unpublished(identity);
        let indices = work.unpublished.iter().cloned().flatten().take(CONCURRENT_SUBTREE_COUNT);
        let indices = Vec::from_iter(indices);
        if !indices.is_empty() {
            let result = self.publish_subtrees(identity, indices);
            self.update_unpublished(identity);
            return result.map(|()| Duration::ZERO);
        }
        if self.confirm_subtrees(identity, &work)? {
            return Ok(Duration::ZERO);
        }
        let jitter_ms = self.randomness.sample_index(MAX_JITTER_MS) as u64;
        Ok(IDLE_INTERVAL + Duration::from_millis(jitter_ms))
    }
}
