//! Removing entries: the oldest by pruning, and the newest for a recovery.

use std::collections::btree_map::Entry;

use super::{FLOOR_PATH, Writer, ignore_damage};
use crate::StorageError;
use crate::frame::Format;
use crate::history::prefix::{PREFIX_PATHS, PrefixIndex};
use crate::history::root_file::{
    Nodes, SUBTREE_LENGTH, iter_completed_nodes, iter_peak_nodes, truncate_nodes,
};
use crate::history::segment::{DIRECTORY, Segment, get_entries_path};
use crate::history::shards::iter_shards;

impl Writer<'_> {
    /// Durably removes the entries from position `size` on.
    pub fn truncate_log(&mut self, size: u64) -> Result<(), StorageError> {
        truncate_nodes(self.volume, size)?;
        if self.state.read().floor > size {
            self.write_floor(size)?;
        }
        let unread_starts = self.state.write().unread_starts.split_off(&(size + 1));
        unread_starts.into_iter().try_for_each(|start| self.remove_segment(start))?;
        while self.state.read().get_size() > size {
            let start =
                self.state.read().segments.get_last().expect("the size is not 0").get_start();
            if start > size {
                self.remove_segment(start)?
            } else {
                self.scan_positions(start..size, false)?
            }
        }
        let state = self.state.read();
        let last_start = state.segments.get_last().map_or(0, Segment::get_start);
        let unread_starts: Vec<_> = state.unread_starts.range(last_start..).copied().collect();
        drop(state);
        // Only a scan tells corruption from a read error.
        for start in unread_starts.into_iter().rev() {
            self.scan_positions(start..size, false)?;
        }
        self.reopen_last_segment()?;
        let state = self.state.read();
        let last_start = state.segments.get_last().map_or(0, Segment::get_start);
        if let Some(start) = state.unread_starts.range(last_start..).next() {
            // The file may hold discarded entries, which would return once it is readable.
            let offset =
                state.segments.get(*start).map_or(0, |segment| segment.summary.file_length.into());
            return Err(StorageError::Unreadable {
                path: get_entries_path(self.volume, *start),
                offset,
            });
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
        for shard in iter_shards(self.volume, last_start).filter(|shard| shard.starts.start > 0) {
            self.volume.sync_directory(&shard.get_directory())?;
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
    pub(super) fn remove_pruned(&mut self) -> Result<(), StorageError> {
        let state = self.state.read();
        let last_start = state.segments.get_last().map_or(0, Segment::get_start);
        let older = state.segments.iter_before(state.floor.min(last_start));
        let older = older.map(|segment| &segment.summary.positions);
        let pruned = older.filter(|positions| positions.end <= state.floor);
        let unread = state.unread_starts.iter().copied();
        let unread = unread.filter(|start| state.find_next_start(*start) <= state.floor);
        let starts: Vec<_> = pruned.map(|positions| positions.start).chain(unread).collect();
        drop(state);
        self.store_nodes(&self.read_subtree_nodes(&starts)?)?;
        starts.into_iter().try_for_each(|start| self.remove_segment(start))
    }

    /// Returns the intact nodes of whole subtrees in the indexes of the segments at `starts`.
    fn read_subtree_nodes(&self, starts: &[u64]) -> Result<Nodes, StorageError> {
        let mut nodes = Nodes::new();
        for start in starts {
            let state = self.state.read();
            let Some(segment) = state.segments.get(*start) else { continue };
            let indices = start / SUBTREE_LENGTH..segment.summary.positions.end / SUBTREE_LENGTH;
            for id in iter_peak_nodes(indices.start).chain(iter_completed_nodes(indices)) {
                if let Entry::Vacant(entry) = nodes.entry(id)
                    && let Some(Some(node)) =
                        ignore_damage(segment.find_node(self.volume, id.level, id.end))?
                {
                    entry.insert(node);
                }
            }
        }
        Ok(nodes)
    }
}
