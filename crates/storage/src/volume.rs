//! A [`Disk`] with paths in its errors, atomic file creation and the permanent failure state.
//!
//! A failed sync may have discarded the data that it did not write, and a retry would report
//! success. So every mutation goes through [`Volume::mutate`], which never runs after a failure.
//! Files that can be recomputed are the exception: see [`Volume::isolate_failures`].

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use rustix::io::Errno;

use crate::bulk_writes::BulkWrites;
use crate::disk::{DIRECTORIES, get_directory};
use crate::error::WithPath;
use crate::frame::{FRAME_OVERHEAD, Format, get_frame_length, parse_frame};
use crate::history::ShardTable;
use crate::{Disk, DiskFile, StorageError};

const TEMPORARY_SUFFIX: &str = ".tmp";
/// Long writes start writeback at this interval, so that no burst delays the journal's syncs.
pub const WRITEBACK_BYTES: u64 = 256 << 10;
/// A file that can be recomputed is synced at this interval. Otherwise its writes queue in the device
/// ahead of the journal's, if they are faster than the device.
const BACKGROUND_SYNC_BYTES: u64 = 8 << 20;
pub const PAGE_BYTES: u64 = 4096;
/// A file that can be recomputed leaves this much space, or its own size if that is less, for the
/// journal and the history.
const RESERVED_SPACE_BYTES: u64 = 1 << 30;

#[derive(Clone)]
pub struct Volume {
    disk: Arc<dyn Disk>,
    failure: Arc<OnceLock<String>>,
    shards: Arc<ShardTable>,
    bulk_writes: Arc<Mutex<BulkWrites>>,
    /// See [`Volume::isolate_failures`].
    is_isolated: bool,
    /// Shifts the offsets at which writeback starts. Validators write the same bytes at the same
    /// time, so without it those that share a device would all start writeback in one round.
    writeback_phase: u64,
}

impl Volume {
    /// Removes temporary files, and makes durable the names that a killed process left unsynced.
    pub fn open(disk: Arc<dyn Disk>) -> Result<Self, StorageError> {
        let writeback_phase = u64::from(disk.sample_salt()) * PAGE_BYTES % WRITEBACK_BYTES;
        let (failure, shards, bulk_writes) = Default::default();
        let volume =
            Self { disk, failure, shards, bulk_writes, is_isolated: false, writeback_phase };
        for directory in DIRECTORIES {
            volume.remove_temporary_files(directory)?;
        }
        Ok(volume)
    }

    /// Removes the temporary files of `directory`, and syncs it. Returns the other names.
    pub fn remove_temporary_files(&self, directory: &str) -> Result<Vec<String>, StorageError> {
        let mut names = self.list_names(directory)?;
        for name in names.extract_if(.., |name| name.ends_with(TEMPORARY_SUFFIX)) {
            self.remove_file(&format!("{directory}/{name}"))?;
        }
        self.sync_directory(directory).map(|()| names)
    }

    /// Returns a handle for files that can be recomputed and that are only ever created whole. Its
    /// failures do not make the storage read-only, and its files never fill the disk.
    pub fn isolate_failures(&self) -> Self {
        Self { is_isolated: true, ..self.clone() }
    }

    /// Whether the last `remaining_bytes` of a file of `total_bytes` leave the reserved space.
    pub fn has_space(&self, remaining_bytes: u64, total_bytes: u64) -> bool {
        let required_bytes = remaining_bytes + total_bytes.min(RESERVED_SPACE_BYTES);
        self.disk.get_available_bytes().is_none_or(|available| available >= required_bytes)
    }

    pub fn check_failure(&self) -> Result<(), StorageError> {
        self.failure.get().map_or(Ok(()), |cause| Err(StorageError::Failed(cause.clone())))
    }

    /// Makes every later mutation fail.
    pub fn record_failure(&self, error: &StorageError) {
        self.failure.get_or_init(|| error.to_string());
    }

    fn mutate<T>(
        &self,
        path: &str,
        operation: impl FnOnce() -> std::io::Result<T>,
    ) -> Result<T, StorageError> {
        self.check_failure()?;
        operation().with_path(path).inspect_err(|error| {
            if !self.is_isolated {
                self.record_failure(error);
            }
        })
    }

    /// Lets [`Volume::evict_bulk_writes`] evict `range` of `path`, which has just been written.
    pub fn record_append(&self, path: &str, range: Range<u64>) {
        self.bulk_writes.lock().record_write(path, range);
    }

    /// Evicts the expired [`BulkWrites`] from the page cache. It may wait for other processors, so no
    /// vote must wait for the caller.
    pub fn evict_bulk_writes(&self) {
        let pop_write = || self.bulk_writes.lock().pop_expired_write();
        for (path, range) in std::iter::from_fn(pop_write) {
            // The file may have been pruned.
            if let Ok(file) = self.disk.open_file(&path) {
                file.start_writeback(range);
            }
        }
    }

    pub fn sample_salt(&self) -> u32 {
        self.disk.sample_salt()
    }

    pub fn get_shards(&self) -> &ShardTable {
        &self.shards
    }

    pub fn get_shard_length(&self) -> usize {
        self.disk.get_shard_length()
    }

    pub fn get_segment_bytes(&self) -> u64 {
        self.disk.get_segment_bytes()
    }

    /// Samples the size at which a segment ends. The spread keeps validators, which all write the
    /// same bytes, from starting their segments in the same round.
    pub fn sample_segment_bytes(&self) -> u64 {
        let half = self.disk.get_segment_bytes().div_ceil(2);
        half + u64::from(self.sample_salt()) % half
    }

    pub fn list_names(&self, directory: &str) -> Result<Vec<String>, StorageError> {
        self.disk.list_files(directory).with_path(directory)
    }

    /// Lists, in order, the numbers of the files named `NUMBER.extension` in `directory`.
    pub fn list_numbers(&self, directory: &str, extension: &str) -> Result<Vec<u64>, StorageError> {
        let names = self.list_names(directory)?;
        let mut numbers: Vec<_> =
            names.iter().filter_map(|name| parse_number(name, extension)).collect();
        numbers.sort_unstable();
        Ok(numbers)
    }

    pub fn open_file(&self, path: &str) -> Result<File, StorageError> {
        let file = self.disk.open_file(path).with_path(path)?;
        Ok(File { file, path: path.to_owned(), volume: self.clone() })
    }

    /// Returns `None` if the file does not exist.
    pub fn find_file(&self, path: &str) -> Result<Option<File>, StorageError> {
        match self.open_file(path) {
            Err(error) if error.is_not_found() => Ok(None),
            result => result.map(Some),
        }
    }

    /// Creates or replaces a file atomically and durably with the concatenation of `parts`.
    pub fn create_file(
        &self,
        path: &str,
        parts: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Result<File, StorageError> {
        let file = self.stage_file(path, parts)?.rename_to(self, path)?;
        self.sync_directory(get_directory(path))?;
        Ok(file)
    }

    /// Writes and syncs the concatenation of `parts` under a temporary name that begins with `path`.
    pub fn stage_file(
        &self,
        path: &str,
        parts: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Result<StagedFile, StorageError> {
        let temporary_path = format!("{path}.{}{TEMPORARY_SUFFIX}", self.sample_salt());
        let file = self.mutate(path, || self.disk.create_file(&temporary_path))?;
        let file = File { file, path: path.to_owned(), volume: self.clone() };
        let staged = StagedFile { file, temporary_path: Some(temporary_path) };
        self.write_parts(&staged.file, parts).map(|()| staged)
    }

    fn write_parts(
        &self,
        file: &File,
        parts: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Result<(), StorageError> {
        let mut offset = 0;
        for part in parts {
            let end = offset + part.as_ref().len() as u64;
            let is_check_due = self.is_isolated && offset / WRITEBACK_BYTES < end / WRITEBACK_BYTES;
            if is_check_due && !self.has_space(end - offset, end) {
                return Err(std::io::ErrorKind::StorageFull.into()).with_path(&file.path);
            }
            file.write_paced(offset, part.as_ref())?;
            if self.is_isolated && offset / BACKGROUND_SYNC_BYTES < end / BACKGROUND_SYNC_BYTES {
                self.mutate(&file.path, || file.file.sync())?;
            }
            offset = end;
        }
        // The file has its temporary name.
        self.mutate(&file.path, || file.file.sync())
    }

    /// A crash may undo the creation.
    pub fn create_directory(&self, path: &str) -> Result<(), StorageError> {
        self.mutate(path, || self.disk.create_directory(path))
    }

    /// Removes an empty directory. A crash may undo the removal.
    pub fn remove_directory(&self, path: &str) -> Result<(), StorageError> {
        self.mutate(path, || self.disk.remove_directory(path))
    }

    pub fn sync_directory(&self, directory: &str) -> Result<(), StorageError> {
        self.mutate(directory, || self.disk.sync_directory(directory))
    }

    /// Replaces `to`. A crash may undo the rename.
    pub fn rename_file(&self, from: &str, to: &str) -> Result<(), StorageError> {
        self.mutate(to, || self.disk.rename_file(from, to))
    }

    /// Removes a file if it exists. A crash may undo the removal.
    pub fn remove_file(&self, path: &str) -> Result<(), StorageError> {
        self.mutate(path, || match self.disk.remove_file(path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
            result => result,
        })
    }

    /// Removes a file if it exists, and syncs its directory.
    pub fn remove_file_durably(&self, path: &str) -> Result<(), StorageError> {
        self.remove_file(path)?;
        self.sync_directory(get_directory(path))
    }

    /// Stores a file that holds one value.
    pub fn write_value(
        &self,
        path: &str,
        format: Format,
        value: &impl BorshSerialize,
    ) -> Result<(), StorageError> {
        self.create_file(path, [format.encode_header(value)]).map(drop)
    }

    pub fn read_value<T: BorshDeserialize>(
        &self,
        path: &str,
        format: Format,
    ) -> Result<Option<T>, StorageError> {
        let Some(file) = self.find_file(path)? else { return Ok(None) };
        Ok(Some(file.read_header(format)?.0))
    }
}

/// Returns the path `directory/NUMBER.extension`, which sorts by number.
pub fn format_path(directory: &str, number: u64, extension: &str) -> String {
    format!("{directory}/{number:020}.{extension}")
}

/// Returns the number in a `name` of the form `NUMBER.extension`.
pub fn parse_number(name: &str, extension: &str) -> Option<u64> {
    name.strip_suffix(extension)?.strip_suffix('.')?.parse().ok()
}

/// A synced file with a temporary name. A drop removes it.
pub struct StagedFile {
    file: File,
    /// `None` after the rename.
    temporary_path: Option<String>,
}

impl StagedFile {
    /// Replaces `path`. A crash may undo the rename.
    pub fn rename_to(mut self, volume: &Volume, path: &str) -> Result<File, StorageError> {
        volume.rename_file(self.temporary_path.as_ref().expect("it is renamed once"), path)?;
        self.temporary_path = None;
        Ok(File { file: self.file.file.clone(), path: path.to_owned(), volume: volume.clone() })
    }
}

impl Drop for StagedFile {
    fn drop(&mut self) {
        // If this fails too, the next start removes the file.
        self.temporary_path.iter().for_each(|path| _ = self.file.volume.remove_file(path));
    }
}

#[derive(Clone)]
pub struct File {
    file: Arc<dyn DiskFile>,
    path: String,
    volume: Volume,
}

impl File {
    pub fn get_path(&self) -> &str {
        &self.path
    }

    pub fn report_corruption(&self, offset: u64) -> StorageError {
        StorageError::report_corruption(&self.path, offset)
    }

    pub fn get_length(&self) -> Result<u64, StorageError> {
        self.file.get_length().with_path(&self.path)
    }

    /// A file that ends before `offset + length` is corrupt.
    pub fn read_bytes(&self, offset: u64, length: usize) -> Result<Vec<u8>, StorageError> {
        let mut bytes = vec![0; length];
        match self.file.read_exact_at(offset, &mut bytes) {
            Err(error) if error.kind() == std::io::ErrorKind::UnexpectedEof => {
                Err(self.report_corruption(offset))
            }
            // This is how a disk reports a bad sector, and a file system a wrong checksum.
            Err(error) if Errno::from_io_error(&error) == Some(Errno::IO) => {
                Err(StorageError::Unreadable { path: self.path.clone(), offset })
            }
            result => result.with_path(&self.path).map(|()| bytes),
        }
    }

    /// Like [`File::read_bytes`], but the result ends before the first unreadable page.
    pub fn read_readable_bytes(&self, offset: u64, length: usize) -> Result<Vec<u8>, StorageError> {
        match self.read_bytes(offset, length) {
            Err(error) if error.is_unreadable() => {}
            result => return result,
        }
        let mut bytes = Vec::new();
        while bytes.len() < length {
            let start = offset + bytes.len() as u64;
            let page_length = (PAGE_BYTES - start % PAGE_BYTES) as usize;
            match self.read_bytes(start, page_length.min(length - bytes.len())) {
                Err(error) if error.is_unreadable() => break,
                result => bytes.extend(result?),
            }
        }
        Ok(bytes)
    }

    /// Overwrites existing bytes from `offset`, and returns the range that it wrote.
    ///
    /// Linux reads a page before a partial write to it, so this omits an unreadable page that holds
    /// other bytes too. A crash may leave the file padded with zeros to a whole page.
    pub fn overwrite_damage(&self, offset: u64, bytes: &[u8]) -> Result<Range<u64>, StorageError> {
        let is_unreadable =
            |offset| self.read_bytes(offset, 1).is_err_and(|error| error.is_unreadable());
        let (mut range, file_length) = (offset..offset + bytes.len() as u64, self.get_length()?);
        if is_unreadable(range.start) {
            range.start = range.start.next_multiple_of(PAGE_BYTES);
        }
        let is_end_unreadable = is_unreadable(range.end - 1);
        let is_padded = is_end_unreadable && range.end == file_length;
        if is_padded {
            range.end = range.end.next_multiple_of(PAGE_BYTES);
        } else if is_end_unreadable {
            range.end -= range.end % PAGE_BYTES;
        }
        if !range.is_empty() {
            let mut bytes = bytes[(range.start - offset) as usize..].to_vec();
            bytes.resize((range.end - range.start) as usize, 0);
            self.write_bytes(range.start, &bytes)?;
            if is_padded {
                self.truncate(file_length)?;
            }
        }
        Ok(range)
    }

    /// Reads the whole frame at `offset` without verifying it.
    fn read_raw_frame(&self, offset: u64) -> Result<Vec<u8>, StorageError> {
        let remaining = self.get_length()?.saturating_sub(offset);
        let length = get_frame_length(&self.read_bytes(offset, FRAME_OVERHEAD)?)
            .filter(|length| *length as u64 <= remaining)
            .ok_or_else(|| self.report_corruption(offset))?;
        self.read_bytes(offset, length)
    }

    /// Returns the verified body of the frame at `offset`.
    pub fn read_frame(&self, offset: u64, seed: u32) -> Result<Vec<u8>, StorageError> {
        let mut bytes = self.read_raw_frame(offset)?;
        parse_frame(&bytes, seed).ok_or_else(|| self.report_corruption(offset))?;
        bytes.drain(..FRAME_OVERHEAD);
        Ok(bytes)
    }

    /// Returns the value in the first frame, and the offset of the second.
    pub fn read_header<T: BorshDeserialize>(
        &self,
        format: Format,
    ) -> Result<(T, u64), StorageError> {
        self.read_versioned_header(format).map(|(value, _, offset)| (value, offset))
    }

    /// Returns the value in the first frame, the format version, and the offset of the second frame.
    pub fn read_versioned_header<T: BorshDeserialize>(
        &self,
        format: Format,
    ) -> Result<(T, u32, u64), StorageError> {
        let (value, version, length) =
            format.decode_header(&self.path, &self.read_raw_frame(0)?)?;
        Ok((value, version, length as u64))
    }

    pub fn write_bytes(&self, offset: u64, bytes: &[u8]) -> Result<(), StorageError> {
        self.volume.mutate(&self.path, || self.file.write_all_at(offset, bytes))
    }

    /// Writes, and starts the writeback of each [`WRITEBACK_BYTES`] that the write completes.
    pub fn write_paced(&self, offset: u64, bytes: &[u8]) -> Result<(), StorageError> {
        self.write_bytes(offset, bytes)?;
        let [start, end] = [offset, offset + bytes.len() as u64].map(|offset| {
            offset.saturating_sub((offset + self.volume.writeback_phase) % WRITEBACK_BYTES)
        });
        if start < end {
            self.start_writeback(start..end);
        }
        Ok(())
    }

    /// See [`Volume::record_append`].
    pub fn record_append(&self, range: Range<u64>) {
        self.volume.record_append(&self.path, range);
    }

    pub fn start_writeback(&self, range: Range<u64>) {
        self.file.start_writeback(range);
    }

    pub fn truncate(&self, length: u64) -> Result<(), StorageError> {
        self.volume.mutate(&self.path, || self.file.truncate(length))
    }

    /// Makes the content durable at this file's path.
    pub fn sync(&self) -> Result<(), StorageError> {
        self.volume.mutate(&self.path, || self.file.sync())?;
        self.check_identity()
    }

    /// Fails like a write if the path names no file or another one.
    pub fn check_identity(&self) -> Result<(), StorageError> {
        self.volume.mutate(&self.path, || self.file.check_identity(&self.path))
    }

    /// Fails like a write if another program has changed the length, as a copy onto the file does.
    pub fn check_length(&self, expected: u64) -> Result<(), StorageError> {
        self.volume.mutate(&self.path, || match self.file.get_length()? {
            actual if actual == expected => Ok(()),
            actual => Err(std::io::Error::other(format!(
                "it was overwritten while this process used it: expected {expected} bytes, found {actual}"
            ))),
        })
    }

    /// Fails like a write if another program has changed the bytes at `offset`.
    pub fn check_bytes<const LENGTH: usize>(
        &self,
        offset: u64,
        expected: &[u8; LENGTH],
    ) -> Result<(), StorageError> {
        self.volume.mutate(&self.path, || {
            let mut actual = [0; LENGTH];
            self.file.read_exact_at(offset, &mut actual)?;
            (actual == *expected).then_some(()).ok_or_else(|| {
                std::io::Error::other(format!(
                    "it was overwritten while this process used it: the bytes at offset {offset} have changed"
                ))
            })
        })
    }
}
