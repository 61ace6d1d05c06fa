//! Which entries the stores hold, for the report of a stopped node.

use std::collections::{BTreeSet, HashSet};
use std::ops::Range;

use handoff_crypto::hash_parts;
use handoff_storage::SUBTREE_LENGTH;
use handoff_types::{Hash, encode};
use parking_lot::Mutex;

use crate::bucket::{Bucket, FailureDomain};
use crate::catalog::NodeId;
use crate::error::Result;
use crate::stores::join_subtrees;
use crate::threads::map_concurrently;
use crate::{StoreError, StoredLog, names};

const CONCURRENT_LISTING_COUNT: usize = 32;
const CONCURRENT_DOWNLOAD_COUNT: usize = 8;
/// A directory also has the subtrees of replaced histories.
const MAX_LISTED_NAMES: usize = 16 * names::DIRECTORY_LENGTH as usize;

/// The hashes of a store's `identity` object and of its failure domain. Disks and stores that share an
/// identifier are one copy.
pub type CopyIds = [Hash; 2];

/// Maximal ranges of positions that the stores hold.
#[derive(Debug, Default)]
pub struct Inventory {
    /// These have been downloaded, and hash to the node's roots.
    pub verified_ranges: Vec<Range<u64>>,
    /// For each store, its identifiers and the other ranges that it lists under the names of the node's
    /// roots. No download of them has failed.
    pub listed_ranges: Vec<(CopyIds, Vec<Range<u64>>)>,
    /// It has one element for each store that has failed.
    pub errors: Vec<StoreError>,
}

impl StoredLog {
    /// Returns those of the increasing subtree `indices` that `bucket` lists, with their roots.
    fn list_subtrees(&self, bucket: &Bucket, indices: &[u64]) -> Result<Vec<(u64, Hash)>> {
        let get_directory = |index: &u64| index / names::DIRECTORY_LENGTH;
        let directories =
            indices.chunk_by(|first, second| get_directory(first) == get_directory(second));
        let (directories, failure) = (Vec::from_iter(directories), Mutex::new(None));
        let list_directory = |indices: &[u64]| -> Result<Vec<(u64, Hash)>> {
            let directory = names::format_log_directory(indices[0]);
            let listed = HashSet::<_>::from_iter(bucket.list_names(&directory, MAX_LISTED_NAMES)?);
            let mut subtrees = Vec::new();
            for &index in indices {
                let root = self.find_root(NodeId::from_subtree(index))?;
                let is_listed =
                    |root: &Hash| listed.contains(&names::format_subtree_file(index, *root));
                subtrees.extend(root.filter(is_listed).map(|root| (index, root)));
            }
            Ok(subtrees)
        };
        let subtrees = map_concurrently(&directories, CONCURRENT_LISTING_COUNT, |indices| {
            let has_failed = failure.lock().is_some();
            let result = (!has_failed).then(|| list_directory(indices));
            result?.map_err(|error| *failure.lock() = Some(error)).ok()
        });
        failure.into_inner().map_or(Ok(subtrees.into_iter().flatten().flatten().collect()), Err)
    }

    /// Returns `disk_id` for a store in this node's memory or on the file system of its data directory.
    fn find_domain_id(&self, bucket: &Bucket, disk_id: Hash) -> Result<Hash> {
        Ok(match bucket.find_failure_domain()? {
            FailureDomain::Bucket { endpoint, name } => hash_parts(&[&encode(&(endpoint, name))]),
            domain @ FailureDomain::Device(device) if domain != self.stores.data_domain => {
                hash_parts(&[&encode(&(disk_id, device))])
            }
            FailureDomain::Device(_) | FailureDomain::Memory => disk_id,
        })
    }

    /// Looks for the whole subtrees that overlap the increasing ranges of `positions`, and end at or before
    /// `log_size`. It verifies the newest while `has_time` returns true. It writes nothing.
    /// `disk_id` identifies the node's data directory.
    pub fn take_inventory(
        &self,
        (positions, log_size): (&[Range<u64>], u64),
        disk_id: Hash,
        has_time: impl Fn() -> bool + Sync,
    ) -> Inventory {
        let indices = positions.iter().flat_map(crate::catalog::find_covering_subtrees);
        let mut remaining =
            BTreeSet::from_iter(indices.filter(|index| *index < log_size / SUBTREE_LENGTH));
        let (mut verified, mut inventory) = (BTreeSet::new(), Inventory::default());
        for bucket in self.stores.stores.iter().map(|store| &store.bucket) {
            let mut subtrees = match self.list_subtrees(bucket, &Vec::from_iter(remaining.clone()))
            {
                Ok(subtrees) => subtrees,
                Err(error) => {
                    inventory.errors.push(error);
                    continue;
                }
            };
            subtrees.reverse();
            let results =
                map_concurrently(&subtrees, CONCURRENT_DOWNLOAD_COUNT, |(index, root)| {
                    has_time().then(|| bucket.scan_subtree(*index, *root, |_| {}).map(drop))
                });
            let (mut listed, mut first_error) = (Vec::new(), None);
            for ((index, _), result) in subtrees.into_iter().zip(results) {
                match result {
                    Some(Ok(())) => verified.extend(remaining.take(&index)),
                    Some(Err(error)) => _ = first_error.get_or_insert(error),
                    None => listed.push(index),
                }
            }
            // Another node may list a store that is on this disk.
            let ids = self.find_domain_id(bucket, disk_id).and_then(|domain_id| {
                let is_relevant = !listed.is_empty() || domain_id == disk_id;
                is_relevant.then(|| Ok([bucket.read_existing_identity()?, domain_id])).transpose()
            });
            match ids {
                Ok(ids) => (inventory.listed_ranges)
                    .extend(ids.map(|ids| (ids, join_subtrees(listed.into_iter().rev())))),
                Err(StoreError::Missing { .. }) if listed.is_empty() => {}
                Err(error) => _ = first_error.get_or_insert(error),
            }
            inventory.errors.extend(first_error);
        }
        Inventory { verified_ranges: join_subtrees(verified.into_iter()), ..inventory }
    }
}
