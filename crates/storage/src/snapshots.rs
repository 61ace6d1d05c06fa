//! Ledger snapshots as sequences of opaque chunks. Only the newest snapshot is kept.
//!
//! A file is a header with the height, one frame for each chunk, and an end frame. Writing and
//! reading hold one chunk in memory.

use handoff_types::{Height, SignedCheckpoint, decode};

use crate::StorageError;
use crate::frame::{FRAME_OVERHEAD, Format, append_frame};
use crate::volume::{File, Volume, format_path};

pub(crate) const DIRECTORY: &str = "snapshots";
pub(crate) const EXTENSION: &str = "snapshot";
/// The last byte of a frame's body.
const CHUNK_TAG: u8 = 0;
const END_TAG: u8 = 1;

#[derive(Clone)]
pub struct Snapshots {
    volume: Volume,
}

impl Snapshots {
    pub(crate) fn new(volume: Volume) -> Self {
        Self { volume: volume.isolate_failures() }
    }

    /// Stores a snapshot atomically and durably, then removes every other one. After a failure,
    /// the storage remains writable and has the previous snapshot or this one.
    pub fn write(
        &self,
        height: Height,
        chunks: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Result<(), StorageError> {
        let frames = chunks.into_iter().map(Some).chain([None]).zip(0..).map(|(chunk, index)| {
            let mut frame = Vec::new();
            append_frame(&mut frame, index, |body| {
                body.extend_from_slice(chunk.as_ref().map_or(&[], AsRef::as_ref));
                body.push(if chunk.is_some() { CHUNK_TAG } else { END_TAG });
            });
            frame
        });
        let parts = std::iter::once(Format::Snapshot.encode_header(&height)).chain(frames);
        self.volume.create_file(&format_path(DIRECTORY, height.0, EXTENSION), parts)?;
        let heights = self.volume.list_numbers(DIRECTORY, EXTENSION)?;
        let mut others = heights.into_iter().filter(|other| *other != height.0);
        others.try_for_each(|other| {
            self.volume.remove_file(&format_path(DIRECTORY, other, EXTENSION))
        })
    }

    /// Returns the log size of the checkpoint in the newest snapshot's first chunk, or 0 if that is
    /// absent or damaged.
    pub fn read_log_size(&self) -> Result<u64, StorageError> {
        let checkpoint: Option<SignedCheckpoint> =
            self.read_newest()?.and_then(|(_, mut chunks)| decode(&chunks.next()?.ok()?).ok());
        Ok(checkpoint.map_or(0, |signed| signed.checkpoint.log_size))
    }

    /// Returns the height and the chunks of the newest snapshot. Only the chunks report corruption.
    pub fn read_newest(&self) -> Result<Option<(Height, SnapshotReader)>, StorageError> {
        let Some(height) = self.volume.list_numbers(DIRECTORY, EXTENSION)?.pop() else {
            return Ok(None);
        };
        let file = self.volume.open_file(&format_path(DIRECTORY, height, EXTENSION))?;
        let offset = match file.read_header::<u64>(Format::Snapshot) {
            Ok((stored_height, offset)) if stored_height == height => Ok(offset),
            Ok(_) => Err(file.report_corruption(0)),
            Err(error) if error.is_damage() => Err(error),
            Err(error) => return Err(error),
        };
        Ok(Some((Height(height), SnapshotReader { file, offset: Some(offset), index: 0 })))
    }
}

/// Yields the chunks as they were written. A corrupt or truncated file ends with an error.
pub struct SnapshotReader {
    file: File,
    /// `None` after the end frame or an error.
    offset: Option<Result<u64, StorageError>>,
    index: u32,
}

impl Iterator for SnapshotReader {
    type Item = Result<Vec<u8>, StorageError>;

    fn next(&mut self) -> Option<Self::Item> {
        let read_frame = |offset| Ok((offset, self.file.read_frame(offset, self.index)?));
        let (offset, mut body) = match self.offset.take()?.and_then(read_frame) {
            Ok(frame) => frame,
            Err(error) => return Some(Err(error)),
        };
        let next_offset = offset + (FRAME_OVERHEAD + body.len()) as u64;
        (body.pop() == Some(CHUNK_TAG)).then(|| {
            (self.offset, self.index) = (Some(Ok(next_offset)), self.index + 1);
            Ok(body)
        })
    }
}
