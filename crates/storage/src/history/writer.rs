//! Changes to the history's segments.
//!
//! One [`Writer`] exists at a time. It holds the state's write lock only to publish what it has
//! already written.

use std::collections::BTreeSet;
use std::ops::Range;

use handoff_types::merkle::Frontier;
use parking_lot::{MutexGuard, RwLock};

use super::index::{
    BACKUP_EXTENSION, INDEX_EXTENSION, IndexFile, encode_index, get_backup_path, get_index_path,
    read_verified_index,
};
use super::prefix::{PREFIX_PATHS, PrefixIndex};
use super::reader::{Damage, DamagedGroup, Reader, State};
use super::segment::{
    DIRECTORY, ENTRIES_EXTENSION, Record, ScanEnd, Segment, Summary, get_entries_path, get_id_key,
};
use crate::frame::Format;
use crate::volume::{File, Volume};
use crate::{ReadError, StorageError};

/// Lists the starts of the segments with damaged groups, which a start verifies again.
const DAMAGE_PATH: &str = "history/damage";
const FLOOR_PATH: &str = "history/floor";
/// The last segment, one that backfill extends, and one that replayed blocks extend.
const MAX_OPEN_SEGMENTS: usize = 3;

pub struct Writer<'a> {
    pub volume: &'a Volume,
    pub state: &'a RwLock<State>,
    /// Reused for encoding.
    pub buffer: MutexGuard<'a, Vec<u8>>,
}

/// Adjacent groups share a write, since a partial write of an unreadable page fails.
struct GroupWrite {
    file: File,
    offset: u64,
    bytes: Vec<u8>,
    /// The first position and the byte range in `file` of each group.
    groups: Vec<(u64, Range<u64>)>,
}

/// Maps the absence or the corruption of a file that can be recomputed to `None`.
fn ignore_damage<T>(result: Result<T, StorageError>) -> Result<Option<T>, StorageError> {
    match result {
        Err(error) if error.is_damage() => {
            tracing::warn!(%error, "a history file is corrupt");
            Ok(None)
        }
        Err(error) if error.is_not_found() => Ok(None),
        result => result.map(Some),
    }
}

/// Calls `read` for the second of `paths` if the first is missing or damaged. If both are, a read
/// error takes precedence, because that file may be intact.
fn read_either_copy<'a, T>(
    [path, backup_path]: [&'a str; 2],
    read: impl Fn(&'a str) -> Result<T, StorageError>,
) -> Result<T, StorageError> {
    match read(path) {
        Err(error) if error.is_damage() || error.is_not_found() => {
            read(backup_path).map_err(|backup_error| {
                match error.is_unreadable() || backup_error.is_not_found() {
                    true => error,
                    false => backup_error,
                }
            })
        }
        result => result,
    }
}

impl Writer<'_> {
    pub fn load_segments(&mut self) -> Result<(), StorageError> {
        let floor = ignore_damage(self.volume.read_value(FLOOR_PATH, Format::Floor))?;
        self.state.write().floor = floor.flatten().unwrap_or(0);
        let mut starts = self.volume.list_numbers(DIRECTORY, ENTRIES_EXTENSION)?;
        let stored_damage = ignore_damage(self.volume.read_value(DAMAGE_PATH, Format::Damage))?;
        let stored_damage: Vec<u64> = stored_damage.flatten().unwrap_or_default();
        let mut damaged_positions = stored_damage.clone();
        let mut indexed_starts = BTreeSet::new();
        for extension in [INDEX_EXTENSION, BACKUP_EXTENSION] {
            indexed_starts.extend(self.volume.list_numbers(DIRECTORY, extension)?);
        }
        for start in indexed_starts {
            if self.read_summary(start).is_err() {
                ignore_damage(self.restore_index(start))?;
            }
            let next_index = starts.partition_point(|other| *other <= start);
            let damaged_position = self.pad_entries_file(start, starts.get(next_index).copied())?;
            damaged_positions.extend(damaged_position);
            match (starts.binary_search(&start), damaged_position) {
                (Ok(_), _) => {}
                (Err(index), Some(_)) => starts.insert(index, start),
                (Err(_), None) => self.remove_index(start)?,
            }
        }
        for start in starts {
            self.load_next_segment(start)?;
        }
        self.reopen_last_segment()?;
        let unread_starts = self.state.read().unread_starts.clone();
        unread_starts.into_iter().try_for_each(|start| self.reload_segment(start))?;
        self.remove_pruned()?;
        self.seal_segments(|_, next_start| next_start < u64::MAX)?;
        for position in damaged_positions {
            self.record_damaged_groups(position)?;
        }
        self.store_damage(&stored_damage);
        Ok(())
    }

    /// Loads the segment at `start`, which is above the start of every loaded one.
    ///
    /// It overlaps the previous one if positions were stored again, because one of the two files was
    /// unreadable or a crash undid its removal.
    fn load_next_segment(&mut self, start: u64) -> Result<(), StorageError> {
        let previous = self.state.read().find_segment(start).map(|it| it.summary.positions.clone());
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
        let Some(summary) = ignore_damage(summary)?.filter(|it| it.positions.end <= end) else {
            return self.scan_positions(start..end, is_unreadable);
        };
        let file_length = self.volume.open_file(&get_entries_path(start))?.get_length()?;
        self.set_unread(start, file_length > summary.file_length.into());
        self.publish_segment(start, Some(Segment { summary, open: None }));
        Ok(())
    }

    fn set_unread(&mut self, start: u64, is_unread: bool) {
        let starts = &mut self.state.write().unread_starts;
        if is_unread {
            starts.insert(start)
        } else {
            starts.remove(&start)
        };
    }

    /// Reloads the last file at or before `position`, if it has unread entries.
    pub fn reload_segment_before(&mut self, position: u64) -> Result<(), StorageError> {
        let state = self.state.read();
        let first = state.find_preceding(position).map_or(0, |it| it.summary.positions.start);
        let start = state.unread_starts.range(first..=position).next_back().copied();
        drop(state);
        start.map_or(Ok(()), |start| self.reload_segment(start))
    }

    /// Reads the unread entries of the file at `start` again, if they begin in a gap.
    pub fn reload_segment(&mut self, start: u64) -> Result<(), StorageError> {
        let state = self.state.read();
        let loaded_end = state.segments.get(&start).map(|segment| segment.summary.positions.end);
        let (first_unread, end) = (loaded_end.unwrap_or(start), state.find_next_start(start));
        let is_gap =
            first_unread < end.min(state.get_size()) && state.find_segment(first_unread).is_none();
        if !is_gap || !state.unread_starts.contains(&start) {
            return Ok(());
        }
        drop(state);
        if loaded_end.is_some() {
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

    /// Serves the damaged group at `position` again if it is intact, as after a transient read error.
    pub fn recheck_group(&mut self, position: u64) -> Result<(), StorageError> {
        let state = self.state.read();
        let Some(segment) = state.find_segment(position) else { return Ok(()) };
        let result = ignore_damage(segment.read_group(self.volume, position))?;
        drop(state);
        match result {
            Some(Ok(_)) => self.clear_damage(&[position]),
            Some(Err(error)) => {
                let groups = &mut self.state.write().damaged_groups;
                groups.entry(position).and_modify(|group| group.error = error);
            }
            None => {}
        }
        Ok(())
    }

    fn clear_damage(&mut self, positions: &[u64]) {
        let previous_starts = self.list_damaged_segments();
        positions
            .iter()
            .for_each(|position| _ = self.state.write().damaged_groups.remove(position));
        self.store_damage(&previous_starts);
    }

    fn list_damaged_segments(&self) -> Vec<u64> {
        let state = self.state.read();
        let segments = state.damaged_groups.keys().filter_map(|start| state.find_segment(*start));
        let mut starts: Vec<_> = segments.map(|segment| segment.summary.positions.start).collect();
        starts.dedup();
        starts
    }

    /// Stores the starts of the damaged segments, if they differ from `previous_starts`.
    fn store_damage(&self, previous_starts: &[u64]) {
        let (starts, volume) = (self.list_damaged_segments(), self.volume.isolate_failures());
        if starts != previous_starts
            && let Err(error) = volume.write_value(DAMAGE_PATH, Format::Damage, &starts)
        {
            tracing::warn!(%error, "cannot store the list of damaged history segments");
        }
    }

    /// Restores the length of a missing or truncated entries file with zeros, if its index is intact
    /// and a segment follows at `next_start`. The index then stays, because the proofs of earlier
    /// entries require its Merkle nodes. Returns the first position of a padded file's last group.
    fn pad_entries_file(
        &self,
        start: u64,
        next_start: Option<u64>,
    ) -> Result<Option<u64>, StorageError> {
        let Some(index) = ignore_damage(IndexFile::open(self.volume, start))? else {
            return Ok(None);
        };
        let segment = Segment { summary: index.into_summary(), open: None };
        let summary = &segment.summary;
        if next_start < Some(summary.positions.end)
            || ignore_damage(summary.check_length(self.volume))?.is_some()
        {
            return Ok(None);
        }
        let Some(frontier) = ignore_damage(segment.read_first_frontier(self.volume))? else {
            return Ok(None);
        };
        let (path, header) = (get_entries_path(start), Format::Entries.encode_header(&frontier));
        let file = match self.volume.find_file(&path)? {
            Some(file) if file.get_length()? >= header.len() as u64 => file,
            _ => self.volume.create_file(&path, [header])?,
        };
        file.write_bytes(u64::from(summary.file_length) - 1, &[0])?;
        file.sync()?;
        Ok(Some(summary.get_group_positions(summary.positions.end - 1).start))
    }

    fn read_summary(&self, start: u64) -> Result<Summary, StorageError> {
        let summary = IndexFile::open(self.volume, start)?.into_summary();
        summary.check_length(self.volume).map(|()| summary)
    }

    /// Calls [`Writer::read_summary`] after [`Writer::restore_index`], unless that has a read error.
    fn read_restored_summary(&self, start: u64) -> Result<Summary, StorageError> {
        match self.restore_index(start) {
            Err(error) if error.is_unreadable() => Err(error),
            result => ignore_damage(result).and_then(|_| self.read_summary(start)),
        }
    }

    /// Replaces a missing or damaged index with its backup. Returns the content of the index, and
    /// fails if neither file is intact.
    fn restore_index(&self, start: u64) -> Result<Vec<u8>, StorageError> {
        let (index_path, backup_path) = (get_index_path(start), get_backup_path(start));
        let (path, index) = read_either_copy([&index_path, &backup_path], |path| {
            Ok((path, read_verified_index(self.volume, path, start)?))
        })?;
        if path == backup_path {
            tracing::warn!(start, "restoring the index of a history segment from its backup");
            // A rename requires no free space.
            self.volume.rename_file(&backup_path, &index_path)?;
            self.write_index_copy(&backup_path, &index);
        }
        Ok(index)
    }

    /// Writes both copies of the index of the segment at `start` again, if that is sealed. If neither
    /// is intact, only a complete scan replaces them.
    pub fn repair_index(&mut self, start: u64) -> Result<(), StorageError> {
        let state = self.state.read();
        let sealed = state.segments.get(&start).filter(|segment| segment.open.is_none());
        let Some(end) = sealed.map(|segment| segment.summary.positions.end) else { return Ok(()) };
        let next_start = state.find_next_start(start);
        drop(state);
        if let Some(index) = ignore_damage(self.restore_index(start))? {
            self.write_index_copy(&get_backup_path(start), &index);
        } else if self.try_scan(start..next_start, end)? {
            self.seal_segments(|_, other_start| other_start == next_start)?;
        }
        Ok(())
    }

    /// Omits the file unless it leaves all of the reserved space, since the backups of an upgraded
    /// history could otherwise fill the disk.
    fn write_index_copy(&self, path: &str, bytes: &[u8]) {
        if !self.volume.has_space(bytes.len() as u64, u64::MAX) {
            tracing::warn!(path, "deferring a copy of a history index until 1 GiB is free");
        } else if let Err(error) = self.volume.isolate_failures().create_file(path, [bytes]) {
            tracing::warn!(%error, "cannot write a copy of a history index");
        }
    }

    /// The last segment must be open: only its entries give the frontier for the next append.
    fn reopen_last_segment(&mut self) -> Result<(), StorageError> {
        while let Some(start) = self.find_sealed_last_segment() {
            let has_unread_successor = self.state.read().unread_starts.last() > Some(&start);
            self.scan_segment(start, has_unread_successor)?;
        }
        Ok(())
    }

    fn find_sealed_last_segment(&self) -> Option<u64> {
        let state = self.state.read();
        let (start, last) = state.segments.last_key_value()?;
        last.open.is_none().then_some(*start)
    }

    /// An open segment may grow, so it must not have an index on disk.
    fn remove_index(&self, start: u64) -> Result<(), StorageError> {
        self.volume.remove_file(&get_backup_path(start))?;
        self.volume.remove_file_durably(&get_index_path(start))
    }

    /// Reopens a segment with the entries that are intact.
    fn scan_segment(&mut self, start: u64, is_after_read_error: bool) -> Result<(), StorageError> {
        let end = self.state.read().find_next_start(start);
        self.scan_positions(start..end, is_after_read_error)
    }

    /// Reopens the segment at `start` with its intact entries below `end`.
    ///
    /// If a read error is the reason for the scan, the index may still be intact, so only a complete
    /// scan replaces it. Otherwise the segment becomes a gap until [`Writer::reload_segment`].
    fn scan_positions(
        &mut self,
        Range { start, end }: Range<u64>,
        is_after_read_error: bool,
    ) -> Result<(), StorageError> {
        if !self.try_scan(start..end, if is_after_read_error { end } else { start })? {
            self.unload_segment(start);
        }
        Ok(())
    }

    /// Makes the segment at `start` a gap until [`Writer::reload_segment`], and keeps its files.
    fn unload_segment(&mut self, start: u64) {
        tracing::warn!(start, "cannot read a history segment, so it is a gap until a retry");
        self.publish_segment(start, None);
        self.set_unread(start, true);
    }

    /// Handles a read error of the segment at `start` that recurs after [`Writer::repair_damage`].
    pub fn suspend_segment(&mut self, start: u64) {
        // An open segment has its index in memory.
        if self.state.read().segments.get(&start).is_some_and(|segment| segment.open.is_none()) {
            self.unload_segment(start);
        }
    }

    /// Scans the segment at `start` up to `end`, and truncates what follows unless that is unreadable.
    /// Returns false and changes nothing if no entry is readable or damage precedes position `min_end`.
    fn try_scan(
        &mut self,
        Range { start, end }: Range<u64>,
        mut min_end: u64,
    ) -> Result<bool, StorageError> {
        let prefix = read_either_copy(PREFIX_PATHS, |path| {
            Ok(self.volume.open_file(path)?.read_header(Format::Prefix)?.0)
        });
        let sealed = self
            .restore_index(start)
            .and_then(|_| IndexFile::open(self.volume, start)?.read_content());
        if prefix
            .as_ref()
            .err()
            .into_iter()
            .chain(sealed.as_ref().err())
            .any(StorageError::is_unreadable)
        {
            min_end = end;
        }
        let (prefix, sealed) = (ignore_damage(prefix)?, ignore_damage(sealed)?);
        let is_last_reopened = sealed.is_some() && self.is_last_readable_file(start)?;
        let result = match Segment::scan(self.volume, start, end, prefix, sealed) {
            Err(error) if error.is_unreadable() || (error.is_damage() && min_end > start) => {
                return Ok(false);
            }
            result => ignore_damage(result)?,
        };
        let Some((segment, scan_end)) = result else {
            return self.remove_segment(start).map(|()| true);
        };
        if scan_end != ScanEnd::Complete && segment.summary.positions.end < min_end {
            return Ok(false);
        }
        let file = &segment.open.as_ref().expect("a scanned segment is open").file;
        if is_last_reopened {
            // The next scan must skip the same entries without the index.
            file.sync()?;
            self.write_prefix(PrefixIndex::from_segment(&segment));
        }
        self.remove_index(start)?;
        let (path, offset) = (file.get_path(), u64::from(segment.summary.file_length));
        if scan_end == ScanEnd::ReadError {
            tracing::warn!(path, offset, "cannot read the rest of a history segment");
        } else if offset < file.get_length()? {
            tracing::warn!(path, offset, "truncating the history");
            file.truncate(offset)?;
            file.sync()?;
        }
        self.set_unread(start, scan_end == ScanEnd::ReadError);
        self.publish_segment(start, Some(segment));
        self.limit_open_segments(start).map(|()| true)
    }

    /// It lists the files, because a start may not have loaded the later segments yet.
    fn is_last_readable_file(&self, start: u64) -> Result<bool, StorageError> {
        let starts = self.volume.list_numbers(DIRECTORY, ENTRIES_EXTENSION)?;
        let unread_starts = &self.state.read().unread_starts;
        Ok(starts.iter().all(|other| *other <= start || unread_starts.contains(other)))
    }

    fn publish_segment(&mut self, start: u64, segment: Option<Segment>) {
        let mut state = self.state.write();
        let previous = match segment {
            Some(segment) => state.segments.insert(start, segment),
            None => state.segments.remove(&start),
        };
        if let Some(Segment { summary, .. }) = previous {
            state.damaged_groups.retain(|position, _| !summary.positions.contains(position));
        }
    }

    fn remove_segment(&mut self, start: u64) -> Result<(), StorageError> {
        self.publish_segment(start, None);
        self.set_unread(start, false);
        self.volume.remove_file(&get_backup_path(start))?;
        self.volume.remove_file(&get_index_path(start))?;
        self.volume.remove_file(&get_entries_path(start))
    }

    fn create_segment(&mut self, frontier: Frontier) -> Result<(), StorageError> {
        let start = frontier.get_size();
        if self.state.write().unread_starts.remove(&start) {
            self.remove_index(start)?;
        }
        let segment = Segment::create(self.volume, frontier)?;
        self.publish_segment(start, Some(segment));
        self.seal_complete_segments()?;
        self.limit_open_segments(start)
    }

    /// Seals the lowest open segments other than the one at `kept_start`.
    fn limit_open_segments(&mut self, kept_start: u64) -> Result<(), StorageError> {
        let state = self.state.read();
        let open = state.segments.iter().rev().filter(|(_, segment)| segment.open.is_some());
        let others = open.map(|(start, _)| *start).filter(|start| *start != kept_start);
        let excess: Vec<_> = others.skip(MAX_OPEN_SEGMENTS - 1).collect();
        drop(state);
        excess.into_iter().try_for_each(|start| self.seal_segment(start))
    }

    /// Seals each nonempty open segment for whose end and next start `is_due` returns true.
    fn seal_segments(&mut self, is_due: impl Fn(u64, u64) -> bool) -> Result<(), StorageError> {
        let state = self.state.read();
        let open = state.segments.values().filter(|segment| segment.open.is_some());
        let due = open.map(|segment| &segment.summary.positions).filter(|positions| {
            !positions.is_empty() && is_due(positions.end, state.find_next_start(positions.start))
        });
        let starts: Vec<_> = due.map(|positions| positions.start).collect();
        drop(state);
        starts.into_iter().try_for_each(|start| self.seal_segment(start))
    }

    /// Seals the open segments that cannot grow, whose index was lost or could not be written.
    fn seal_complete_segments(&mut self) -> Result<(), StorageError> {
        self.seal_segments(|end, next_start| end == next_start)
    }

    fn seal_segment(&mut self, start: u64) -> Result<(), StorageError> {
        let state = self.state.read();
        let Segment { summary, open: Some(open) } = &state.segments[&start] else { return Ok(()) };
        let (file, is_empty) = (open.file.clone(), summary.positions.is_empty());
        let index = encode_index(summary, open);
        drop(state);
        if is_empty {
            return self.remove_segment(start);
        }
        file.sync()?;
        if let Err(error) =
            self.volume.isolate_failures().create_file(&get_index_path(start), [&index])
        {
            // The segment stays open, and the creation of a later segment seals it again.
            tracing::warn!(%error, "cannot write a history index, so it stays in memory");
            return self.remove_index(start);
        }
        self.state.write().segments.entry(start).and_modify(|segment| segment.open = None);
        self.write_index_copy(&get_backup_path(start), &index);
        Ok(())
    }

    pub fn repair_damage(&mut self, damage: Damage) -> Result<(), StorageError> {
        let previous_starts = self.list_damaged_segments();
        self.handle_damage(damage)?;
        self.store_damage(&previous_starts);
        Ok(())
    }

    fn handle_damage(&mut self, damage: Damage) -> Result<(), StorageError> {
        match damage {
            Damage::Group(positions) => self.record_damaged_groups(positions.start),
            Damage::Segment { start, is_unreadable }
                if self.state.read().segments.contains_key(&start) =>
            {
                let restored = self.restore_index(start);
                let is_unreadable =
                    is_unreadable || restored.as_ref().is_err_and(StorageError::is_unreadable);
                let index = ignore_damage(restored)?;
                if let Some(index) = index.as_ref().filter(|_| is_unreadable) {
                    // The error may recur, so a new file replaces this one.
                    self.write_index_copy(&get_index_path(start), index);
                }
                let next_start = Some(self.state.read().find_next_start(start));
                let next_start = next_start.filter(|next_start| *next_start < u64::MAX);
                if let Some(position) = self.pad_entries_file(start, next_start)? {
                    return self.record_damaged_groups(position);
                }
                if index.is_some() && ignore_damage(self.read_summary(start))?.is_some() {
                    return Ok(());
                }
                tracing::warn!(start, "rebuilding the index of a history segment");
                self.scan_segment(start, is_unreadable)?;
                self.seal_complete_segments()
            }
            Damage::Segment { .. } => Ok(()),
        }
    }

    /// Verifies the whole segment with the damaged group at `position`, so that backfill does not
    /// wait for a read of each further damaged group.
    fn record_damaged_groups(&mut self, position: u64) -> Result<(), StorageError> {
        let state = self.state.read();
        let is_new = !state.damaged_groups.contains_key(&position);
        let Some(segment) = state.find_segment(position).filter(|_| is_new) else { return Ok(()) };
        let (mut damaged, mut unverified) = (Vec::new(), segment.summary.positions.clone());
        while !unverified.is_empty() {
            let Range { start, end } = segment.summary.get_group_positions(unverified.start);
            if let Some(Err(error)) = ignore_damage(segment.read_group(self.volume, start))? {
                damaged.push((start, DamagedGroup { end, error }));
            }
            unverified.start = end;
        }
        drop(state);
        let entry_count: u64 = damaged.iter().map(|(start, group)| group.end - start).sum();
        if entry_count > 0 {
            tracing::warn!(position, entry_count, "log entries are corrupt and require backfill");
        }
        self.state.write().damaged_groups.extend(damaged);
        Ok(())
    }

    pub fn skip_to(&mut self, frontier: &Frontier) -> Result<(), StorageError> {
        let size = frontier.get_size();
        let state = self.state.read();
        let end = state.find_preceding(size).map_or(0, |segment| segment.summary.positions.end);
        let is_known = size <= end || size < state.floor.min(state.get_size());
        drop(state);
        if is_known {
            return Ok(());
        }
        self.create_segment(frontier.clone())?;
        // The gap may never be filled, and a start truncates an open segment at its first damage.
        self.seal_segments(|_, next_start| next_start == size)
    }

    /// Stores the consecutive `records` that the history lacks. `frontier` is the log before the
    /// first, and is required to begin in the middle of a gap.
    pub fn write_records(
        &mut self,
        records: &[Record],
        frontier: Option<&Frontier>,
    ) -> Result<(), StorageError> {
        let Some(first) = records.first().map(|record| record.entry.position.0) else {
            return Ok(());
        };
        let mut index = 0;
        while index < records.len() {
            let position = first + index as u64;
            let state = self.state.read();
            let preceding = state.find_preceding(position);
            let (start, end, is_open) = preceding.map_or((0, 0, false), |segment| {
                let Range { start, end } = segment.summary.positions;
                (start, end, segment.open.is_some())
            });
            let next_start = state.find_next_start(position);
            // Corruption can leave the size below the floor. The last segment then stores pruned
            // positions again, because only its entries give the frontier at the floor.
            let is_last = next_start == u64::MAX;
            let first_missing = if is_last { end } else { end.max(state.floor.min(next_start)) };
            drop(state);
            let count_until =
                |end: u64| (end - position).min((records.len() - index) as u64) as usize;
            if position < first_missing {
                index += count_until(first_missing);
            } else if is_open && position == end {
                index +=
                    self.extend_segment(start, &records[index..][..count_until(next_start)])?;
            } else if let Some(frontier) = frontier {
                let mut frontier = frontier.clone();
                records[..index].iter().for_each(|record| frontier.append_leaf(*record.leaf_hash));
                self.create_segment(frontier)?;
            } else if let Some(frontier) = self.find_frontier(position)? {
                self.create_segment(frontier)?;
            } else if !is_last {
                index += count_until(next_start);
            } else {
                return Err(StorageError::Discontiguous { expected: end, actual: position });
            }
        }
        Ok(())
    }

    fn find_frontier(&self, size: u64) -> Result<Option<Frontier>, StorageError> {
        match Reader::new(self.volume, &self.state.read()).read_frontier(size) {
            Err(ReadError::Storage(error)) => ignore_damage(Err(error)),
            result => Ok(result.ok()),
        }
    }

    /// Appends to an open segment until it is full. Returns the number of records appended.
    fn extend_segment(&mut self, start: u64, records: &[Record]) -> Result<usize, StorageError> {
        let state = self.state.read();
        let Segment { summary, open } = &state.segments[&start];
        let open = open.as_ref().expect("the segment is open");
        if state.unread_starts.contains(&start) {
            // An append would be a partial write of the unreadable page, which fails.
            let frontier = open.frontier.clone();
            drop(state);
            self.seal_segment(start)?;
            return self.create_segment(frontier).map(|()| 0);
        }
        let (file, offset) = (open.file.clone(), u64::from(summary.file_length));
        let free_bytes = open.full_length.saturating_sub(offset) as usize;
        let next_start = state.find_next_start(start);
        drop(state);

        self.buffer.clear();
        let mut lengths = Vec::with_capacity(records.len());
        for record in records {
            let previous_length = self.buffer.len();
            record.append_to(&mut self.buffer);
            lengths.push(self.buffer.len() - previous_length);
            if self.buffer.len() >= free_bytes {
                break;
            }
        }
        file.write_paced(offset, &self.buffer)?;

        let mut state = self.state.write();
        let segment = state.segments.get_mut(&start).expect("the segment exists");
        for (record, length) in records.iter().zip(&lengths) {
            segment.index_entry(record.entry, get_id_key(record.id), *record.leaf_hash, *length);
        }
        let end = segment.summary.positions.end;
        let frontier = segment.open.as_ref().expect("the segment is open").frontier.clone();
        drop(state);
        if end == next_start {
            self.seal_segment(start)?;
        } else if self.buffer.len() >= free_bytes {
            self.seal_segment(start)?;
            self.create_segment(frontier)?;
        }
        Ok(lengths.len())
    }

    /// Overwrites each damaged group that the consecutive `records` cover. The encoding is
    /// canonical, so the entries return to their offsets.
    pub fn restore_groups(&mut self, records: &[Record]) -> Result<(), StorageError> {
        let Some(first) = records.first().map(|record| record.entry.position.0) else {
            return Ok(());
        };
        let covered = first..first + records.len() as u64;
        let damaged: Vec<_> =
            self.state.read().damaged_groups.range(covered).map(|(start, _)| *start).collect();
        let mut writes = Vec::<GroupWrite>::new();
        for position in damaged {
            let state = self.state.read();
            let Some(segment) = state.find_segment(position) else { continue };
            let (start, positions) =
                (segment.summary.positions.start, segment.summary.get_group_positions(position));
            let location = segment.locate_group(self.volume, position).and_then(|(file, range)| {
                // The first group shares a page with the header.
                let header = match position == start {
                    true => {
                        Format::Entries.encode_header(&segment.read_first_frontier(self.volume)?)
                    }
                    false => Vec::new(),
                };
                Ok((file, u64::from(range.start)..u64::from(range.end), header))
            });
            drop(state);
            let indices = (positions.start - first) as usize..(positions.end - first) as usize;
            // A part of a group stays damaged, but may complete the previous group's last page.
            let records = &records[indices.start..indices.end.min(records.len())];
            let is_unreadable = location.as_ref().is_err_and(StorageError::is_unreadable);
            let Some((file, range, mut bytes)) = ignore_damage(location)? else {
                self.repair_damage(Damage::Segment { start, is_unreadable })?;
                continue;
            };
            let offset = range.start - bytes.len() as u64;
            records.iter().for_each(|record| record.append_to(&mut bytes));
            match writes.last_mut() {
                Some(write)
                    if write.file.get_path() == file.get_path()
                        && write.offset + write.bytes.len() as u64 == offset =>
                {
                    write.bytes.extend(bytes);
                    write.groups.push((position, range));
                }
                _ => {
                    writes.push(GroupWrite { file, offset, bytes, groups: vec![(position, range)] })
                }
            }
        }
        let mut restored = Vec::new();
        for GroupWrite { file, offset, bytes, groups } in &writes {
            let Range { start, end } = file.overwrite_damage(*offset, bytes)?;
            let whole = groups.iter().filter(|(_, range)| start <= range.start && range.end <= end);
            restored.extend(whole.map(|(position, _)| *position));
        }
        writes.iter().try_for_each(|write| write.file.sync())?;
        self.clear_damage(&restored);
        Ok(())
    }

    pub fn list_open_files(&self) -> Vec<File> {
        let state = self.state.read();
        let open = state.segments.values().filter_map(|segment| segment.open.as_ref());
        open.map(|open| open.file.clone()).collect()
    }

    pub fn sync(&mut self) -> Result<(), StorageError> {
        self.list_open_files().iter().try_for_each(File::sync)
    }

    pub fn sync_with_index(&mut self) -> Result<(), StorageError> {
        self.sync()?;
        let prefix =
            self.state.read().segments.values().next_back().and_then(PrefixIndex::from_segment);
        self.write_prefix(prefix);
        Ok(())
    }

    /// The entries that `prefix` covers must be synced.
    fn write_prefix(&self, prefix: Option<PrefixIndex>) {
        let Some(prefix) = prefix else { return };
        let ([path, backup_path], bytes) = (PREFIX_PATHS, Format::Prefix.encode_header(&prefix));
        if let Err(error) = self.volume.isolate_failures().create_file(path, [&bytes]) {
            tracing::warn!(%error, "cannot write the index of the last history segment");
        }
        self.write_index_copy(backup_path, &bytes);
    }

    /// Durably removes the entries from position `size` on.
    pub fn truncate_log(&mut self, size: u64) -> Result<(), StorageError> {
        if self.state.read().floor > size {
            self.write_floor(size)?;
        }
        let unread_starts = self.state.write().unread_starts.split_off(&(size + 1));
        unread_starts.into_iter().try_for_each(|start| self.remove_segment(start))?;
        while self.state.read().get_size() > size {
            let start = *self.state.read().segments.keys().next_back().expect("the size is not 0");
            if start > size {
                self.remove_segment(start)?
            } else {
                self.scan_positions(start..size, false)?
            }
        }
        self.reopen_last_segment()?;
        let state = self.state.read();
        let last_start = state.segments.keys().next_back().unwrap_or(&0);
        if let Some(start) = state.unread_starts.range(last_start..).next() {
            // The file may hold discarded entries, which would return once it is readable.
            let offset = state.segments.get(start).map_or(0, |it| it.summary.file_length.into());
            return Err(StorageError::Unreadable { path: get_entries_path(*start), offset });
        }
        drop(state);
        self.sync_with_index()?;
        // A stored prefix that was not replaced may cover removed entries.
        for path in PREFIX_PATHS {
            let prefix =
                ignore_damage(self.volume.read_value::<PrefixIndex>(path, Format::Prefix))?;
            if prefix.flatten().is_none_or(|prefix| prefix.summary.positions.end > size) {
                self.volume.remove_file(path)?;
            }
        }
        self.volume.sync_directory(DIRECTORY)
    }

    fn write_floor(&mut self, floor: u64) -> Result<(), StorageError> {
        self.volume.write_value(FLOOR_PATH, Format::Floor, &floor)?;
        self.state.write().floor = floor;
        Ok(())
    }

    pub fn prune_below(&mut self, position: u64) -> Result<(), StorageError> {
        let floor = position.min(self.state.read().get_size());
        if floor > self.state.read().floor {
            // Otherwise a crash could leave the floor above the size.
            self.sync()?;
            // The removal comes first, because a full disk has no space for the new floor. Without
            // that file, a start finds a gap or entries that are due for pruning.
            self.state.write().floor = floor;
            self.remove_pruned()?;
            let volume = self.volume.isolate_failures();
            if let Err(error) = volume.write_value(FLOOR_PATH, Format::Floor, &floor) {
                tracing::warn!(%error, floor, "cannot store the first position that is not pruned");
            }
            return Ok(());
        }
        self.remove_pruned()
    }

    pub fn clear_floor(&mut self) -> Result<(), StorageError> {
        if self.state.read().floor > 0 {
            self.write_floor(0)?;
        }
        Ok(())
    }

    /// Removes the segments below the floor, except the last, which has the frontier.
    fn remove_pruned(&mut self) -> Result<(), StorageError> {
        let state = self.state.read();
        let older = state.segments.values().rev().skip(1).map(|segment| &segment.summary.positions);
        let pruned =
            older.filter(|positions| positions.start < state.floor && positions.end <= state.floor);
        let unread = state.unread_starts.iter().copied();
        let unread = unread.filter(|start| state.find_next_start(*start) <= state.floor);
        let starts: Vec<_> = pruned.map(|positions| positions.start).chain(unread).collect();
        drop(state);
        starts.into_iter().try_for_each(|start| self.remove_segment(start))
    }
}
