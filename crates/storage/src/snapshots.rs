//! Snapshots of the state, as sequences of opaque parts.
//!
//! A snapshot is a *base*, which is complete, or an *increment* to an earlier snapshot. A new base
//! replaces all other files. A file is a header with the height, one frame for each part, and an end
//! frame. Writing and reading hold one part in memory.

use handoff_types::{Height, SignedCheckpoint, decode};

use crate::StorageError;
use crate::frame::{FRAME_OVERHEAD, Format, append_frame, get_frame_length};
use crate::volume::{File, Volume, format_path};

pub(crate) const DIRECTORY: &str = "snapshots";
pub(crate) const EXTENSION: &str = "snapshot";
/// The last byte of a frame's body.
const PART_TAG: u8 = 0;
const END_TAG: u8 = 1;
/// A verification evicts aligned ranges of this size from the page cache, which drops only whole folios.
const EVICTION_BYTES: u64 = 4 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SnapshotFile {
    pub height: Height,
    pub byte_count: u64,
}

#[derive(Clone)]
pub struct Snapshots {
    volume: Volume,
}

fn get_path(height: Height) -> String {
    format_path(DIRECTORY, height.0, EXTENSION)
}

impl Snapshots {
    pub(crate) fn new(volume: Volume) -> Self {
        Self { volume: volume.isolate_failures() }
    }

    fn create_file(
        &self,
        height: Height,
        header: Vec<u8>,
        parts: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Result<SnapshotFile, StorageError> {
        let frames = parts.into_iter().map(Some).chain([None]).zip(0..).map(|(part, index)| {
            let bytes = part.as_ref().map_or(&[][..], AsRef::as_ref);
            let mut frame = Vec::with_capacity(FRAME_OVERHEAD + bytes.len() + 1);
            append_frame(&mut frame, index, |body| {
                body.extend_from_slice(bytes);
                body.push(if part.is_some() { PART_TAG } else { END_TAG });
            });
            frame
        });
        let file =
            self.volume.create_file(&get_path(height), std::iter::once(header).chain(frames))?;
        Ok(SnapshotFile { height, byte_count: file.get_length()? })
    }

    /// Stores a base atomically and durably, then removes every other snapshot. After a failure,
    /// the storage remains writable and has the previous snapshots or this one.
    pub fn write(
        &self,
        height: Height,
        parts: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Result<SnapshotFile, StorageError> {
        // Memory may hold the only state after a deletion. Without the journal, the node stops instead.
        if self.list_heights().is_err() && self.volume.list_names("journal").is_ok() {
            self.volume.create_directory(DIRECTORY)?;
            self.volume.sync_directory("")?;
        }
        let file = self.create_file(height, Format::Snapshot.encode_header(&height), parts)?;
        let mut others = self.list_heights()?.into_iter().rev().filter(|other| *other != height);
        others.try_for_each(|other| self.volume.remove_file(&get_path(other))).map(|()| file)
    }

    /// Stores an increment to the snapshot at `previous_height`, atomically and durably.
    pub fn write_increment(
        &self,
        (previous_height, height): (Height, Height),
        parts: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Result<SnapshotFile, StorageError> {
        let header = Format::Increment.encode_header(&(height, previous_height));
        let file = self.create_file(height, header, parts)?;
        self.volume.record_append(&get_path(height), 0..file.byte_count);
        Ok(file)
    }

    /// Lists the heights of all snapshots, in increasing order.
    pub fn list_heights(&self) -> Result<Vec<Height>, StorageError> {
        Ok(self.volume.list_numbers(DIRECTORY, EXTENSION)?.into_iter().map(Height).collect())
    }

    /// Like [`Snapshots::list_heights`], and opens each file for its length.
    pub fn list_files(&self) -> Result<Vec<SnapshotFile>, StorageError> {
        let describe_file = |height| {
            let byte_count = self.volume.open_file(&get_path(height))?.get_length()?;
            Ok(SnapshotFile { height, byte_count })
        };
        self.list_heights()?.into_iter().map(describe_file).collect()
    }

    /// Returns the log size of the checkpoint in the newest snapshot's first part, or 0 if that is
    /// absent or damaged.
    pub fn read_log_size(&self) -> Result<u64, StorageError> {
        let checkpoint: Option<SignedCheckpoint> =
            self.read_newest()?.and_then(|(_, mut parts)| decode(&parts.next()?.ok()?).ok());
        Ok(checkpoint.map_or(0, |signed| signed.checkpoint.log_size))
    }

    /// Returns the height and the parts of the newest snapshot. Only the parts report corruption.
    pub fn read_newest(&self) -> Result<Option<(Height, SnapshotReader)>, StorageError> {
        let newest = self.list_heights()?.pop();
        newest.map(|height| Ok((height, self.read_snapshot(height)?))).transpose()
    }

    /// Opens the snapshot at `height`. Only the parts report corruption.
    pub fn read_snapshot(&self, height: Height) -> Result<SnapshotReader, StorageError> {
        let file = self.volume.open_file(&get_path(height))?;
        let header = match file.read_header(Format::Snapshot) {
            Err(error) if error.is_damage() => (file.read_header(Format::Increment))
                .map(|((stored, previous), offset)| (stored, Some(previous), offset)),
            result => result.map(|(stored, offset): (Height, _)| (stored, None, offset)),
        };
        let (previous_height, offset) = match header {
            Ok((stored, previous, offset)) if stored == height && previous < Some(height) => {
                (previous, Ok(offset))
            }
            Ok(_) => (None, Err(file.report_corruption(0))),
            Err(error) if error.is_damage() => (None, Err(error)),
            Err(error) => return Err(error),
        };
        let description = SnapshotFile { height, byte_count: file.get_length()? };
        Ok(SnapshotReader { description, previous_height, file, offset: Some(offset), index: 0 })
    }
}

/// Yields the parts as they were written. A corrupt or truncated file ends with an error.
pub struct SnapshotReader {
    pub description: SnapshotFile,
    /// The height of the snapshot that this increment continues.
    pub previous_height: Option<Height>,
    file: File,
    /// `None` after the end frame or an error.
    offset: Option<Result<u64, StorageError>>,
    index: u32,
}

/// The location of one frame, which any thread can read.
pub struct SnapshotPart {
    file: File,
    offset: u64,
    index: u32,
}

impl SnapshotPart {
    /// Returns `None` for the end frame.
    pub fn read_bytes(self) -> Result<Option<Vec<u8>>, StorageError> {
        let mut body = self.file.read_frame(self.offset, self.index)?;
        Ok((body.pop() == Some(PART_TAG)).then_some(body))
    }
}

impl SnapshotReader {
    /// Passes the next frame, and reads only its length. A wrong length leads to a frame whose
    /// checksum fails. Returns `None` after an error.
    pub fn locate_part(&mut self) -> Option<Result<SnapshotPart, StorageError>> {
        Some(self.offset.take()?.and_then(|offset| {
            let length = get_frame_length(&self.file.read_bytes(offset, FRAME_OVERHEAD)?);
            let part = SnapshotPart { file: self.file.clone(), offset, index: self.index };
            let length = length.expect("the bytes include the length") as u64;
            (self.offset, self.index) = (Some(Ok(offset + length)), self.index + 1);
            Ok(part)
        }))
    }

    /// Verifies the next frame as the device has it, and returns its length or `None` after the last.
    pub fn verify_part(&mut self) -> Result<Option<u64>, StorageError> {
        let Some(part) = self.locate_part().transpose()? else { return Ok(None) };
        let Some(&Ok(end)) = self.offset.as_ref() else { return Ok(None) };
        let start = part.offset;
        let evicted_start =
            if part.index == 0 { 0 } else { start.next_multiple_of(EVICTION_BYTES) };
        if evicted_start < end {
            // This also evicts the pages that are clean.
            self.file.start_writeback(evicted_start..end.next_multiple_of(EVICTION_BYTES));
        }
        Ok(part.read_bytes()?.map(|_| end - start))
    }
}

impl Iterator for SnapshotReader {
    type Item = Result<Vec<u8>, StorageError>;

    fn next(&mut self) -> Option<Self::Item> {
        let result = self.locate_part()?.and_then(SnapshotPart::read_bytes).transpose();
        if !matches!(result, Some(Ok(_))) {
            self.offset = None;
        }
        result
    }
}
