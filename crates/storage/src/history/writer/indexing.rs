//! Sealing segments, and keeping the two copies of each index.

use super::{Writer, ignore_damage, read_either_copy};
use crate::StorageError;
use crate::frame::Format;
use crate::history::index::{
    IndexFile, encode_index, get_backup_path, get_index_path, read_verified_index,
};
use crate::history::prefix::{PREFIX_PATHS, PrefixIndex};
use crate::history::root_file::{Nodes, write_nodes};
use crate::history::segment::{Segment, Summary};

/// The last segment, one that backfill extends, and one that replayed blocks extend.
const MAX_OPEN_SEGMENTS: usize = 3;

impl Writer<'_> {
    /// Seals the lowest open segments other than the one at `kept_start`.
    pub(super) fn limit_open_segments(&mut self, kept_start: u64) -> Result<(), StorageError> {
        let state = self.state.read();
        let starts = state.segments.iter_open().rev().map(Segment::get_start);
        let others = starts.filter(|start| *start != kept_start);
        let excess: Vec<_> = others.skip(MAX_OPEN_SEGMENTS - 1).collect();
        drop(state);
        excess.into_iter().try_for_each(|start| self.seal_segment(start))
    }

    /// Seals each nonempty open segment for whose end and next start `is_due` returns true.
    pub(super) fn seal_segments(
        &mut self,
        is_due: impl Fn(u64, u64) -> bool,
    ) -> Result<(), StorageError> {
        let state = self.state.read();
        let open = state.segments.iter_open();
        let due = open.map(|segment| &segment.summary.positions).filter(|positions| {
            !positions.is_empty() && is_due(positions.end, state.find_next_start(positions.start))
        });
        let starts: Vec<_> = due.map(|positions| positions.start).collect();
        drop(state);
        starts.into_iter().try_for_each(|start| self.seal_segment(start))
    }

    /// Seals each nonempty open segment other than the last.
    pub fn seal_earlier_segments(&mut self) -> Result<(), StorageError> {
        self.seal_segments(|_, next_start| next_start < u64::MAX)
    }

    /// Seals the open segments that cannot grow, whose index was lost or could not be written.
    pub(super) fn seal_complete_segments(&mut self) -> Result<(), StorageError> {
        self.seal_segments(|end, next_start| end == next_start)
    }

    pub(super) fn seal_segment(&mut self, start: u64) -> Result<(), StorageError> {
        let state = self.state.read();
        let Some(Segment { summary, open: Some(open) }) = state.segments.get(start) else {
            return Ok(());
        };
        let (file, is_empty) = (open.file.clone(), summary.positions.is_empty());
        let index = encode_index(summary, &open.nodes, &open.group_offsets, &open.id_keys);
        let is_unread = state.unread_starts.contains(&start);
        drop(state);
        if is_empty && is_unread {
            self.unload_segment(start);
            return Ok(());
        } else if is_empty {
            return self.remove_segment(start);
        }
        file.sync()?;
        if let Err(error) = self
            .volume
            .isolate_failures()
            .create_file(&get_index_path(self.volume, start), [&index])
        {
            // The segment stays open, and the creation of a later segment seals it again.
            tracing::warn!(%error, "cannot write a history index, so it stays in memory");
            return self.remove_index(start);
        }
        self.state.write().segments.update(start, |segment| segment.open = None);
        self.write_index_copy(&get_backup_path(self.volume, start), &index);
        Ok(())
    }

    pub(super) fn read_summary(&self, start: u64) -> Result<Summary, StorageError> {
        let summary = IndexFile::open(self.volume, start)?.into_summary();
        summary.check_length(self.volume).map(|()| summary)
    }

    /// Calls [`Writer::read_summary`] after [`Writer::restore_index`], unless that has a read error.
    pub(super) fn read_restored_summary(&self, start: u64) -> Result<Summary, StorageError> {
        match self.restore_index(start) {
            Err(error) if error.is_unreadable() => Err(error),
            result => ignore_damage(result).and_then(|_| self.read_summary(start)),
        }
    }

    /// Replaces a missing or damaged index with its backup. Returns the content of the index, and
    /// fails if neither file is intact.
    pub(super) fn restore_index(&self, start: u64) -> Result<Vec<u8>, StorageError> {
        let (index_path, backup_path) =
            (get_index_path(self.volume, start), get_backup_path(self.volume, start));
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
        let sealed = state.segments.get(start).filter(|segment| segment.open.is_none());
        let Some(end) = sealed.map(|segment| segment.summary.positions.end) else { return Ok(()) };
        let next_start = state.find_next_start(start);
        drop(state);
        if let Some(index) = ignore_damage(self.restore_index(start))? {
            self.write_index_copy(&get_backup_path(self.volume, start), &index);
        } else if self.try_scan(start..next_start, end)? {
            self.seal_segments(|_, other_start| other_start == next_start)?;
        }
        Ok(())
    }

    /// Omits the file unless it leaves all of the reserved space, since the backups of an upgraded
    /// history could otherwise fill the disk.
    pub(super) fn write_index_copy(&self, path: &str, bytes: &[u8]) {
        if !self.volume.has_space(bytes.len() as u64, u64::MAX) {
            tracing::warn!(path, "deferring a copy of a history index until 1 GiB is free");
        } else if let Err(error) = self.volume.isolate_failures().create_file(path, [bytes]) {
            tracing::warn!(%error, "cannot write a copy of a history index");
        }
    }

    /// An open segment may grow, so it must not have an index on disk.
    pub(super) fn remove_index(&self, start: u64) -> Result<(), StorageError> {
        self.remove_catalog(start)?;
        self.volume.remove_file(&get_backup_path(self.volume, start))?;
        self.volume.remove_file_durably(&get_index_path(self.volume, start))
    }

    /// Adds `nodes` to the roots of the subtrees. Peers have them too, so a failure is not fatal.
    pub fn store_nodes(&mut self, nodes: &Nodes) -> Result<(), StorageError> {
        if nodes.is_empty() {
            return Ok(());
        }
        // No comparison would find a root of entries that a crash removed and a recovery discarded.
        self.sync()?;
        if let Err(error) = write_nodes(&self.volume.isolate_failures(), nodes) {
            tracing::warn!(%error, "cannot store the roots of the log's subtrees");
        }
        Ok(())
    }

    /// The entries that `prefix` covers must be synced.
    pub(super) fn write_prefix(&self, prefix: Option<PrefixIndex>) {
        let Some(prefix) = prefix else { return };
        let ([path, backup_path], bytes) = (PREFIX_PATHS, Format::Prefix.encode_header(&prefix));
        if let Err(error) = self.volume.isolate_failures().create_file(path, [&bytes]) {
            tracing::warn!(%error, "cannot write the index of the last history segment");
        }
        self.write_index_copy(backup_path, &bytes);
    }
}
