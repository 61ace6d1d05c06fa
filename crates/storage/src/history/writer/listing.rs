//! Finding the segments' files at a start, and dividing a large directory into shards.
//!
//! Releases up to 0.5.0 kept all files in shard 0. A division first creates the new shards and then
//! moves each file to its own. The next start completes whatever a crash leaves of that.

use std::collections::{BTreeMap, BTreeSet};

use super::Writer;
use crate::StorageError;
use crate::history::segment::{ENTRIES_EXTENSION, Summary};
use crate::history::shards::{SegmentFile, Shard, create_shards, iter_shards, load_shards};

#[derive(Default)]
pub struct Listing {
    /// The sorted starts of the entries files in the shards without a catalog.
    pub starts: Vec<u64>,
    /// The starts of the indexes and backups in those shards.
    pub indexed_starts: BTreeSet<u64>,
    /// The nonempty catalogs, by the start of their first segment.
    pub catalogs: BTreeMap<u64, Vec<Summary>>,
}

impl Writer<'_> {
    pub(super) fn list_segments(&self) -> Result<Listing, StorageError> {
        load_shards(self.volume)?;
        let mut listing = Listing::default();
        for shard in iter_shards(self.volume, 0) {
            if let Some(summaries) = self.read_catalog(&shard)? {
                let first = summaries.first().map(|summary| summary.positions.start);
                listing.catalogs.extend(first.map(|first| (first, summaries)));
                continue;
            }
            for (start, extension) in self.list_own_files(&shard)? {
                match extension {
                    ENTRIES_EXTENSION => listing.starts.push(start),
                    _ => _ = listing.indexed_starts.insert(start),
                }
            }
        }
        Ok(listing)
    }

    /// Divides `shard` if it is too large, and moves the files of later shards out of it. Returns the
    /// files that belong to it afterwards.
    fn list_own_files(&self, shard: &Shard) -> Result<Vec<SegmentFile>, StorageError> {
        if shard.starts.start > 0 {
            self.volume.remove_temporary_files(&shard.get_directory())?;
        }
        let mut files = shard.list_files(self.volume)?;
        files.retain(|(start, _)| *start >= shard.starts.start);
        let mut starts: Vec<_> = files.iter().map(|(start, _)| *start).collect();
        starts.retain(|start| *start < shard.starts.end);
        starts.dedup();
        let length = self.volume.get_shard_length();
        if starts.len() > 2 * length && self.volume.has_space(0, u64::MAX) {
            tracing::info!(
                segment_count = starts.len(),
                "dividing a history directory into shards"
            );
            let first_positions: Vec<_> = starts.into_iter().step_by(length).skip(1).collect();
            create_shards(self.volume, &first_positions)?;
        }
        let end = Shard::find(self.volume, shard.starts.start).starts.end;
        let foreign_files = files.split_off(files.partition_point(|(start, _)| *start < end));
        let mut remaining = &foreign_files[..];
        while let Some((start, _)) = remaining.first() {
            let target = Shard::find(self.volume, *start);
            let count = remaining.partition_point(|(start, _)| *start < target.starts.end).max(1);
            self.remove_catalog(*start)?;
            shard.move_files(self.volume, &remaining[..count], &target)?;
            remaining = &remaining[count..];
        }
        Ok(files)
    }
}
