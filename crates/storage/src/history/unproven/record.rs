//! The file `history/unproven`.
//!
//! Its first frame has one range that encloses all unproven positions, which is all that release 0.6.0
//! reads and writes. The second frame has the list of [`UnprovenRange`]s.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_types::{decode, encode_into};

use crate::StorageError;
use crate::frame::{Format, append_frame, parse_frame};
use crate::volume::Volume;

const PATH: &str = "history/unproven";
const LIST_SEED: u32 = 1;

/// A part of one log. A proof of that log's first `size` entries proves the range below `size`, also
/// across its gaps. The ranges of a history may overlap, and each requires its own proof.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UnprovenRange {
    pub start: u64,
    /// The positions that the history had of that log, in order. What fills a gap between them later
    /// may belong to another log, so it proves nothing about them.
    pub runs: Vec<Range<u64>>,
}

impl UnprovenRange {
    pub fn get_positions(&self) -> Range<u64> {
        self.start..self.runs.last().map_or(self.start, |run| run.end)
    }

    /// Whether one of the runs has the last entry of a log of `size` entries.
    pub fn has_prefix(&self, size: u64) -> bool {
        self.runs.iter().any(|run| run.start < size && size <= run.end)
    }

    /// Removes the positions outside `positions`.
    pub fn retain_positions(&mut self, positions: Range<u64>) {
        self.start = self.start.max(positions.start);
        self.runs.retain_mut(|run| {
            *run = run.start.max(positions.start)..run.end.min(positions.end);
            run.start < run.end
        });
    }
}

pub enum Record {
    Ranges(Vec<UnprovenRange>),
    /// These positions may belong to several logs.
    Enclosing(Range<u64>),
    Damaged,
}

pub fn read_record(volume: &Volume) -> Result<Record, StorageError> {
    let Some(file) = volume.find_file(PATH)? else { return Ok(Record::Ranges(Vec::new())) };
    let (positions, offset) = match file.read_header(Format::Unproven) {
        Err(error) if error.is_damage() => return Ok(Record::Damaged),
        result => result?,
    };
    let bytes = file.read_readable_bytes(offset, (file.get_length()? - offset) as usize)?;
    let ranges = parse_frame(&bytes, LIST_SEED).and_then(|body| decode(body).ok());
    Ok(ranges.map_or(Record::Enclosing(positions), Record::Ranges))
}

/// Replaces the file atomically and durably, or removes it if `ranges` is empty.
pub fn write_record(volume: &Volume, ranges: &[UnprovenRange]) -> Result<(), StorageError> {
    let enclosing = (ranges.iter().map(UnprovenRange::get_positions))
        .reduce(|left, right| left.start.min(right.start)..left.end.max(right.end));
    let Some(enclosing) = enclosing else { return volume.remove_file_durably(PATH) };
    let mut bytes = Format::Unproven.encode_header(&enclosing);
    append_frame(&mut bytes, LIST_SEED, |body| encode_into(&ranges, body));
    volume.create_file(PATH, [bytes]).map(drop)
}
