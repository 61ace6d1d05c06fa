//! Immutable byte strings (validator sets and transcripts) under a key that the caller chooses.

use std::collections::BTreeSet;
use std::sync::Arc;

use handoff_types::Hash;
use parking_lot::Mutex;

use crate::StorageError;
use crate::frame::Format;
use crate::volume::Volume;

#[derive(Clone)]
pub struct Blobs {
    volume: Volume,
    keys: Arc<Mutex<KnownKeys>>,
}

#[derive(Default)]
struct KnownKeys {
    /// The blobs that were intact when this process last read or wrote them.
    intact: BTreeSet<Hash>,
    lost: BTreeSet<Hash>,
}

impl Blobs {
    pub(crate) fn new(volume: Volume) -> Self {
        Self { volume, keys: Arc::default() }
    }

    /// Stores `bytes` durably, unless `key` has an intact blob.
    pub fn put(&self, key: Hash, bytes: &[u8]) -> Result<(), StorageError> {
        if self.contains(key)? {
            return Ok(());
        }
        self.volume.write_value(&format!("blobs/{key}"), Format::Blob, &(key, bytes))?;
        self.keys.lock().intact.insert(key);
        Ok(())
    }

    /// A corrupt blob counts as absent, so that it is fetched again.
    pub fn get(&self, key: Hash) -> Result<Option<Vec<u8>>, StorageError> {
        let blob = self.read_blob(key)?;
        let mut keys = self.keys.lock();
        if blob.is_some() {
            keys.intact.insert(key);
        } else if keys.intact.remove(&key) {
            keys.lost.insert(key);
        }
        Ok(blob)
    }

    /// Returns the keys of the once intact blobs that reads have found absent since the last call.
    pub fn take_lost_keys(&self) -> BTreeSet<Hash> {
        std::mem::take(&mut self.keys.lock().lost)
    }

    fn read_blob(&self, key: Hash) -> Result<Option<Vec<u8>>, StorageError> {
        match self.volume.read_value::<(Hash, Vec<u8>)>(&format!("blobs/{key}"), Format::Blob) {
            Err(error) if error.is_damage() => {
                tracing::warn!(%error, "ignoring a corrupt blob");
                Ok(None)
            }
            result => Ok(result?.filter(|(stored, _)| *stored == key).map(|(_, bytes)| bytes)),
        }
    }

    /// Whether `key` has an intact blob.
    pub fn contains(&self, key: Hash) -> Result<bool, StorageError> {
        Ok(self.get(key)?.is_some())
    }
}
