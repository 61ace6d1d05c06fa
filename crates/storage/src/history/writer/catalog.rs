//! Beginning new shards, and keeping their catalogs.
//!
//! A *catalog* has the summaries of all segments of a shard, so that a start neither lists that
//! directory nor opens its files. It is a cache: a shard has one only while its segments are sealed
//! and leave no gap, and it is durably removed before one of them is created, reopened or removed.

use std::ops::Range;

use super::{Writer, ignore_damage};
use crate::StorageError;
use crate::frame::Format;
use crate::history::segment::Summary;
use crate::history::shards::{Shard, create_shards};

/// A segment of `n` bytes has at least `n / MAX_ENTRY_BYTES` transfers.
const MAX_ENTRY_BYTES: u64 = 512;

fn get_catalog_path(shard: &Shard) -> String {
    format!("{}/catalog", shard.get_directory())
}

impl Writer<'_> {
    /// Returns the catalog of `shard`, or removes it if it is damaged or does not fit the shard.
    pub(super) fn read_catalog(&self, shard: &Shard) -> Result<Option<Vec<Summary>>, StorageError> {
        let catalog = self.volume.read_value(&get_catalog_path(shard), Format::Catalog);
        let catalog = ignore_damage(catalog)?.flatten().filter(|summaries: &Vec<Summary>| {
            shard.starts.end < u64::MAX
                && summaries.iter().all(|summary| shard.starts.contains(&summary.positions.start))
        });
        if catalog.is_none() {
            self.remove_catalog(shard.starts.start)?;
        }
        Ok(catalog)
    }

    /// Durably removes the catalog of the shard of the segment at `start`.
    pub fn remove_catalog(&self, start: u64) -> Result<(), StorageError> {
        let shard = Shard::find(self.volume, start);
        let path = get_catalog_path(&shard);
        self.state.write().uncataloged_shards.insert(shard.starts.start);
        self.volume.find_file(&path)?.map_or(Ok(()), |_| self.volume.remove_file_durably(&path))
    }

    /// Writes the catalog of each shard that lacks one and is complete. A failure is not fatal.
    pub fn write_catalogs(&mut self) {
        let first_positions = self.state.read().uncataloged_shards.clone();
        for first in first_positions {
            let shard = Shard::find(self.volume, first);
            if shard.starts.start == first {
                let Some(summaries) = self.list_complete_segments(&shard) else { continue };
                let volume = self.volume.isolate_failures();
                // A crash must not undo a removal of a file that the catalog omits, or a rename of one that it lists.
                let result = self.sync_imports().and_then(|()| {
                    volume.sync_directory(&shard.get_directory())?;
                    volume.write_value(&get_catalog_path(&shard), Format::Catalog, &summaries)
                });
                if let Err(error) = result {
                    return tracing::warn!(%error, "cannot write the catalog of a history shard");
                }
            }
            self.state.write().uncataloged_shards.remove(&first);
        }
    }

    /// Returns `None` unless sealed segments hold every position of `shard`.
    fn list_complete_segments(&self, shard: &Shard) -> Option<Vec<Summary>> {
        let (state, Range { start, end }) = (self.state.read(), shard.starts.clone());
        let is_complete = state.floor <= start
            && end <= state.get_size()
            && state.unread_starts.range(start..end).next().is_none()
            && state.segments.iter_gaps().all(|gap| gap.end <= start || end <= gap.start)
            && state.segments.iter_open().all(|open| !shard.starts.contains(&open.get_start()));
        let segments = state.segments.iter_from(start).take_while(|other| other.get_start() < end);
        is_complete.then(|| segments.map(|segment| segment.summary.clone()).collect())
    }

    /// Prepares the shard of a new segment at `start`. The segment begins a new shard if it is the last
    /// of a full one, or if backfill of the gap before it could fill one.
    pub(super) fn prepare_shard(&mut self, start: u64) -> Result<(), StorageError> {
        self.remove_catalog(start)?;
        let (shard, length) = (Shard::find(self.volume, start), self.volume.get_shard_length());
        let state = self.state.read();
        let earlier_segments = || state.segments.iter_before(start);
        let previous_end = earlier_segments().next().map_or(0, |last| last.summary.positions.end);
        let gap_length = start.saturating_sub(previous_end.max(shard.starts.start));
        let is_due = earlier_segments()
            .nth(length - 1)
            .is_some_and(|first| first.get_start() >= shard.starts.start)
            || gap_length > length as u64 * (self.volume.get_segment_bytes() / MAX_ENTRY_BYTES);
        let is_last = state.find_next_start(start) >= shard.starts.end;
        drop(state);
        if is_due && is_last && shard.list_files(self.volume)?.iter().all(|file| file.0 < start) {
            // A crash must not undo the removal of a file that would then be in the wrong shard.
            self.volume.sync_directory(&shard.get_directory())?;
            create_shards(self.volume, &[start])?;
            self.state.write().uncataloged_shards.insert(start);
        }
        Ok(())
    }

    /// Removes the shard of the removed segment at `start`, if that was its last one.
    pub(super) fn remove_empty_shard(&mut self, start: u64) -> Result<(), StorageError> {
        let shard = Shard::find(self.volume, start);
        let state = self.state.read();
        let first = state.segments.iter_from(shard.starts.start).next();
        let is_empty = first.is_none_or(|first| first.get_start() >= shard.starts.end);
        drop(state);
        if is_empty { shard.remove_if_empty(self.volume) } else { Ok(()) }
    }
}
