//! One immutable file of the account index: the sorted records of a range of positions.
//!
//! The file has a header, then one frame for each [block](super::block) of records. Only the last
//! frame is shorter, so a look-up searches the frames and needs nothing in memory. Keys are hashes, so
//! interpolation finds a frame in about four reads, whatever the length of the run.
//!
//! The last frame's checksum has a seed of its own. A truncated file therefore fails at the first
//! read that depends on its end.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use super::block::{
    BLOCK_BYTES, FIXED_RECORD_BYTES, decode_block, decode_fixed_block, encode_block,
};
use crate::StorageError;
use crate::frame::{FRAME_OVERHEAD, Format, append_frame, parse_frame};
use crate::volume::{File, StagedFile, Volume, format_path};

pub const DIRECTORY: &str = "history";
pub const EXTENSION: &str = "accounts";
/// Files of earlier format versions have records of a fixed size, and no special last seed.
const FIRST_PACKED_VERSION: u32 = 6;
const FRAME_BYTES: u64 = (FRAME_OVERHEAD + BLOCK_BYTES) as u64;
/// A merge reads and writes this many blocks with one system call.
const BLOCKS_PER_TRANSFER: u64 = 16;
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
    fn get_seed(&self, block_index: u64, is_last: bool) -> u32 {
        (self.positions.end ^ block_index) as u32 ^ u32::from(is_last) << 31
    }

    /// Returns an upper bound. Accounts that recur reduce the size to a quarter.
    pub fn estimate_file_bytes(&self) -> u64 {
        self.record_count.div_ceil((BLOCK_BYTES / FIXED_RECORD_BYTES) as u64) * FRAME_BYTES
    }
}

/// Writes a run of the sorted `records` under a temporary name.
pub fn stage_run(
    volume: &Volume,
    header: &Header,
    records: impl Iterator<Item = Record>,
) -> Result<StagedFile, StorageError> {
    let (mut records, mut block_indices, mut block) = (records.peekable(), 0.., Vec::new());
    let transfers = std::iter::from_fn(|| {
        records.peek()?;
        let mut bytes = Vec::with_capacity((BLOCKS_PER_TRANSFER * FRAME_BYTES) as usize);
        for block_index in block_indices.by_ref().take(BLOCKS_PER_TRANSFER as usize) {
            block.clear();
            encode_block(&mut block, header.positions.start, &mut records);
            let is_last = records.peek().is_none();
            block.resize(if is_last { block.len() } else { BLOCK_BYTES }, 0);
            append_frame(&mut bytes, header.get_seed(block_index, is_last), |body| {
                body.extend(&block)
            });
            if is_last {
                break;
            }
        }
        Some(bytes)
    });
    let parts = std::iter::once(Format::Accounts.encode_header(header)).chain(transfers);
    volume.stage_file(&get_run_path(header.positions.start), parts)
}

/// Atomically and durably makes `staged` the run at `start`.
pub fn publish_run(volume: &Volume, staged: StagedFile, start: u64) -> Result<(), StorageError> {
    staged.rename_to(volume, &get_run_path(start))?;
    volume.sync_directory(DIRECTORY)
}

pub struct Run {
    pub header: Header,
    file: File,
    /// The offsets of all frames after the header.
    frames: Range<u64>,
    is_packed: bool,
}

impl Run {
    pub fn open(volume: &Volume, start: u64) -> Result<Self, StorageError> {
        let file = volume.open_file(&get_run_path(start))?;
        let (header, version, header_length): (Header, _, _) =
            file.read_versioned_header(Format::Accounts)?;
        let frames = header_length..file.get_length()?;
        let run = Self { header, file, frames, is_packed: version >= FIRST_PACKED_VERSION };
        let fixed_length = u128::from(run.get_block_count()) * FRAME_OVERHEAD as u128
            + u128::from(run.header.record_count) * FIXED_RECORD_BYTES as u128;
        if run.header.positions.start != start
            || run.header.positions.is_empty()
            || run.frames.is_empty()
            || !(run.is_packed || u128::from(run.frames.end - run.frames.start) == fixed_length)
        {
            return Err(run.file.report_corruption(0));
        }
        Ok(run)
    }

    fn get_block_count(&self) -> u64 {
        self.frames.end.saturating_sub(self.frames.start).div_ceil(FRAME_BYTES)
    }

    /// Returns the records of up to `count` blocks from `first_index`. Each block has at least one.
    fn read_blocks(&self, first_index: u64, count: u64) -> Result<Vec<Record>, StorageError> {
        let offset = self.frames.start + first_index * FRAME_BYTES;
        let length = (count * FRAME_BYTES).min(self.frames.end - offset) as usize;
        let bytes = self.file.read_bytes(offset, length)?;
        let decode = if self.is_packed { decode_block } else { decode_fixed_block };
        let mut records = Vec::with_capacity(length / 2);
        for (frame, index) in bytes.chunks(FRAME_BYTES as usize).zip(first_index..) {
            let is_last = self.is_packed && index + 1 == self.get_block_count();
            let previous_count = records.len();
            parse_frame(frame, self.header.get_seed(index, is_last))
                .and_then(|body| decode(body, self.header.positions.start, &mut records))
                .filter(|()| records.len() > previous_count)
                .ok_or_else(|| {
                    self.file.report_corruption(self.frames.start + index * FRAME_BYTES)
                })?;
        }
        Ok(records)
    }

    /// Returns the index of the first block that has a record from `target` on, or the block count.
    fn find_block(&self, target: Record) -> Result<u64, StorageError> {
        let (mut low, mut high) = (0, self.get_block_count());
        let (mut low_key, mut high_key, mut read_count) = (0, u64::MAX, 0);
        while low < high {
            let offset = (u128::from(target.0 - low_key) * u128::from(high - low))
                .checked_div(u128::from(high_key - low_key))
                .filter(|_| read_count < INTERPOLATED_READ_COUNT || read_count % 2 == 1);
            let index = offset.map_or(low.midpoint(high), |offset| low + offset as u64);
            let index = index.min(high - 1);
            let records = self.read_blocks(index, 1)?;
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
        for block_index in self.find_block((key, from))?..self.get_block_count() {
            for record in self
                .read_blocks(block_index, 1)?
                .into_iter()
                .filter(|record| *record >= (key, from))
            {
                if record.0 != key || positions.len() == limit {
                    return Ok(positions);
                }
                positions.push(record.1);
            }
        }
        Ok(positions)
    }

    /// Yields consecutive nonempty parts of all records.
    pub fn iter_parts(&self) -> impl Iterator<Item = Result<Vec<Record>, StorageError>> {
        let first_indices = (0..self.get_block_count()).step_by(BLOCKS_PER_TRANSFER as usize);
        first_indices.map(|index| self.read_blocks(index, BLOCKS_PER_TRANSFER))
    }
}
