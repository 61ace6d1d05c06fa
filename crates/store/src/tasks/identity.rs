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

/// Returns the key of the record that marks the directory with `identity` as provisional.
fn compute_marker_key(identity: Hash) -> Hash {
    hash_parts(&[&identity.0, b"provisional"])
}

impl StoredLog {
    /// Whether the node had a record of any store before this process wrote one.
    fn has_earlier_stores(&self) -> Result<bool> {
        let mut cached = self.stores.has_earlier_stores.lock();
        let has_records = match *cached {
            Some(has_records) => has_records,
            None => !self.catalog.list_progress_paths()?.is_empty(),
        };
        Ok(*cached.insert(has_records))
    }

    /// Whether a publisher of this node, in any release, has a record for `identity`.
    fn has_used_identity(&self, identity: Hash) -> Result<bool> {
        let suffixes: [&[u8]; 4] = [b"epochs", &[0], &[1], b"confirmed"];
        for suffix in suffixes {
            if self.catalog.has_progress(hash_parts(&[&identity.0, suffix]))? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns whether the record is written. A store that is added to empty a full disk must work
    /// before its records fit.
    fn write_record(&self, key: Hash, record: &impl BorshSerialize) -> Result<bool> {
        match self.catalog.write_progress(key, record) {
            Ok(()) => Ok(true),
            Err(_) if self.history.is_disk_full() => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    /// Whether the directory with the identity `hash` may take the place of `previous` on `location`.
    fn is_valid_move(
        &self,
        previous: &DirectoryRecord,
        hash: Hash,
        location: &MountLocation,
    ) -> Result<bool> {
        if hash == previous.identity {
            // An old copy of the store below its mount point has the same identity.
            return Ok(!location.is_covered_by(&previous.location));
        }
        Ok(self.catalog.has_progress(compute_marker_key(previous.identity))?
            && self.has_used_identity(hash)?)
    }

    /// Reads the identity of `store`, and creates that of a new or emptied one.
    ///
    /// An unmounted mount point looks like an emptied store, and the next mount would hide what was
    /// pruned into it. So a directory may change its identity or its mount, but not both at once.
    ///
    /// The mount is no evidence if it is a file server's, or if the node has no record of it. So an
    /// identity that a directory gets after the node has used another is provisional, until the
    /// operator deletes its marker.
    pub(super) fn identify_store(&self, Store { bucket, state }: &Store) -> Result<Identity> {
        let has_earlier_stores = self.has_earlier_stores()?;
        let (domain, location) = bucket.find_failure_domain()?;
        let (Some(directory), Some(location)) = (bucket.get_directory(), location) else {
            let hash = bucket.read_or_create_identity()?;
            return Ok(Identity { hash, domain, marker_path: None });
        };
        let key = hash_parts(&[b"directory", directory.as_os_str().as_encoded_bytes()]);
        let previous: Option<DirectoryRecord> = self.catalog.read_progress(key)?;
        let is_local = domain.find_uncounted_reason(&self.stores.data_domain).is_some();
        state.lock().recorded_local_identity =
            previous.as_ref().filter(|_| is_local).map(|previous| previous.identity);
        let hash = match previous.as_ref().filter(|previous| previous.location != location) {
            None => bucket.read_or_create_identity()?,
            Some(previous) => match bucket.read_identity() {
                Ok(hash) if self.is_valid_move(previous, hash, &location)? => hash,
                Err(error) if !error.is_damage() => return Err(error),
                _ => {
                    let cause = format!(
                        "it was on {}, and {location} is in its place: mount it, or delete {} in \
                         data_directory if the store is replaced",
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
        let marker_key = compute_marker_key(hash);
        let is_changed =
            previous.as_ref().map_or(has_earlier_stores, |previous| previous.identity != hash);
        let is_marker_due = state.lock().unmarked_identity == Some(hash)
            || (is_changed && !self.has_used_identity(hash)?);
        let is_unmarked = is_marker_due && !self.write_record(marker_key, &())?;
        state.lock().unmarked_identity = is_unmarked.then_some(hash);
        let record = DirectoryRecord { identity: hash, location };
        if previous.as_ref() != Some(&record) && !is_unmarked {
            self.write_record(key, &record)?;
        }
        let marker_path = (is_unmarked || self.catalog.has_progress(marker_key)?)
            .then(|| StoreCatalog::get_progress_path(marker_key));
        Ok(Identity { hash, domain, marker_path })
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
