//! A file outside the segments that says which of their bytes must exist.
//!
//! A segment cannot show that its own end, or another segment, is missing. So this file is
//! overwritten after each sync. It fits one sector and is not synced itself: a power loss may leave
//! an older value, which is still true. It is durable before the first segment of its version.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;

use super::segment::{SegmentReader, get_path, list_segments};
use crate::StorageError;
use crate::frame::Format;
use crate::volume::{File, Volume};

const PATH: &str = "journal/bounds";
/// The first format version whose release maintains this file.
pub(crate) const FIRST_VERSION: u32 = 5;

#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bounds {
    /// Earlier segments are pruned, although a crash may undo the removal of any of them.
    pub first_segment: u32,
    /// A segment, and a length up to which it was synced.
    pub synced_end: (u32, u32),
}

impl Bounds {
    /// Whether the file is missing although the release that wrote the newest segment maintains it.
    pub fn is_lost(volume: &Volume) -> Result<bool, StorageError> {
        let Some(newest) = list_segments(volume)?.pop() else { return Ok(false) };
        Ok(volume.find_file(PATH)?.is_none()
            && SegmentReader::open(volume, newest)?.version >= FIRST_VERSION)
    }

    /// Returns the bounds of the sorted `segments`, and fails if a segment within them is missing.
    /// The result is `None` if there is no segment, since the safety record then counts as lost.
    pub fn load(volume: &Volume, segments: &[u32]) -> Result<Option<Self>, StorageError> {
        let Some(newest_run) = segments.chunk_by(|left, right| left + 1 == *right).next_back()
        else {
            return volume.remove_file_durably(PATH).map(|()| None);
        };
        let newest = newest_run[newest_run.len() - 1];
        let present = Self { first_segment: newest_run[0], synced_end: (newest, 0) };
        let bounds = volume.read_value(PATH, Format::Bounds)?.unwrap_or(present);
        // After an interrupted upgrade, the older release may have pruned without updating the file.
        if bounds.synced_end.0 <= newest
            && SegmentReader::open(volume, newest)?.version < FIRST_VERSION
        {
            return Ok(Some(present));
        }
        check_presence(bounds.first_segment..=newest.max(bounds.synced_end.0), segments)?;
        Ok(Some(bounds))
    }
}

/// Fails unless the sorted `segments` include all `required` ones.
fn check_presence(mut required: RangeInclusive<u32>, segments: &[u32]) -> Result<(), StorageError> {
    let missing = required.find(|segment| segments.binary_search(segment).is_err());
    missing.map_or(Ok(()), |segment| Err(StorageError::report_corruption(&get_path(segment), 0)))
}

pub struct BoundsFile {
    file: File,
    bounds: Mutex<Bounds>,
}

impl BoundsFile {
    /// Stores `bounds` durably.
    pub fn open(volume: &Volume, bounds: Bounds) -> Result<Self, StorageError> {
        let bytes = Format::Bounds.encode_header(&bounds);
        // An overwrite needs no free space.
        let file = match volume.find_file(PATH)? {
            Some(file) => file.write_bytes(0, &bytes).and_then(|()| file.sync()).map(|()| file)?,
            None => volume.create_file(PATH, [bytes])?,
        };
        Ok(Self { file, bounds: Mutex::new(bounds) })
    }

    pub fn record_sync(&self, synced_end: (u32, u32)) -> Result<(), StorageError> {
        self.update_bounds(|bounds| bounds.synced_end = synced_end)?;
        self.file.check_identity()
    }

    /// Fails if this file or a segment within its bounds is missing, since a start would then fail.
    pub fn check_segments(&self, volume: &Volume) -> Result<(), StorageError> {
        self.file.check_identity()?;
        // Other threads create and prune segments during the listing.
        let last_segment = self.bounds.lock().synced_end.0;
        let segments = list_segments(volume)?;
        let first_segment = self.bounds.lock().first_segment;
        check_presence(first_segment..=last_segment, &segments)
            .inspect_err(|error| volume.record_failure(error))
    }

    /// Durably permits the removal of the segments before `segment`.
    pub fn release_segments_before(&self, segment: u32) -> Result<(), StorageError> {
        self.update_bounds(|bounds| bounds.first_segment = bounds.first_segment.max(segment))?;
        self.file.sync()
    }

    fn update_bounds(&self, update: impl FnOnce(&mut Bounds)) -> Result<(), StorageError> {
        let mut bounds = self.bounds.lock();
        let previous = *bounds;
        update(&mut bounds);
        if *bounds == previous {
            return Ok(());
        }
        self.file.write_bytes(0, &Format::Bounds.encode_header(&*bounds))
    }
}
