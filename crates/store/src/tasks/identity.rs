//! Recognizing a store, so that nothing which takes its `url` for a while counts as that store.
//!
//! An unmounted mount point, and a server without its disk, respond like a new store. The next mount
//! would hide what was pruned into them, so only the operator can establish an identity.

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_crypto::hash_parts;
use handoff_storage::StoreCatalog;
use handoff_types::Hash;

use crate::bucket::Bucket;
use crate::domain::MountLocation;
use crate::error::Result;
use crate::stores::{Identity, IdentityStatus, Store};
use crate::{StoreError, StoredLog};

/// What the data directory records about the store at one `url`.
#[derive(PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct StoreRecord {
    identity: Hash,
    first_identity: Hash,
    /// The last identity that was established at this `url`.
    established_identity: Option<Hash>,
    /// It is `None` for a bucket.
    location: Option<MountLocation>,
}

impl StoredLog {
    /// Whether release 0.6.0 has published under `identity` on this node. Later releases keep the
    /// records of other identities under [`Identity::progress_key`].
    fn has_legacy_progress(&self, identity: Hash) -> Result<bool> {
        let suffixes: [&[u8]; 3] = [b"epochs", &[0], &[1]];
        for suffix in suffixes {
            if self.catalog.has_progress(hash_parts(&[&identity.0, suffix]))? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns whether the record is written. A store that is added to empty a full disk must work
    /// before its records fit.
    pub(super) fn write_record(&self, key: Hash, record: &impl BorshSerialize) -> Result<bool> {
        match self.catalog.write_progress(key, record) {
            Ok(()) => Ok(true),
            Err(_) if self.history.is_disk_full() => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    /// Returns the identity of a directory that has moved from `old_location` to `location`, or `None`
    /// if another mount may have taken the place of the store of `previous`.
    fn read_moved_identity(
        &self,
        bucket: &Bucket,
        previous: &StoreRecord,
        [old_location, location]: [&MountLocation; 2],
    ) -> Result<Option<Hash>> {
        let hash = match bucket.read_identity() {
            Err(error) if !error.is_damage() => return Err(error),
            result => result.ok(),
        };
        if hash == Some(previous.identity) {
            // An old copy of the store below its mount point has the same identity.
            return Ok(hash.filter(|_| !location.is_covered_by(old_location)));
        }
        let is_valid = previous.established_identity != Some(previous.identity)
            && (bucket.has_confirmation()?
                || hash.map_or(Ok(false), |hash| self.has_legacy_progress(hash))?);
        is_valid.then(|| bucket.read_or_create_identity()).transpose()
    }

    /// Reads the identity of `store`, and creates that of a new or emptied one. A directory may change
    /// its identity or its mount, but not both at once.
    pub(super) fn identify_store(&self, store: &Store) -> Result<Identity> {
        let Store { bucket, state } = store;
        let report_failure = |cause| StoreError::Unavailable { store: bucket.name.clone(), cause };
        let (domain, location) = bucket.find_failure_domain()?;
        let key = bucket.compute_record_key();
        let previous: Option<StoreRecord> = self.catalog.read_progress(key)?;
        let is_local = domain.find_uncounted_reason(&self.stores.data_domain).is_some();
        state.lock().recorded_local_identity =
            previous.as_ref().filter(|_| is_local).map(|previous| previous.identity);
        let hash = match (&previous, &location) {
            (Some(previous @ StoreRecord { location: Some(old), .. }), Some(new)) if old != new => {
                self.read_moved_identity(bucket, previous, [old, new])?.ok_or_else(|| {
                    report_failure(format!(
                        "it was on {old}, and {new} is in its place: mount it, or delete {} in \
                         data_directory if the store is replaced",
                        StoreCatalog::get_progress_path(key)
                    ))
                })?
            }
            _ => bucket.read_or_create_identity()?,
        };
        let is_legacy = self.has_legacy_progress(hash)?;
        let first_identity = previous.as_ref().map_or(hash, |previous| previous.first_identity);
        let old_identity = previous.as_ref().and_then(|record| record.established_identity);
        // Release 0.6.0 also has records of each store that it found without its disk.
        let mut is_established = old_identity.map_or(is_legacy, |identity| identity == hash);
        self.load_counter(store, hash)?;
        if !is_established && bucket.has_confirmation()? {
            // The confirmation may be on a disk that was mounted after the identity was read.
            store.check_identity(hash)?;
            is_established = true;
        }
        if let Some(old_identity) = old_identity.filter(|identity| *identity != hash) {
            self.supersede_identity(store, [old_identity, hash], is_established)?;
        }
        // The addresses of a server are known only after a request.
        let (domain, later_location) = bucket.find_failure_domain()?;
        if later_location != location {
            return Err(report_failure("its mount has changed during a request".into()));
        }
        let established_identity = is_established.then_some(hash).or(old_identity);
        let record = StoreRecord { identity: hash, first_identity, established_identity, location };
        if previous.as_ref() != Some(&record) {
            self.write_record(key, &record)?;
        }
        let status = match (is_established, hash == first_identity) {
            (true, _) => IdentityStatus::Established,
            (false, true) => IdentityStatus::Initial,
            (false, false) => IdentityStatus::Replacement,
        };
        let progress_key = if is_legacy { hash } else { hash_parts(&[&hash.0, b"progress"]) };
        Ok(Identity { hash, domain, status, progress_key })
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
    /// Fails unless the store still has the identity under which the preceding requests count, and is
    /// no old copy.
    pub(super) fn check_identity(&self, expected_hash: Hash) -> Result<()> {
        let cause = match self.bucket.read_identity() {
            Ok(hash) if hash == expected_hash => {
                let counter = self.state.lock().counter.filter(|counter| counter.identity == hash);
                return counter.map_or(Ok(()), |counter| counter.check_store(&self.bucket));
            }
            Err(error) if !error.is_damage() => return Err(error),
            _ => "its `identity` has changed or is missing".into(),
        };
        Err(StoreError::Unavailable { store: self.bucket.name.clone(), cause })
    }
}
