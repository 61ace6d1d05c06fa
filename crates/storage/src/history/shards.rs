//! The directories of the segments' files.
//!
//! A *shard* is a directory for the segments that start from its first position up to that of the next
//! shard. Shard 0 is `history` itself, and every other one is `history/POSITION.shard`. A shard is
//! created or removed only if that changes the path of no file, except by [`Shard::move_files`].

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::Range;

use parking_lot::RwLock;

use super::index::{BACKUP_EXTENSION, INDEX_EXTENSION};
use super::segment::{DIRECTORY, ENTRIES_EXTENSION};
use crate::StorageError;
use crate::volume::{Volume, format_path, parse_number};

pub const SHARD_EXTENSION: &str = "shard";

/// The first position of each shard other than shard 0.
#[derive(Default)]
pub struct ShardTable(RwLock<BTreeSet<u64>>);

#[derive(Clone)]
pub struct Shard {
    /// The starts of the segments that belong to this shard. The last shard ends at `u64::MAX`.
    pub starts: Range<u64>,
}

/// The start of a segment, and the extension of one of its files.
pub type SegmentFile = (u64, &'static str);

/// Returns the path of the file with `extension` of the segment at `start`.
pub fn get_segment_path(volume: &Volume, (start, extension): SegmentFile) -> String {
    format_path(&Shard::find(volume, start).get_directory(), start, extension)
}

pub fn load_shards(volume: &Volume) -> Result<(), StorageError> {
    let first_positions = volume.list_numbers(DIRECTORY, SHARD_EXTENSION)?;
    *volume.get_shards().0.write() = first_positions.into_iter().collect();
    Ok(())
}

/// Yields the shard of `position` and all later ones. It includes those that are created meanwhile.
pub fn iter_shards(volume: &Volume, position: u64) -> impl Iterator<Item = Shard> {
    let mut previous_start = None;
    std::iter::from_fn(move || {
        let position = match previous_start {
            Some(start) => {
                Some(Shard::find(volume, start).starts.end).filter(|end| *end < u64::MAX)?
            }
            None => position,
        };
        let shard = Shard::find(volume, position);
        previous_start = Some(shard.starts.start);
        Some(shard)
    })
}

/// Durably creates a shard at each of `first_positions`.
pub fn create_shards(volume: &Volume, first_positions: &[u64]) -> Result<(), StorageError> {
    for position in first_positions {
        volume.create_directory(&format_path(DIRECTORY, *position, SHARD_EXTENSION))?;
    }
    volume.sync_directory(DIRECTORY)?;
    volume.get_shards().0.write().extend(first_positions);
    Ok(())
}

impl Shard {
    /// Returns the shard of the segment at `start`.
    pub fn find(volume: &Volume, start: u64) -> Self {
        let first_positions = volume.get_shards().0.read();
        let first = first_positions.range(..=start).next_back().copied().unwrap_or(0);
        let end =
            first_positions.range((Excluded(first), Unbounded)).next().copied().unwrap_or(u64::MAX);
        Self { starts: first..end }
    }

    pub fn get_directory(&self) -> String {
        match self.starts.start {
            0 => DIRECTORY.to_owned(),
            first => format_path(DIRECTORY, first, SHARD_EXTENSION),
        }
    }

    /// Lists the segments' files in this directory, in the order of their starts.
    pub fn list_files(&self, volume: &Volume) -> Result<Vec<SegmentFile>, StorageError> {
        let parse_name = |name: &String| {
            [ENTRIES_EXTENSION, INDEX_EXTENSION, BACKUP_EXTENSION]
                .into_iter()
                .find_map(|extension| Some((parse_number(name, extension)?, extension)))
        };
        let mut files: Vec<_> =
            volume.list_names(&self.get_directory())?.iter().filter_map(parse_name).collect();
        files.sort_unstable();
        Ok(files)
    }

    /// Durably moves the sorted `files` from this directory to `target`, which is their shard. A file
    /// that `target` already has stays where it is.
    pub fn move_files(
        &self,
        volume: &Volume,
        files: &[SegmentFile],
        target: &Self,
    ) -> Result<(), StorageError> {
        let [directory, target_directory] = [self, target].map(Self::get_directory);
        let existing_files = target.list_files(volume)?;
        for file @ (start, extension) in files {
            let path = format_path(&directory, *start, extension);
            if existing_files.binary_search(file).is_ok() {
                tracing::warn!(path, target_directory, "ignoring a second copy of a history file");
            } else {
                volume.rename_file(&path, &format_path(&target_directory, *start, extension))?;
            }
        }
        volume.sync_directory(&directory)?;
        volume.sync_directory(&target_directory)
    }

    /// Durably removes this shard, unless it is shard 0 or has any file other than a temporary one.
    pub fn remove_if_empty(&self, volume: &Volume) -> Result<(), StorageError> {
        let directory = self.get_directory();
        if self.starts.start > 0 && volume.remove_temporary_files(&directory)?.is_empty() {
            volume.remove_directory(&directory)?;
            volume.sync_directory(DIRECTORY)?;
            volume.get_shards().0.write().remove(&self.starts.start);
        }
        Ok(())
    }
}
