//! Recognizing an old copy of a store, which has the store's identity and can be behind the same mount.
//!
//! Each node increments a counter of its own in the store, and records the value in its data directory.
//! The values alternate between two objects. So a write that reaches an old copy leaves the object of
//! the recorded value unchanged, and that copy stays recognizable.

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_crypto::hash_parts;
use handoff_types::{Hash, Randomness, decode, encode};

use super::progress::Progress;
use crate::bucket::Bucket;
use crate::error::Result;
use crate::stores::Store;
use crate::{StoreError, StoredLog, names};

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

fn compute_record_key(identity: Hash) -> Hash {
    hash_parts(&[&identity.0, b"counter"])
}

fn report_old_copy(bucket: &Bucket) -> StoreError {
    let cause = "it is an old copy, which lacks this node's last write: mount its disk, or delete \
                 its `identity` if it is restored from a backup";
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

    /// Fails if `bucket` lacks a value that this node has written to it.
    pub fn check_store(&self, bucket: &Bucket) -> Result<()> {
        if self.value == 0 || self.read_slot(bucket, self.slot)? >= self.value {
            return Ok(());
        }
        Err(report_old_copy(bucket))
    }

    /// Writes the next value to `bucket`. A copy of this node's data directory has the same `id`, so
    /// that value exceeds both stored ones.
    fn write_next(&self, bucket: &Bucket) -> Result<Self> {
        let stored_value = self.read_slot(bucket, false)?.max(self.read_slot(bucket, true)?);
        let value = stored_value.max(self.value).saturating_add(1);
        bucket.write_small_object(
            &names::format_counter(self.id, !self.slot),
            encode(&value).into(),
        )?;
        Ok(Self { slot: !self.slot, value, ..*self })
    }
}

impl StoredLog {
    /// Sets the counter of `store` to the recorded one for `identity`, and fails for an old copy.
    pub(super) fn load_counter(&self, store: &Store, identity: Hash) -> Result<()> {
        let counter: Option<Counter> = self.catalog.read_progress(compute_record_key(identity))?;
        store.state.lock().counter = counter;
        match counter.filter(|counter| counter.value > 0) {
            Some(counter) => counter.check_store(&store.bucket),
            None => self.check_legacy_publication(&store.bucket, identity),
        }
    }

    /// Release 0.6.0 had no counter, so its last write is the newest subtree that it has published.
    fn check_legacy_publication(&self, bucket: &Bucket, identity: Hash) -> Result<()> {
        let key = hash_parts(&[&identity.0, &[0]]);
        let Progress { subtrees, last_root, .. } =
            self.catalog.read_progress(key)?.unwrap_or_default();
        let Some(last) = subtrees.last().filter(|_| last_root != Hash::default()) else {
            return Ok(());
        };
        match bucket.read_metadata(&names::format_subtree(last.end - 1, last_root)) {
            Err(StoreError::Missing { .. }) => Err(report_old_copy(bucket)),
            result => result.map(drop),
        }
    }

    /// Makes every earlier copy of `store` recognizable. Only the verifier of `store` may call it.
    pub(super) fn increment_counter(&self, store: &Store, identity: Hash) -> Result<()> {
        let (key, loaded) = (compute_record_key(identity), store.state.lock().counter);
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
