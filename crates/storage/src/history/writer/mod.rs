//! Changes to the history's segments.
//!
//! One [`Writer`] exists at a time. It holds the state's write lock only to publish what it has
//! already written.

mod appending;
mod catalog;
mod indexing;
mod listing;
mod loading;
mod removal;
mod repair;
mod scanning;
mod tails;

use parking_lot::{MutexGuard, RwLock};

use crate::StorageError;
use crate::history::index::{get_backup_path, get_index_path};
use crate::history::prefix::PrefixIndex;
use crate::history::reader::State;
use crate::history::segment::{Segment, get_entries_path};
use crate::history::shards::Shard;
use crate::volume::{File, Volume};

/// Lists the starts of the segments with damaged groups, which a start verifies again.
const DAMAGE_PATH: &str = "history/damage";
const FLOOR_PATH: &str = "history/floor";
pub struct Writer<'a> {
    pub volume: &'a Volume,
    pub state: &'a RwLock<State>,
    /// Reused for encoding.
    pub buffer: MutexGuard<'a, Vec<u8>>,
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
    fn publish_segment(&mut self, start: u64, segment: Option<Segment>) {
        let mut state = self.state.write();
        let previous = match segment {
            Some(segment) => state.segments.insert(segment),
            None => state.segments.remove(start),
        };
        if let Some(Segment { summary, .. }) = previous {
            state.damaged_groups.retain(|position, _| !summary.positions.contains(position));
        }
    }

    fn remove_segment(&mut self, start: u64) -> Result<(), StorageError> {
        self.sync_imports()?;
        self.remove_catalog(start)?;
        self.publish_segment(start, None);
        self.set_unread(start, false);
        self.volume.remove_file(&get_backup_path(self.volume, start))?;
        self.volume.remove_file(&get_index_path(self.volume, start))?;
        self.volume.remove_file(&get_entries_path(self.volume, start))?;
        self.remove_empty_shard(start)
    }

    fn set_unread(&mut self, start: u64, is_unread: bool) {
        let mut state = self.state.write();
        state.invalid_tail_starts.remove(&start);
        let starts = &mut state.unread_starts;
        if is_unread {
            starts.insert(start)
        } else {
            starts.remove(&start)
        };
    }

    pub fn list_open_files(&self) -> Vec<File> {
        let state = self.state.read();
        let open = state.segments.iter_open().filter_map(|segment| segment.open.as_ref());
        open.map(|open| open.file.clone()).collect()
    }

    pub fn sync(&mut self) -> Result<(), StorageError> {
        self.sync_imports()?;
        self.list_open_files().iter().try_for_each(File::sync)
    }

    /// Makes the names of the imported files durable. Their temporary names were in shard 0.
    fn sync_imports(&self) -> Result<(), StorageError> {
        let mut first_positions = std::mem::take(&mut self.state.write().unsynced_shards);
        first_positions.extend((!first_positions.is_empty()).then_some(0));
        (first_positions.into_iter()).try_for_each(|first| {
            self.volume.sync_directory(&Shard::find(self.volume, first).get_directory())
        })
    }

    pub fn sync_with_index(&mut self) -> Result<(), StorageError> {
        self.sync()?;
        let prefix = self.state.read().segments.get_last().and_then(PrefixIndex::from_segment);
        self.write_prefix(prefix);
        Ok(())
    }
}
