//! Loading the segments at a start, and again after a read error.

use std::ops::Range;

use super::listing::Listing;
use super::{DAMAGE_PATH, FLOOR_PATH, Writer, ignore_damage};
use crate::StorageError;
use crate::frame::Format;
use crate::history::reader::Damage;
use crate::history::segment::{Segment, Summary, get_entries_path};

impl Writer<'_> {
    pub fn load_segments(&mut self) -> Result<(), StorageError> {
        let floor = ignore_damage(self.volume.read_value(FLOOR_PATH, Format::Floor))?;
        self.state.write().floor = floor.flatten().unwrap_or(0);
        let Listing { mut starts, indexed_starts, catalogs } = self.list_segments()?;
        let stored_damage = ignore_damage(self.volume.read_value(DAMAGE_PATH, Format::Damage))?;
        let stored_damage: Vec<u64> = stored_damage.flatten().unwrap_or_default();
        let mut damaged_positions = stored_damage.clone();
        for start in indexed_starts {
            if self.read_summary(start).is_err() {
                ignore_damage(self.restore_index(start))?;
            }
            let next_listed = starts.get(starts.partition_point(|other| *other <= start));
            let next_cataloged = catalogs.range(start..).next().map(|(first, _)| first);
            let next_start = next_listed.into_iter().chain(next_cataloged).min().copied();
            let damaged_position = self.pad_entries_file(start, next_start)?;
            damaged_positions.extend(damaged_position);
            match (starts.binary_search(&start), damaged_position) {
                (Ok(_), _) => {}
                (Err(index), Some(_)) => starts.insert(index, start),
                (Err(_), None) => self.remove_index(start)?,
            }
        }
        let mut starts = starts.into_iter().peekable();
        for (first, summaries) in catalogs {
            while let Some(start) = starts.next_if(|start| *start < first) {
                self.load_next_segment(start)?;
            }
            self.load_catalog(summaries)?;
        }
        starts.try_for_each(|start| self.load_next_segment(start))?;
        self.reopen_last_segment()?;
        let unread_starts = self.state.read().unread_starts.clone();
        unread_starts.into_iter().try_for_each(|start| self.reload_segment(start))?;
        self.remove_pruned()?;
        self.seal_earlier_segments()?;
        for position in damaged_positions {
            self.record_damaged_groups(position)?;
        }
        self.store_damage(&stored_damage);
        self.write_catalogs();
        Ok(())
    }

    /// Loads the segments of a catalog, which start above every loaded one. It opens the files only of
    /// one that overlaps the previous segment.
    fn load_catalog(&mut self, summaries: Vec<Summary>) -> Result<(), StorageError> {
        for summary in summaries {
            let (start, mut state) = (summary.positions.start, self.state.write());
            state.unchecked_starts.end = start + 1;
            let Err(summary) = state.segments.push_adjacent(summary) else { continue };
            if state.find_segment(start).is_none() {
                state.segments.insert(Segment { summary, open: None });
            } else {
                drop(state);
                self.load_next_segment(start)?;
            }
        }
        Ok(())
    }

    /// Loads the segment at `start`, which is above the start of every loaded one.
    ///
    /// The segment overlaps the previous one if positions were stored again, because one of the two files was
    /// unreadable or a crash undid its removal.
    fn load_next_segment(&mut self, start: u64) -> Result<(), StorageError> {
        let previous =
            self.state.read().find_segment(start).map(|segment| segment.summary.positions.clone());
        let summary = self.read_summary(start).or_else(|_| self.read_restored_summary(start));
        self.load_segment(start..u64::MAX, summary)?;
        let Some(previous) = previous else { return Ok(()) };
        if self.state.read().get_size() > previous.end {
            self.scan_positions(previous.start..start, false)
        } else if self.state.read().unread_starts.contains(&start) {
            self.publish_segment(start, None);
            Ok(())
        } else {
            self.remove_segment(start)
        }
    }

    /// Loads the segment at `start`, up to `end`, from the `summary` in its index or else by a scan.
    fn load_segment(
        &mut self,
        Range { start, end }: Range<u64>,
        summary: Result<Summary, StorageError>,
    ) -> Result<(), StorageError> {
        let is_unreadable = summary.as_ref().is_err_and(StorageError::is_unreadable);
        let Some(summary) = ignore_damage(summary)?.filter(|summary| summary.positions.end <= end)
        else {
            return self.scan_positions(start..end, is_unreadable);
        };
        let file_length =
            self.volume.open_file(&get_entries_path(self.volume, start))?.get_length()?;
        self.set_unread(start, file_length > summary.file_length.into());
        self.publish_segment(start, Some(Segment { summary, open: None }));
        Ok(())
    }

    /// Reloads the last file at or before `position`, if it has unread entries.
    pub fn reload_segment_before(&mut self, position: u64) -> Result<(), StorageError> {
        let state = self.state.read();
        let first =
            state.find_preceding(position).map_or(0, |segment| segment.summary.positions.start);
        let start = state.unread_starts.range(first..=position).next_back().copied();
        drop(state);
        start.map_or(Ok(()), |start| self.reload_segment(start))
    }

    /// Returns the gap that begins with the unread entries of the file at `start`.
    pub(super) fn find_unread_gap(&self, start: u64) -> Option<Range<u64>> {
        let state = self.state.read();
        let loaded_end = state.segments.get(start).map(|segment| segment.summary.positions.end);
        let (first_unread, end) = (loaded_end.unwrap_or(start), state.find_next_start(start));
        let is_gap =
            first_unread < end.min(state.get_size()) && state.find_segment(first_unread).is_none();
        (is_gap && state.unread_starts.contains(&start)).then_some(first_unread..end)
    }

    /// Reads the unread entries of the file at `start` again, if they begin in a gap.
    pub fn reload_segment(&mut self, start: u64) -> Result<(), StorageError> {
        let Some(Range { start: first_unread, end }) = self.find_unread_gap(start) else {
            return Ok(());
        };
        if self.state.read().segments.get(start).is_some() {
            self.try_scan(start..end, first_unread + 1)?;
        } else {
            self.load_segment(start..end, self.read_restored_summary(start))?;
        }
        if self.state.read().find_segment(first_unread).is_some() {
            self.seal_segment(start)?;
            self.repair_damage(Damage::Group(start..end))?;
        }
        Ok(())
    }

    /// Makes the segment at `start` a gap until [`Writer::reload_segment`], and keeps its files.
    pub(super) fn unload_segment(&mut self, start: u64) {
        tracing::warn!(start, "cannot read a history segment, so it is a gap until a retry");
        self.publish_segment(start, None);
        self.set_unread(start, true);
    }

    /// Handles a read error of the segment at `start` that recurs after [`Writer::repair_damage`].
    pub fn suspend_segment(&mut self, start: u64) {
        // An open segment has its index in memory.
        if self.state.read().segments.get(start).is_some_and(|segment| segment.open.is_none()) {
            self.unload_segment(start);
        }
    }
}
