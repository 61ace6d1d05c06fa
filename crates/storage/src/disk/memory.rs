//! A deterministic disk in memory that loses unsynced data in a crash and fails on request.
//!
//! An *operation* is a write, truncation, sync, creation, rename or removal. Reads fail only
//! after [`MemoryDisk::fail_reads_at`], [`MemoryDisk::fail_pages`] or [`MemoryDisk::fail_periodic_reads`].
//!
//! A failed file sync behaves as on ext4. The sectors that it did not write stay readable, no later
//! sync writes them unless they are written again, and a crash loses them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use handoff_types::Randomness;
use parking_lot::Mutex;

use super::{DEFAULT_SHARD_LENGTH, Disk, DiskFile, get_directory, report_detached_file};
use crate::volume::PAGE_BYTES;

const SECTOR_BYTES: usize = 512;
const DEFAULT_SEGMENT_BYTES: u64 = 1 << 20;

/// A handle: clones share one disk. [`MemoryDisk::deep_copy`] makes an independent one.
#[derive(Clone)]
pub struct MemoryDisk(Arc<Mutex<State>>);

/// Sets or removes the file behind each path, atomically.
type NameChange = Vec<(String, Option<usize>)>;

#[derive(Clone, Default)]
struct State {
    /// Indexed by file id. A crash empties those that have no name. A subdirectory is an empty file.
    files: Vec<Content>,
    names: BTreeMap<String, usize>,
    durable_names: BTreeMap<String, usize>,
    unsynced_name_changes: Vec<NameChange>,
    operation_count: u64,
    /// The values of `operation_count` at which an operation fails.
    failing_operations: Range<u64>,
    segment_bytes: u64,
    shard_length: Option<usize>,
    salt_count: u64,
    available_bytes: Option<u64>,
    /// The suffix of the paths whose reads fail periodically, and the period in reads.
    read_fault: Option<(String, u64)>,
    /// The number of reads to which `read_fault` has applied.
    read_count: u64,
}

#[derive(Clone, Default)]
struct Content {
    bytes: Vec<u8>,
    synced_length: usize,
    unreadable_offset: Option<usize>,
    /// The offset of each page.
    unreadable_pages: BTreeSet<usize>,
    /// The synced content of each sector below `synced_length` that has changed since.
    synced_sectors: BTreeMap<usize, Vec<u8>>,
    /// The durable content of each sector that a failed sync left clean, but did not write.
    lost_sectors: BTreeMap<usize, Vec<u8>>,
}

impl Content {
    /// Lists the byte ranges of the unreadable pages that overlap `range`.
    fn list_unreadable_pages(&self, range: &Range<usize>) -> Vec<Range<usize>> {
        let size = PAGE_BYTES as usize;
        let starts = self.unreadable_pages.range(range.start / size * size..range.end);
        starts.map(|start| *start..start + size).collect()
    }

    fn save_sectors(&mut self, range: Range<usize>) {
        let end = range.end.min(self.synced_length);
        for start in (range.start - range.start % SECTOR_BYTES..end).step_by(SECTOR_BYTES) {
            let end = (start + SECTOR_BYTES).min(self.synced_length);
            self.synced_sectors.entry(start).or_insert_with(|| {
                self.lost_sectors.remove(&start).unwrap_or_else(|| self.bytes[start..end].to_vec())
            });
        }
    }

    fn lose_unsynced_sectors(&mut self) {
        let length = self.bytes.len();
        let appended = self.synced_length - self.synced_length % SECTOR_BYTES..length;
        self.save_sectors(appended.clone());
        appended
            .step_by(SECTOR_BYTES)
            .for_each(|start| _ = self.synced_sectors.entry(start).or_default());
        self.synced_sectors.retain(|start, _| *start < length);
        for (start, mut durable) in std::mem::take(&mut self.synced_sectors) {
            durable.resize(SECTOR_BYTES.min(length - start), 0);
            self.lost_sectors.insert(start, durable);
        }
        self.mark_synced();
    }

    fn mark_synced(&mut self) {
        self.synced_length = self.bytes.len();
        self.synced_sectors.clear();
    }

    /// Keeps each unsynced sector with a probability of `kept_percent`.
    fn crash(&mut self, kept_percent: usize, randomness: &mut Randomness) {
        for (start, durable) in std::mem::take(&mut self.lost_sectors) {
            self.bytes[start..start + durable.len()].copy_from_slice(&durable);
        }
        let (low, high) = match (self.synced_length, self.bytes.len()) {
            (synced, current) if synced <= current => (synced, current),
            (synced, current) => (current, synced),
        };
        let length = match (kept_percent, randomness.sample_index(3)) {
            (0, _) => self.synced_length,
            (100, _) | (_, 0) => self.bytes.len(),
            _ => low + randomness.sample_index(high - low + 1),
        };
        let truncated_at = self.bytes.len();
        self.bytes.resize(high, 0);
        let new_sectors = (low - low % SECTOR_BYTES..high).step_by(SECTOR_BYTES);
        new_sectors.for_each(|start| _ = self.synced_sectors.entry(start).or_default());
        for (start, synced) in std::mem::take(&mut self.synced_sectors) {
            let end = (start + SECTOR_BYTES).min(high);
            if end > truncated_at || randomness.sample_index(100) >= kept_percent {
                let synced_end = end.min(self.synced_length).max(start);
                self.bytes[start..start + synced.len()].copy_from_slice(&synced);
                self.bytes[synced_end..end].fill(0);
            }
        }
        self.bytes.truncate(length);
        self.mark_synced();
    }
}

fn apply_name_change(names: &mut BTreeMap<String, usize>, change: &NameChange) {
    for (path, file_id) in change {
        match file_id {
            Some(file_id) => names.insert(path.clone(), *file_id),
            None => names.remove(path),
        };
    }
}

impl State {
    fn begin_operation(&mut self) -> io::Result<()> {
        let is_failing = self.failing_operations.contains(&self.operation_count);
        self.operation_count += 1;
        if is_failing { Err(io::Error::other("injected disk failure")) } else { Ok(()) }
    }

    /// Counts a read of `file_id`, and returns whether `read_fault` fails it.
    fn is_periodic_failure(&mut self, file_id: usize) -> bool {
        let Some((suffix, period)) = &self.read_fault else { return false };
        let is_affected =
            self.names.iter().any(|(path, id)| *id == file_id && path.ends_with(suffix));
        self.read_count += u64::from(is_affected);
        is_affected && self.read_count.is_multiple_of(*period)
    }

    /// Fails if `path` is in a subdirectory that does not exist.
    fn check_directory(&self, path: &str) -> io::Result<()> {
        let directory = get_directory(path);
        if directory.contains('/') { self.get_file_id(directory).map(drop) } else { Ok(()) }
    }

    fn get_file_id(&self, path: &str) -> io::Result<usize> {
        self.names.get(path).copied().ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    fn change_names(&mut self, change: NameChange) {
        apply_name_change(&mut self.names, &change);
        self.unsynced_name_changes.push(change);
    }
}

impl Default for MemoryDisk {
    fn default() -> Self {
        Self::with_segment_bytes(DEFAULT_SEGMENT_BYTES)
    }
}

impl MemoryDisk {
    pub fn new() -> Self {
        Self::default()
    }

    /// A small `segment_bytes` makes short tests span many files.
    pub fn with_segment_bytes(segment_bytes: u64) -> Self {
        Self(Arc::new(Mutex::new(State { segment_bytes, ..State::default() })))
    }

    /// A small `shard_length` makes short tests span many directories.
    pub fn set_shard_length(&self, shard_length: usize) {
        self.0.lock().shard_length = Some(shard_length);
    }

    /// Copies the disk with its unsynced data, but without a scheduled failure.
    pub fn deep_copy(&self) -> Self {
        Self(Arc::new(Mutex::new(State { failing_operations: 0..0, ..self.0.lock().clone() })))
    }

    pub fn get_operation_count(&self) -> u64 {
        self.0.lock().operation_count
    }

    /// Fails one operation, after `operation_count` more have succeeded.
    pub fn fail_once_after(&self, operation_count: u64) {
        let mut state = self.0.lock();
        let first = state.operation_count + operation_count;
        state.failing_operations = first..first + 1;
    }

    /// Fails every operation after `operation_count` more have succeeded, until
    /// [`MemoryDisk::crash`] or [`MemoryDisk::clear_failure`].
    pub fn fail_after(&self, operation_count: u64) {
        let mut state = self.0.lock();
        state.failing_operations = state.operation_count + operation_count..u64::MAX;
    }

    /// Fails every read of the byte at `offset` of `path`, as a bad sector does, until it is written.
    pub fn fail_reads_at(&self, path: &str, offset: usize) {
        let state = &mut *self.0.lock();
        state.files[state.names[path]].unreadable_offset = Some(offset);
    }

    /// Fails reads and partial writes of the 4 KiB pages of `path` with the indices `pages`, as Linux
    /// does, until a write or a truncation covers the whole page.
    pub fn fail_pages(&self, path: &str, pages: Range<usize>) {
        let state = &mut *self.0.lock();
        let offsets = pages.map(|index| index * PAGE_BYTES as usize);
        state.files[state.names[path]].unreadable_pages.extend(offsets);
    }

    /// Undoes [`MemoryDisk::fail_pages`] and [`MemoryDisk::fail_periodic_reads`], as when a transient
    /// fault ends.
    pub fn clear_page_failures(&self) {
        self.0.lock().read_fault = None;
        self.0.lock().files.iter_mut().for_each(|content| content.unreadable_pages.clear());
    }

    /// Fails every `period`th read of the files whose paths end with `suffix`.
    pub fn fail_periodic_reads(&self, suffix: &str, period: u64) {
        self.0.lock().read_fault = Some((suffix.to_owned(), period));
    }

    /// Sets the free space that the disk reports. It does not limit writes.
    pub fn set_available_bytes(&self, available_bytes: u64) {
        self.0.lock().available_bytes = Some(available_bytes);
    }

    /// Cancels a scheduled failure and keeps unsynced data, as when only the process is killed.
    pub fn clear_failure(&self) {
        self.0.lock().failing_operations = 0..0;
    }

    /// Cuts the power. `seed` selects which unsynced sectors and name changes survive: none, some
    /// or all. Drop every `Storage` of this disk first.
    pub fn crash(&self, seed: u64) {
        let mut randomness = Randomness::from_seed(seed);
        let kept_percent = [0, 0, 50, 90, 100][randomness.sample_index(5)];
        let state = &mut *self.0.lock();
        state.failing_operations = 0..0;
        for change in std::mem::take(&mut state.unsynced_name_changes) {
            if randomness.sample_index(100) < kept_percent {
                apply_name_change(&mut state.durable_names, &change);
            }
        }
        state.names = state.durable_names.clone();
        // The files of a subdirectory are lost with it.
        let mut names = state.names.clone();
        names.retain(|path, _| state.check_directory(path).is_ok());
        (state.names, state.durable_names) = (names.clone(), names);
        let mut files = vec![Content::default(); state.files.len()];
        for file_id in state.names.values() {
            files[*file_id] = std::mem::take(&mut state.files[*file_id]);
            files[*file_id].crash(kept_percent, &mut randomness);
        }
        state.files = files;
    }

    pub fn list_paths(&self) -> Vec<String> {
        self.0.lock().names.keys().cloned().collect()
    }

    /// Changes a file durably, as corruption would. `path` must exist.
    pub fn edit_file(&self, path: &str, edit: impl FnOnce(&mut Vec<u8>)) {
        let state = &mut *self.0.lock();
        let content = &mut state.files[state.names[path]];
        edit(&mut content.bytes);
        content.lost_sectors.clear();
        content.mark_synced();
    }

    fn begin_operation(&self) -> io::Result<parking_lot::MutexGuard<'_, State>> {
        let mut state = self.0.lock();
        state.begin_operation().map(|()| state)
    }
}

impl Disk for MemoryDisk {
    fn open_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(MemoryFile { file_id: self.0.lock().get_file_id(path)?, disk: self.clone() }))
    }

    fn create_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>> {
        let mut state = self.begin_operation()?;
        state.check_directory(path)?;
        let file_id = state.files.len();
        state.files.push(Content::default());
        state.change_names(vec![(path.to_owned(), Some(file_id))]);
        Ok(Arc::new(MemoryFile { file_id, disk: self.clone() }))
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.begin_operation()?;
        let file_id = state.get_file_id(from)?;
        state.check_directory(to)?;
        state.change_names(vec![(from.to_owned(), None), (to.to_owned(), Some(file_id))]);
        Ok(())
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        let mut state = self.begin_operation()?;
        state.get_file_id(path)?;
        state.change_names(vec![(path.to_owned(), None)]);
        Ok(())
    }

    fn create_directory(&self, path: &str) -> io::Result<()> {
        self.create_file(path).map(drop)
    }

    fn remove_directory(&self, path: &str) -> io::Result<()> {
        match self.list_files(path)?.is_empty() {
            true => self.remove_file(path),
            false => Err(io::ErrorKind::DirectoryNotEmpty.into()),
        }
    }

    fn list_files(&self, directory: &str) -> io::Result<Vec<String>> {
        let state = self.0.lock();
        let paths = state.names.keys().filter(|path| get_directory(path) == directory);
        Ok(paths.map(|path| path[directory.len() + 1..].to_owned()).collect())
    }

    fn sync_directory(&self, directory: &str) -> io::Result<()> {
        let state = &mut *self.begin_operation()?;
        let is_in_directory = |change: &mut NameChange| get_directory(&change[0].0) == directory;
        for change in state.unsynced_name_changes.extract_if(.., is_in_directory) {
            apply_name_change(&mut state.durable_names, &change);
        }
        Ok(())
    }

    fn get_available_bytes(&self) -> Option<u64> {
        self.0.lock().available_bytes
    }

    fn get_segment_bytes(&self) -> u64 {
        self.0.lock().segment_bytes
    }

    fn get_shard_length(&self) -> usize {
        self.0.lock().shard_length.unwrap_or(DEFAULT_SHARD_LENGTH)
    }

    fn sample_salt(&self) -> u32 {
        let mut state = self.0.lock();
        state.salt_count += 1;
        Randomness::from_seed(state.salt_count).sample_u64() as u32
    }
}

struct MemoryFile {
    disk: MemoryDisk,
    file_id: usize,
}

impl DiskFile for MemoryFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.disk.0.lock().files[self.file_id].bytes.len() as u64)
    }

    fn read_exact_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        let mut state = self.disk.0.lock();
        let is_periodic_failure = state.is_periodic_failure(self.file_id);
        let range = offset as usize..offset as usize + bytes.len();
        let content = &state.files[self.file_id];
        if is_periodic_failure
            || content.unreadable_offset.is_some_and(|offset| range.contains(&offset))
            || !content.list_unreadable_pages(&range).is_empty()
        {
            return Err(rustix::io::Errno::IO.into());
        }
        let stored = content.bytes.get(range);
        bytes.copy_from_slice(stored.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_all_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let content = &mut self.disk.begin_operation()?.files[self.file_id];
        let range = offset as usize..offset as usize + bytes.len();
        for page in content.list_unreadable_pages(&range) {
            if page.start < range.start || range.end < page.end {
                return Err(rustix::io::Errno::IO.into());
            }
            content.unreadable_pages.remove(&page.start);
        }
        content.save_sectors(range.clone());
        content.unreadable_offset.take_if(|offset| range.contains(offset));
        content.bytes.resize(content.bytes.len().max(range.end), 0);
        content.bytes[range].copy_from_slice(bytes);
        Ok(())
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        let content = &mut self.disk.begin_operation()?.files[self.file_id];
        content.save_sectors(length as usize..content.bytes.len());
        content.bytes.truncate(length as usize);
        content.unreadable_pages.retain(|offset| *offset < length as usize);
        Ok(())
    }

    fn check_identity(&self, path: &str) -> io::Result<()> {
        let is_same = self.disk.0.lock().names.get(path) == Some(&self.file_id);
        is_same.then_some(()).ok_or_else(report_detached_file)
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.disk.0.lock();
        let result = state.begin_operation();
        match result {
            Ok(()) => state.files[self.file_id].mark_synced(),
            Err(_) => state.files[self.file_id].lose_unsynced_sectors(),
        }
        result
    }

    fn start_writeback(&self, _range: Range<u64>) {}
}
