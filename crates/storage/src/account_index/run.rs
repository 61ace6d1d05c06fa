//! One immutable file of the account index: the sorted records of a range of positions.
//!
//! The file has a header, then frames of [`BLOCK_LENGTH`] records. Only the last frame is shorter,
//! so a look-up searches the frames and needs nothing in memory. Keys are hashes, so interpolation
//! finds a frame in about four reads, whatever the length of the run.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_types::{decode, encode_into};

use crate::StorageError;
use crate::frame::{FRAME_OVERHEAD, Format, append_frame, parse_frame};
use crate::volume::{File, Volume, format_path};

pub const DIRECTORY: &str = "history";
pub const EXTENSION: &str = "accounts";
const BLOCK_LENGTH: u64 = 128;
/// A key, and a position as a 32-bit offset from the start of the run.
const RECORD_BYTES: usize = 12;
const FRAME_BYTES: u64 = (FRAME_OVERHEAD + BLOCK_LENGTH as usize * RECORD_BYTES) as u64;
/// A search alternates with bisection after this many reads, since one key may fill many frames.
const INTERPOLATED_READ_COUNT: u32 = 6;

/// The key of an account, and the position of an entry that it sent or received.
pub type Record = (u64, u64);

pub fn get_run_path(start: u64) -> String {
    format_path(DIRECTORY, start, EXTENSION)
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Header {
    pub positions: Range<u64>,
    pub record_count: u64,
}

impl Header {
    fn get_seed(&self, block_index: u64) -> u32 {
        (self.positions.end ^ block_index) as u32
    }

    pub fn estimate_file_bytes(&self) -> u64 {
        self.get_block_count() * FRAME_BYTES
    }

    fn get_block_count(&self) -> u64 {
        self.record_count.div_ceil(BLOCK_LENGTH)
    }
}

/// Creates or replaces a run atomically. If `records` end early, [`Run::open`] refuses the file.
pub fn write_run(
    volume: &Volume,
    header: &Header,
    mut records: impl Iterator<Item = Record>,
) -> Result<(), StorageError> {
    let blocks = (0..header.get_block_count()).map_while(|block_index| {
        let mut bytes = Vec::with_capacity(FRAME_BYTES as usize);
        append_frame(&mut bytes, header.get_seed(block_index), |body| {
            for (key, position) in records.by_ref().take(BLOCK_LENGTH as usize) {
                encode_into(&(key, (position - header.positions.start) as u32), body);
            }
        });
        (bytes.len() > FRAME_OVERHEAD).then_some(bytes)
    });
    let parts = std::iter::once(Format::Accounts.encode_header(header)).chain(blocks);
    volume.create_file(&get_run_path(header.positions.start), parts).map(drop)
}

pub struct Run {
    pub header: Header,
    file: File,
    header_length: u64,
}

impl Run {
    pub fn open(volume: &Volume, start: u64) -> Result<Self, StorageError> {
        let file = volume.open_file(&get_run_path(start))?;
        let (header, header_length): (Header, _) = file.read_header(Format::Accounts)?;
        let expected_length = u128::from(header_length)
            + u128::from(header.get_block_count()) * FRAME_OVERHEAD as u128
            + u128::from(header.record_count) * RECORD_BYTES as u128;
        if header.positions.start != start
            || header.positions.is_empty()
            || u128::from(file.get_length()?) != expected_length
        {
            return Err(file.report_corruption(0));
        }
        Ok(Self { header, file, header_length })
    }

    fn read_block(&self, block_index: u64) -> Result<Vec<Record>, StorageError> {
        let offset = self.header_length + block_index * FRAME_BYTES;
        let count = (self.header.record_count - block_index * BLOCK_LENGTH).min(BLOCK_LENGTH);
        let bytes = self.file.read_bytes(offset, FRAME_OVERHEAD + count as usize * RECORD_BYTES)?;
        let body = parse_frame(&bytes, self.header.get_seed(block_index));
        let body = body.ok_or_else(|| self.file.report_corruption(offset))?;
        let decode_record = |bytes| {
            let (key, position_offset): (u64, u32) = decode(bytes).expect("a record has 12 bytes");
            (key, self.header.positions.start + u64::from(position_offset))
        };
        Ok(body.chunks_exact(RECORD_BYTES).map(decode_record).collect())
    }

    /// Returns the index of the first block that has a record from `target` on, or the block count.
    fn find_block(&self, target: Record) -> Result<u64, StorageError> {
        let (mut low, mut high) = (0, self.header.get_block_count());
        let (mut low_key, mut high_key, mut read_count) = (0, u64::MAX, 0);
        while low < high {
            let offset = (u128::from(target.0 - low_key) * u128::from(high - low))
                .checked_div(u128::from(high_key - low_key))
                .filter(|_| read_count < INTERPOLATED_READ_COUNT || read_count % 2 == 1);
            let index = offset.map_or(low.midpoint(high), |offset| low + offset as u64);
            let index = index.min(high - 1);
            let records = self.read_block(index)?;
            match (records[0], records[records.len() - 1]) {
                (_, last) if last < target => (low, low_key) = (index + 1, last.0),
                (first, _) if first < target => return Ok(index),
                (first, _) => (high, high_key) = (index, first.0),
            }
            read_count += 1;
        }
        Ok(low)
    }

    /// Lists the first `limit` positions from `from` whose records have `key`.
    pub fn find_positions(
        &self,
        key: u64,
        from: u64,
        limit: usize,
    ) -> Result<Vec<u64>, StorageError> {
        let mut positions = Vec::new();
        for block_index in self.find_block((key, from))?..self.header.get_block_count() {
            for record in
                self.read_block(block_index)?.into_iter().filter(|record| *record >= (key, from))
            {
                if record.0 != key || positions.len() == limit {
                    return Ok(positions);
                }
                positions.push(record.1);
            }
        }
        Ok(positions)
    }

    /// Yields the records in order. It passes the first error to `report_error` and ends.
    pub fn iter_records(
        &self,
        report_error: impl Fn(StorageError),
    ) -> impl Iterator<Item = Record> {
        (0..self.header.get_block_count())
            .map_while(move |index| self.read_block(index).map_err(&report_error).ok())
            .flatten()
    }
}
