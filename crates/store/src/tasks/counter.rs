//! Recognizing an old copy of a store, which has the store's identity and can be behind the same mount.
//!
//! Each node increments a counter of its own at each `url`, and records the value in its data directory.
//! The values alternate between two objects. So a write that reaches an old copy leaves the object of
//! the recorded value unchanged, and that copy stays recognizable.
//!
//! A store that lacks only the last write is damaged, as after a power loss, and the node repeats that
//! write. A store that lacks the last two is an old copy.

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_crypto::hash_parts;
use handoff_types::{Epoch, Hash, Randomness, decode, encode};

use super::EpochRecord;
use super::progress::Progress;
use crate::bucket::Bucket;
use crate::catalog::NodeId;
use crate::error::Result;
use crate::stores::Store;
use crate::{StoreError, StoredLog, names};

/// No store has this value, so an identity whose record has it always counts as an old copy.
const SUPERSEDED_VALUE: u64 = u64::MAX;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Counter {
    /// The identity of the store.
    pub identity: Hash,
    /// A random name of this node's two objects.
    id: Hash,
    /// The object with `value`.
    slot: bool,
    value: u64,
}

/// A copy at another `url` has the same identity, and must not share the counter of the original.
fn compute_record_key(bucket: &Bucket, identity: Hash) -> Hash {
    hash_parts(&[&identity.0, &bucket.compute_record_key().0, b"counter"])
}

fn report_old_copy(bucket: &Bucket) -> StoreError {
    let cause = "it is an old copy, which lacks this node's last writes: mount its disk, or \
                 delete its `identity` if it is restored from a backup";
    StoreError::Unavailable { store: bucket.name.clone(), cause: cause.into() }
}

impl Counter {
    /// Returns 0 for a missing or altered object.
    fn read_slot(&self, bucket: &Bucket, slot: bool) -> Result<u64> {
        match bucket.read_object(&names::format_counter(self.id, slot), size_of::<u64>()) {
            Ok((bytes, _)) => Ok(decode(&bytes).unwrap_or(0)),
            Err(error) if error.is_damage() => Ok(0),
            Err(error) => Err(error),
        }
    }

    fn has_last_write(&self, bucket: &Bucket) -> Result<bool> {
        Ok(self.value == 0 || self.read_slot(bucket, self.slot)? >= self.value)
    }

    /// Fails if `bucket` lacks the last two values that this node has written to it.
    pub fn check_store(&self, bucket: &Bucket) -> Result<()> {
        // A higher value in the other object may be a write that has reached an old copy.
        if self.has_last_write(bucket)? || self.read_slot(bucket, !self.slot)? == self.value - 1 {
            return Ok(());
        }
        Err(report_old_copy(bucket))
    }

    fn write_slot(self, bucket: &Bucket) -> Result<Self> {
        let name = names::format_counter(self.id, self.slot);
        bucket.write_small_object(&name, encode(&self.value).into())?;
        Ok(self)
    }

    /// Repeats the last write if `bucket` lacks it, and otherwise writes the next value. A copy of this
    /// node's data directory has the same `id`, so that value exceeds both stored ones.
    fn write_next(&self, bucket: &Bucket) -> Result<Self> {
        if !self.has_last_write(bucket)? {
            self.check_store(bucket)?;
            return self.write_slot(bucket);
        }
        let stored_value = self.read_slot(bucket, false)?.max(self.read_slot(bucket, true)?);
        let value = stored_value.max(self.value).saturating_add(1);
        Self { slot: !self.slot, value, ..*self }.write_slot(bucket)
    }
}

impl StoredLog {
    /// Sets the counter of `store` to the recorded one for `identity`, and fails for an old copy.
    pub(super) fn load_counter(&self, store: &Store, identity: Hash) -> Result<()> {
        let key = compute_record_key(&store.bucket, identity);
        let counter: Option<Counter> = self.catalog.read_progress(key)?;
        store.state.lock().counter = counter;
        match counter.filter(|counter| counter.value > 1) {
            Some(counter) => counter.check_store(&store.bucket),
            None => self.check_legacy_publications(&store.bucket, identity),
        }
    }

    /// Makes `old_identity` an old copy if `store`, whose identity is `identity`, has replaced it. That
    /// is so if `store` is established, or if it has the last counter of `old_identity`, as after a move.
    pub(super) fn supersede_identity(
        &self,
        store: &Store,
        [old_identity, identity]: [Hash; 2],
        is_established: bool,
    ) -> Result<()> {
        let key = compute_record_key(&store.bucket, old_identity);
        let counter: Option<Counter> = self.catalog.read_progress(key)?;
        let is_replaced = match counter.filter(|counter| counter.value > 0) {
            Some(Counter { value: SUPERSEDED_VALUE, .. }) => false,
            Some(counter) => is_established || counter.has_last_write(&store.bucket)?,
            None => is_established,
        };
        if is_replaced {
            store.check_identity(identity)?;
            let (id, value) = (Hash::default(), SUPERSEDED_VALUE);
            self.write_record(key, &Counter { identity: old_identity, id, slot: false, value })?;
        }
        Ok(())
    }

    /// Release 0.6.0 had no counter, so its last writes are its newest two subtrees and the objects of
    /// its newest epoch. One missing object is damage, unless this node has no source for its repair.
    fn check_legacy_publications(&self, bucket: &Bucket, identity: Hash) -> Result<()> {
        let is_missing = |name: &str| match bucket.read_metadata(name) {
            Err(StoreError::Missing { .. }) => Ok(true),
            Err(error) if !error.is_damage() => Err(error),
            _ => Ok(false),
        };
        let mut progress = Progress::load(self, hash_parts(&[&identity.0, &[0]]))?;
        progress.clear_if_replaced(self)?;
        let mut missing_count = 0;
        for index in progress.subtrees.into_iter().flatten().rev().take(2) {
            if let Some(root) = self.find_root(NodeId::from_subtree(index))?
                && is_missing(&names::format_subtree(index, root))?
            {
                let is_local = self.list_local_subtrees().iter().any(|run| run.contains(&index));
                if !is_local && self.stores.stores.len() == 1 {
                    return Err(report_old_copy(bucket));
                }
                missing_count += 1;
            }
        }
        let last_epoch: Option<(Epoch, EpochRecord)> =
            self.catalog.read_progress(hash_parts(&[&identity.0, b"epochs"]))?.flatten();
        if let Some((epoch, record)) = last_epoch {
            let epoch_name = names::format_epoch(epoch, hash_parts(&[&encode(&record)]));
            for name in [epoch_name, names::format_blob(record.transcript_hash)] {
                missing_count += usize::from(is_missing(&name)?);
            }
        }
        if missing_count > 1 { Err(report_old_copy(bucket)) } else { Ok(()) }
    }

    /// Writes the next value of the counter to `store`. Only the verifier of `store` may call it.
    pub(super) fn increment_counter(&self, store: &Store, identity: Hash) -> Result<()> {
        let key = compute_record_key(&store.bucket, identity);
        let loaded = store.state.lock().counter;
        let id = Hash(Randomness::from_os().sample_bytes());
        let counter = loaded.unwrap_or(Counter { identity, id, slot: false, value: 0 });
        // Without a record of `id`, each attempt would leave another object.
        if loaded.is_none() && !self.write_record(key, &counter)? {
            return Ok(());
        }
        let next = counter.write_next(&store.bucket)?;
        store.check_identity(identity)?;
        self.write_record(key, &next)?;
        store.state.lock().counter = Some(next);
        Ok(())
    }
}
