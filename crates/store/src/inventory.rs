//! Which entries the stores hold, for the report of a stopped node.

use std::collections::{BTreeSet, HashSet};
use std::ops::Range;

use handoff_storage::SUBTREE_LENGTH;
use handoff_types::Hash;
use parking_lot::Mutex;

use crate::bucket::Bucket;
use crate::catalog::NodeId;
use crate::error::Result;
use crate::stores::join_subtrees;
use crate::threads::map_concurrently;
use crate::{StoreError, StoredLog, names};

const CONCURRENT_LISTING_COUNT: usize = 32;
const CONCURRENT_DOWNLOAD_COUNT: usize = 8;
/// A directory also has the subtrees of replaced histories.
const MAX_LISTED_NAMES: usize = 16 * names::DIRECTORY_LENGTH as usize;

/// Maximal ranges of positions, each of which is in at least one store.
#[derive(Debug, Default)]
pub struct Inventory {
    /// These have been downloaded, and hash to the node's roots.
    pub verified_ranges: Vec<Range<u64>>,
    /// A store lists these under the names of the node's roots, and no download has failed.
    pub listed_ranges: Vec<Range<u64>>,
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

    /// Looks for the whole subtrees that overlap the increasing ranges of `positions`, and end at or before
    /// `log_size`. It verifies the newest while `has_time` returns true. It writes nothing.
    pub fn take_inventory(
        &self,
        (positions, log_size): (&[Range<u64>], u64),
        has_time: impl Fn() -> bool + Sync,
    ) -> Inventory {
        let indices = positions.iter().flat_map(crate::catalog::find_covering_subtrees);
        let mut remaining =
            BTreeSet::from_iter(indices.filter(|index| *index < log_size / SUBTREE_LENGTH));
        let (mut verified, mut listed, mut errors) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
        for bucket in self.stores.stores.iter().map(|store| &store.bucket) {
            let mut subtrees = match self.list_subtrees(bucket, &Vec::from_iter(remaining.clone()))
            {
                Ok(subtrees) => subtrees,
                Err(error) => {
                    errors.push(error);
                    continue;
                }
            };
            subtrees.reverse();
            let results =
                map_concurrently(&subtrees, CONCURRENT_DOWNLOAD_COUNT, |(index, root)| {
                    has_time().then(|| bucket.scan_subtree(*index, *root, |_| {}).map(drop))
                });
            let mut first_error = None;
            for ((index, _), result) in subtrees.into_iter().zip(results) {
                match result {
                    Some(Ok(())) => _ = verified.insert(index),
                    Some(Err(error)) => {
                        first_error.get_or_insert(error);
                        continue;
                    }
                    None => _ = listed.insert(index),
                }
                remaining.remove(&index);
            }
            errors.extend(first_error);
        }
        let [verified_ranges, listed_ranges] =
            [verified, listed].map(|indices| join_subtrees(indices.into_iter()));
        Inventory { verified_ranges, listed_ranges, errors }
    }
}
