//! Reopening a segment by reading its entries, up to the first invalid one.

use std::ops::Range;

use super::tails::truncate_entries;
use super::{Writer, ignore_damage, read_either_copy};
use crate::StorageError;
use crate::frame::Format;
use crate::history::index::IndexFile;
use crate::history::prefix::{PREFIX_PATHS, PrefixIndex};
use crate::history::segment::{ENTRIES_EXTENSION, ScanEnd, Segment};
use crate::history::shards::iter_shards;

impl Writer<'_> {
    /// The last segment must be open: only its entries give the frontier for the next append.
    pub(super) fn reopen_last_segment(&mut self) -> Result<(), StorageError> {
        while let Some(start) = self.find_sealed_last_segment() {
            let has_unread_successor = self.state.read().unread_starts.last() > Some(&start);
            self.scan_segment(start, has_unread_successor)?;
        }
        Ok(())
    }

    fn find_sealed_last_segment(&self) -> Option<u64> {
        let state = self.state.read();
        state.segments.get_last().filter(|last| last.open.is_none()).map(Segment::get_start)
    }

    /// Reopens a segment with the entries that are intact.
    pub(super) fn scan_segment(
        &mut self,
        start: u64,
        is_after_read_error: bool,
    ) -> Result<(), StorageError> {
        let end = self.state.read().find_next_start(start);
        self.scan_positions(start..end, is_after_read_error)
    }

    /// Reopens the segment at `start` with its intact entries below `end`.
    ///
    /// If a read error is the reason for the scan, the index may still be intact, so only a complete
    /// scan replaces it. Otherwise the segment becomes a gap until [`Writer::reload_segment`].
    pub(super) fn scan_positions(
        &mut self,
        Range { start, end }: Range<u64>,
        is_after_read_error: bool,
    ) -> Result<(), StorageError> {
        if !self.try_scan(start..end, if is_after_read_error { end } else { start })? {
            self.unload_segment(start);
        }
        Ok(())
    }

    /// Scans the segment at `start` up to `end`, and keeps the bytes after an invalid or unreadable entry.
    /// Returns false and changes nothing if no entry is readable or damage precedes position `min_end`.
    pub(super) fn try_scan(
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
            Err(error) if error.is_damage() => {
                self.publish_segment(start, None);
                return self.keep_invalid_tail(start, 0).map(|()| true);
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
        let has_later_gap = self.state.read().segments.iter_gaps().any(|gap| gap.start >= end);
        match scan_end {
            ScanEnd::ReadError => {
                tracing::warn!(path, offset, "cannot read the rest of a history segment");
                self.set_unread(start, true);
            }
            ScanEnd::InvalidEntry => self.keep_invalid_tail(start, offset)?,
            // The file may have the only copy of the entries in that gap.
            ScanEnd::Complete if has_later_gap => {
                self.set_unread(start, offset < file.get_length()?)
            }
            ScanEnd::Complete => {
                truncate_entries(file, offset)?;
                self.set_unread(start, false);
            }
        }
        self.publish_segment(start, Some(segment));
        self.limit_open_segments(start).map(|()| true)
    }

    /// Lists the files, because a start may not have loaded the later segments yet.
    pub(super) fn is_last_readable_file(&self, start: u64) -> Result<bool, StorageError> {
        for shard in iter_shards(self.volume, start) {
            let starts = self.volume.list_numbers(&shard.get_directory(), ENTRIES_EXTENSION)?;
            let state = self.state.read();
            let is_readable = |other: &u64| {
                let is_invalid = state.invalid_tail_starts.contains(other)
                    && state.segments.get(*other).is_none();
                !is_invalid && !state.unread_starts.contains(other)
            };
            let mut later_starts = starts.iter().filter(|other| shard.starts.contains(other));
            if later_starts.any(|other| *other > start && is_readable(other)) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
