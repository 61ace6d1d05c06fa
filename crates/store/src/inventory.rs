//! Which entries the stores hold, for the report of a stopped node.
//!
//! Five years have 2,350 directories, whose listing takes minutes. So a listing with a time limit takes
//! them in an order that covers the log evenly, and finds a long missing range first.

use std::collections::HashSet;
use std::ops::Range;

use handoff_storage::SUBTREE_LENGTH;
use handoff_types::Hash;
use parking_lot::Mutex;

use crate::bucket::Bucket;
use crate::catalog::{NodeId, find_covering_subtrees};
use crate::error::Result;
use crate::ranges::{join_ranges, subtract_ranges};
use crate::threads::map_concurrently;
use crate::{StoreError, StoredLog, list_uncovered_ranges, names};

const CONCURRENT_LISTING_COUNT: usize = 32;
const CONCURRENT_DOWNLOAD_COUNT: usize = 8;
/// A directory also has the subtrees of replaced histories.
const MAX_LISTED_NAMES: usize = 16 * names::DIRECTORY_LENGTH as usize;

/// Maximal ranges of positions, each of which is in at least one store.
#[derive(Debug, Default)]
pub struct Inventory {
    /// These have been downloaded, and hash to the node's roots.
    pub verified_ranges: Vec<Range<u64>>,
    /// A store lists these under the names of the node's roots, and no download has failed. If the time
    /// ended first, they include the unlisted directories between two listed subtrees. They include
    /// nothing of a store that has failed to read an object, as one in an archival storage class does.
    pub listed_ranges: Vec<Range<u64>>,
    /// The list has one element for each store that has failed.
    pub errors: Vec<StoreError>,
}

/// The subtrees that a store lists in one directory, with their roots.
type Listing = Vec<(u64, Hash)>;

/// Divides `subtrees` at the boundaries of the directories.
fn divide_subtrees(subtrees: &Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let get_end =
        |start: u64| (start + 1).next_multiple_of(names::DIRECTORY_LENGTH).min(subtrees.end);
    let starts = std::iter::successors(Some(subtrees.start), move |start| Some(get_end(*start)));
    starts.take_while(|start| *start < subtrees.end).map(move |start| start..get_end(start))
}

/// Returns the maximal ranges of the positions in `subtrees`.
fn convert_to_positions(subtrees: &[Range<u64>]) -> Vec<Range<u64>> {
    let joined = join_ranges(subtrees).into_iter();
    joined.map(|range| range.start * SUBTREE_LENGTH..range.end * SUBTREE_LENGTH).collect()
}

/// Adds a subtree to `ranges`, whose last one is the lowest.
fn prepend_subtree(ranges: &mut Vec<Range<u64>>, index: u64) {
    match ranges.last_mut() {
        Some(lowest) if lowest.start == index + 1 => lowest.start = index,
        _ => ranges.push(index..index + 1),
    }
}

/// Yields each of `directories` without a listing whose nearest listed neighbors lack no subtree on its side.
fn iter_enclosed_directories<'a>(
    directories: &'a [Range<u64>],
    listings: &'a [Option<Listing>],
) -> impl Iterator<Item = &'a Range<u64>> {
    let listed =
        listings.iter().enumerate().filter_map(|(index, listing)| Some((index, listing.as_ref()?)));
    let neighbors = listed.clone().zip(listed.skip(1));
    let complete = neighbors.filter(|((left, left_listing), (right, right_listing))| {
        left_listing.last().is_some_and(|(index, _)| index + 1 == directories[*left].end)
            && right_listing.first().is_some_and(|(index, _)| *index == directories[*right].start)
    });
    complete.flat_map(|((left, _), (right, _))| &directories[left + 1..right])
}

impl StoredLog {
    /// `subtrees` are in one directory.
    fn list_directory(&self, bucket: &Bucket, subtrees: Range<u64>) -> Result<Listing> {
        let directory = names::format_log_directory(subtrees.start);
        let listed = HashSet::<_>::from_iter(bucket.list_names(&directory, MAX_LISTED_NAMES)?);
        let mut listing = Listing::new();
        for index in subtrees {
            let root = self.find_root(NodeId::from_subtree(index))?;
            let is_listed =
                |root: &Hash| listed.contains(&names::format_subtree_file(index, *root));
            listing.extend(root.filter(is_listed).map(|root| (index, root)));
        }
        Ok(listing)
    }

    /// Lists the first and the last of `directories`, and the others while `has_time` returns true.
    fn list_directories(
        &self,
        bucket: &Bucket,
        directories: &[Range<u64>],
        has_time: impl Fn() -> bool + Sync,
    ) -> Result<Vec<Option<Listing>>> {
        let is_outermost = |index: usize| index == 0 || index + 1 == directories.len();
        let mut order = Vec::from_iter(0..directories.len());
        order.sort_by_key(|index| (!is_outermost(*index), index.reverse_bits()));
        let failure = Mutex::new(None);
        let results = map_concurrently(&order, CONCURRENT_LISTING_COUNT, |&index| {
            let is_due = failure.lock().is_none() && (is_outermost(index) || has_time());
            let result = is_due.then(|| self.list_directory(bucket, directories[index].clone()));
            result?.map_err(|error| *failure.lock() = Some(error)).ok()
        });
        let mut listings = vec![None; directories.len()];
        order.into_iter().zip(results).for_each(|(index, listing)| listings[index] = listing);
        failure.into_inner().map_or(Ok(listings), Err)
    }

    /// Looks for the whole subtrees that overlap the increasing ranges of `positions`, and end at or before
    /// `log_size`. It lists them, and then verifies the oldest and the newest, while `has_time` returns true. It writes nothing.
    pub fn take_inventory(
        &self,
        (positions, log_size): (&[Range<u64>], u64),
        has_time: impl Fn() -> bool + Sync,
    ) -> Inventory {
        let covering = Vec::from_iter(positions.iter().map(find_covering_subtrees));
        let all = 0..log_size / SUBTREE_LENGTH;
        let mut remaining =
            list_uncovered_ranges(all.clone(), &list_uncovered_ranges(all, &covering));
        let (mut verified, mut listed, mut errors) = (Vec::new(), Vec::new(), Vec::new());
        for bucket in self.stores.stores.iter().map(|store| &store.bucket) {
            let directories = Vec::from_iter(remaining.iter().flat_map(divide_subtrees));
            let listings = match self.list_directories(bucket, &directories, &has_time) {
                Ok(listings) => listings,
                Err(error) => {
                    errors.push(error);
                    continue;
                }
            };
            let mut unverified =
                Vec::from_iter(iter_enclosed_directories(&directories, &listings).cloned());
            let mut listings = Vec::from_iter(listings.into_iter().flatten());
            // Lifecycle rules make the oldest objects unreadable first, so one of those comes first.
            let oldest = listings.iter_mut().find(|listing| !listing.is_empty());
            let oldest = Vec::from_iter(oldest.map(|listing| listing.remove(0)));
            let (mut first_error, mut is_readable) = (None, true);
            for mut subtrees in listings.into_iter().chain([oldest]).rev() {
                subtrees.reverse();
                let thread_count = if has_time() { CONCURRENT_DOWNLOAD_COUNT } else { 1 };
                let results = map_concurrently(&subtrees, thread_count, |(index, root)| {
                    has_time().then(|| bucket.scan_durable_subtree(*index, *root, |(), _| {}))
                });
                for ((index, _), result) in subtrees.into_iter().zip(results) {
                    match result {
                        Some(Ok(_)) => prepend_subtree(&mut verified, index),
                        Some(Err(error)) => {
                            is_readable &= matches!(
                                error,
                                StoreError::Missing { .. } | StoreError::Altered { .. }
                            );
                            first_error.get_or_insert(error);
                        }
                        None => prepend_subtree(&mut unverified, index),
                    }
                }
            }
            if is_readable {
                listed.append(&mut unverified);
            }
            errors.extend(first_error);
            remaining = subtract_ranges(&subtract_ranges(&remaining, &verified), &listed);
        }
        let [verified_ranges, listed_ranges] =
            [&verified, &listed].map(|ranges| convert_to_positions(ranges));
        Inventory { verified_ranges, listed_ranges, errors }
    }
}
