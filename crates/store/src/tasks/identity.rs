//! Recognizing a store, so that nothing which takes its `url` for a while counts as that store.

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_crypto::hash_parts;
use handoff_storage::StoreCatalog;
use handoff_types::Hash;

use crate::domain::MountLocation;
use crate::error::Result;
use crate::stores::{Identity, Store};
use crate::{StoreError, StoredLog};

/// What the data directory records about the directory at one path.
#[derive(PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct DirectoryRecord {
    identity: Hash,
    location: MountLocation,
}

impl StoredLog {
    /// Reads the identity of `store`, and creates that of a new or emptied one.
    ///
    /// An unmounted mount point looks like an emptied store, and the next mount would hide what was
    /// pruned into it. So a directory may change its identity or its mount, but not both at once.
    pub(super) fn identify_store(&self, Store { bucket, .. }: &Store) -> Result<Identity> {
        let (domain, location) = bucket.find_failure_domain()?;
        let (Some(directory), Some(location)) = (bucket.get_directory(), location) else {
            return Ok(Identity { hash: bucket.read_or_create_identity()?, domain });
        };
        let key = hash_parts(&[b"directory", directory.as_os_str().as_encoded_bytes()]);
        let previous: Option<DirectoryRecord> = self.catalog.read_progress(key)?;
        let hash = match previous.as_ref().filter(|previous| previous.location != location) {
            None => bucket.read_or_create_identity()?,
            Some(previous) => match bucket.read_identity() {
                Ok(hash) if hash == previous.identity => hash,
                Err(error) if !error.is_damage() => return Err(error),
                _ => {
                    let cause = format!(
                        "it was on {}, and its `identity` is not on {location}: mount it, or \
                         delete {} in data_directory if the store is replaced",
                        previous.location,
                        StoreCatalog::get_progress_path(key)
                    );
                    return Err(StoreError::Unavailable { store: bucket.name.clone(), cause });
                }
            },
        };
        if bucket.find_failure_domain()?.1.as_ref() != Some(&location) {
            let cause = format!("it is no longer on {location}");
            return Err(StoreError::Unavailable { store: bucket.name.clone(), cause });
        }
        let record = DirectoryRecord { identity: hash, location };
        // A store that is added to empty a full disk must work before its record fits.
        if previous.as_ref() != Some(&record)
            && let Err(error) = self.catalog.write_progress(key, &record)
            && !self.history.is_disk_full()
        {
            return Err(error.into());
        }
        Ok(Identity { hash, domain })
    }

    /// Looks for the `identity` of each store that may be another prefix of the bucket of `store`.
    /// Two endpoints can name one server, so only its absence shows that the buckets differ.
    pub(super) fn compare_buckets(&self, store: &Store) {
        for other in &self.stores.stores {
            let other_hash = other.state.lock().identity.as_ref().map(|identity| identity.hash);
            if let Some(hash) = other_hash
                && store.bucket.may_share_bucket(&other.bucket)
                && !store.state.lock().absent_identities.contains(&hash)
                && store.bucket.lacks_identity(&other.bucket, hash)
            {
                let absent_identities = &mut store.state.lock().absent_identities;
                absent_identities.truncate(handoff_sync::MAX_STORE_COUNT);
                absent_identities.insert(0, hash);
            }
        }
    }
}

impl Store {
    /// Fails unless the store still has the identity under which the preceding requests count.
    pub(super) fn check_identity(&self, expected_hash: Hash) -> Result<()> {
        let cause = match self.bucket.read_identity() {
            Ok(hash) if hash == expected_hash => return Ok(()),
            Err(error) if !error.is_damage() => return Err(error),
            _ => "its `identity` has changed or is missing".into(),
        };
        Err(StoreError::Unavailable { store: self.bucket.name.clone(), cause })
    }
}
