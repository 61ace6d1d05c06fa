//! One journal file: a header, then frames that hold a record or a marker, then any zeros of padding.
//!
//! A marker is written after each sync has returned, so a valid marker proves that every byte
//! before it was durable. An invalid frame is therefore corruption if a marker follows it anywhere
//! in the file or the journal's bounds include it, and a torn tail otherwise. Checksums are seeded
//! with a random salt, so that bytes in a block's payload cannot pass for a marker.
//!
//! After a failed sync, Linux keeps the unwritten pages readable but clean, so a later sync succeeds
//! without writing them. Recovery therefore writes the last marker and what follows it again.

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_types::{
    Block, CommitProof, Header as BlockHeader, exceeds_decoding_limit, planted_bug,
};

use super::JournalRecord;
use super::record::{decode_block_header, decode_record, encode_record};
use super::state::{RecordAddress, State};
use crate::StorageError;
use crate::frame::{FRAME_OVERHEAD, Format, append_frame, parse_frame};
use crate::volume::{File, PAGE_BYTES, Volume, WRITEBACK_BYTES, format_path};

pub(crate) const DIRECTORY: &str = "journal";
pub(crate) const EXTENSION: &str = "segment";
/// The one-byte bodies of markers. A record begins with a smaller byte.
const SYNCED_MARKER: u8 = 0xfe;
/// Also proves that the next segment was durable.
const SEALED_MARKER: u8 = 0xff;
const MARKER_BYTES: usize = FRAME_OVERHEAD + 1;
/// A new segment repeats the uncommitted blocks, and a vote waits for that. Its size therefore grows
/// with theirs, so that a heavy load repeats a smaller share of its bytes.
const REPEATED_BYTES_PER_SIZE_STEP: u64 = 512 << 10;
const MAX_SIZE_FACTOR: u64 = 4;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Header {
    number: u32,
    salt: u32,
    /// The durable length of segment `number - 1`.
    previous_length: u32,
}

impl Header {
    fn get_seed(&self, offset: u32) -> u32 {
        self.salt ^ offset
    }
}

pub fn get_path(segment: u32) -> String {
    format_path(DIRECTORY, segment.into(), EXTENSION)
}

pub fn list_segments(volume: &Volume) -> Result<Vec<u32>, StorageError> {
    let numbers = volume.list_numbers(DIRECTORY, EXTENSION)?;
    Ok(numbers.into_iter().filter_map(|number| number.try_into().ok()).collect())
}

/// Frames that follow the first `offset` bytes of a segment.
struct Buffer {
    header: Header,
    offset: u32,
    bytes: Vec<u8>,
    /// The newest frame, which may precede `offset`.
    last_frame: FramePrefix,
}

/// The offset of a frame, and its length and checksum as they are stored.
type FramePrefix = (u32, [u8; FRAME_OVERHEAD]);

impl Buffer {
    fn new(header: Header, offset: u32, bytes: Vec<u8>) -> Self {
        Self { header, offset, bytes, last_frame: FramePrefix::default() }
    }

    fn get_end(&self) -> u32 {
        u32::try_from(self.offset as usize + self.bytes.len()).expect("no segment reaches 4 GiB")
    }

    fn append_record(&mut self, record: &JournalRecord) -> RecordAddress {
        self.append_body(|body| encode_record(record, body))
    }

    fn append_marker(&mut self, marker: u8) {
        self.append_body(|body| body.push(marker));
    }

    fn append_body(&mut self, write_body: impl FnOnce(&mut Vec<u8>)) -> RecordAddress {
        let (offset, start) = (self.get_end(), self.bytes.len());
        append_frame(&mut self.bytes, self.header.get_seed(offset), write_body);
        self.last_frame = (offset, std::array::from_fn(|index| self.bytes[start + index]));
        RecordAddress { segment: self.header.number, offset }
    }

    fn advance(&mut self) {
        self.offset = self.get_end();
        self.bytes.clear();
    }
}

pub struct SegmentWriter {
    file: File,
    buffer: Buffer,
    has_unsynced_records: bool,
    synced_length: u32,
    /// The bytes before this offset are synced, or their writeback has started.
    writeback_offset: u32,
    full_length: u64,
    /// The length of the frames and the padding.
    file_length: u64,
    last_written_frame: FramePrefix,
}

impl SegmentWriter {
    /// Durably creates the segment after `previous`, with `records` in it.
    pub fn create(
        volume: &Volume,
        mut previous: Option<&mut Self>,
        records: &[JournalRecord],
    ) -> Result<(Self, Vec<RecordAddress>), StorageError> {
        let mut header = Header { number: 0, salt: volume.sample_salt(), previous_length: 0 };
        if let Some(previous) = &mut previous {
            previous.flush()?;
            previous.file.sync()?;
            header.number = previous.buffer.header.number + 1;
            header.previous_length = previous.buffer.offset;
        }
        let mut buffer = Buffer::new(header, 0, Format::Journal.encode_header(&header));
        let addresses = records.iter().map(|record| buffer.append_record(record)).collect();
        buffer.append_marker(SYNCED_MARKER);
        let file = volume.create_file(&get_path(header.number), [&buffer.bytes])?;
        buffer.advance();
        if let Some(previous) = previous {
            previous.write_marker(SEALED_MARKER)?;
        }
        let size_factor =
            (1 + u64::from(buffer.offset) / REPEATED_BYTES_PER_SIZE_STEP).min(MAX_SIZE_FACTOR);
        let full_length = u64::from(buffer.offset) + volume.sample_segment_bytes() * size_factor;
        let writer = Self {
            file,
            has_unsynced_records: false,
            synced_length: buffer.offset,
            writeback_offset: buffer.offset,
            file_length: buffer.offset.into(),
            last_written_frame: buffer.last_frame,
            buffer,
            full_length,
        };
        Ok((writer, addresses))
    }

    /// Returns the number of this segment and its durable length.
    pub fn get_synced_end(&self) -> (u32, u32) {
        (self.buffer.header.number, self.synced_length)
    }

    /// Whether the segment is full after `byte_count` more bytes.
    pub fn is_full_after(&self, byte_count: u64) -> bool {
        u64::from(self.buffer.offset) + byte_count >= self.full_length
    }

    pub fn get_padding_bytes(&self) -> u64 {
        self.file_length - u64::from(self.buffer.offset)
    }

    /// Durably appends about `byte_count` zeros, but none past the segment's full length.
    pub fn extend_padding(&mut self, byte_count: u64) -> Result<(), StorageError> {
        let end = (self.file_length + byte_count).min(self.full_length);
        if end <= self.file_length {
            return Ok(());
        }
        self.check_content()?;
        // One long write would be cached as one large folio, which each later write dirties whole.
        while self.file_length < end {
            let length = (PAGE_BYTES - self.file_length % PAGE_BYTES).min(end - self.file_length);
            self.file
                .write_bytes(self.file_length, &[0; PAGE_BYTES as usize][..length as usize])?;
            self.file_length += length;
        }
        self.file.sync()
    }

    /// Fails if another program has copied an earlier version of the file onto it. With padding,
    /// that version may have the same length.
    fn check_content(&self) -> Result<(), StorageError> {
        self.file.check_length(self.file_length)?;
        let (offset, prefix) = &self.last_written_frame;
        self.file.check_bytes((*offset).into(), prefix)
    }

    pub fn append(&mut self, record: &JournalRecord) -> RecordAddress {
        self.has_unsynced_records = true;
        self.buffer.append_record(record)
    }

    pub fn flush(&mut self) -> Result<(), StorageError> {
        if self.buffer.bytes.is_empty() {
            return Ok(());
        }
        self.check_content()?;
        self.write_buffer()
    }

    fn write_buffer(&mut self) -> Result<(), StorageError> {
        self.file.write_bytes(self.buffer.offset.into(), &self.buffer.bytes)?;
        self.file.record_append(self.buffer.offset.into()..self.buffer.get_end().into());
        self.buffer.advance();
        self.file_length = self.file_length.max(self.buffer.offset.into());
        self.last_written_frame = self.buffer.last_frame;
        Ok(())
    }

    /// Durably gives the segment this build's format version, so that earlier releases refuse it.
    ///
    /// The header is within one sector, and an overwrite needs no free space. Every start repeats
    /// it, because a failed sync may have left the new version only in the page cache.
    pub fn write_version(&self) -> Result<(), StorageError> {
        self.file.write_bytes(0, &Format::Journal.encode_header(&self.buffer.header))?;
        self.file.sync()
    }

    /// An observer never syncs. Without this, its first vote as a validator would wait for all that
    /// it had appended.
    pub fn pace_writeback(&mut self) {
        let range = u64::from(self.writeback_offset)..u64::from(self.buffer.offset);
        if range.end - range.start >= WRITEBACK_BYTES {
            self.writeback_offset = self.buffer.offset;
            self.file.start_writeback(range);
        }
    }

    /// Returns the number of bytes that became durable.
    pub fn sync(&mut self) -> Result<u64, StorageError> {
        let previous_length = self.synced_length;
        if self.has_unsynced_records {
            self.flush()?;
            if !planted_bug!("journal-without-sync") {
                self.file.sync()?;
            }
            (self.has_unsynced_records, self.writeback_offset) = (false, self.buffer.offset);
            self.synced_length = self.buffer.offset;
            if !planted_bug!("journal-without-sync") {
                self.write_marker(SYNCED_MARKER)?;
            }
        }
        Ok((self.synced_length - previous_length).into())
    }

    fn write_marker(&mut self, marker: u8) -> Result<(), StorageError> {
        self.buffer.append_marker(marker);
        self.flush()
    }
}

pub struct SegmentReader {
    file: File,
    header: Header,
    pub version: u32,
    first_offset: u32,
}

impl SegmentReader {
    pub fn open(volume: &Volume, segment: u32) -> Result<Self, StorageError> {
        let file = volume.open_file(&get_path(segment))?;
        let (header, version, first_offset): (Header, _, _) =
            file.read_versioned_header(Format::Journal)?;
        if header.number != segment {
            return Err(file.report_corruption(0));
        }
        Ok(Self { file, header, version, first_offset: first_offset as u32 })
    }

    fn decode_record(&self, offset: u32, body: &[u8]) -> Result<JournalRecord, StorageError> {
        decode_record(body).ok_or_else(|| self.file.report_corruption(offset.into()))
    }

    pub fn read_body(&self, offset: u32) -> Result<Vec<u8>, StorageError> {
        self.file.read_frame(offset.into(), self.header.get_seed(offset))
    }

    pub fn read_block(&self, offset: u32) -> Result<Block, StorageError> {
        match self.decode_record(offset, &self.read_body(offset)?)? {
            JournalRecord::Block(block) => Ok(block),
            _ => Err(self.file.report_corruption(offset.into())),
        }
    }

    /// Verifies the checksum of the whole block at `offset`, but does not decode its payload.
    pub fn read_block_header(&self, offset: u32) -> Result<BlockHeader, StorageError> {
        decode_block_header(&self.read_body(offset)?)
            .ok_or_else(|| self.file.report_corruption(offset.into()))
    }

    pub fn read_proof(&self, offset: u32) -> Result<CommitProof, StorageError> {
        match self.decode_record(offset, &self.read_body(offset)?)? {
            JournalRecord::Commit { proof, .. } => Ok(proof),
            _ => Err(self.file.report_corruption(offset.into())),
        }
    }

    /// Applies the records to `state`, up to the end of the file or a torn tail.
    fn scan(&self, state: &mut State) -> Result<Scan, StorageError> {
        let mut scan = Scan {
            length: self.first_offset,
            last_marker: None,
            tail_offset: 0,
            tail_bodies: Vec::new(),
            torn_bytes: 0,
        };
        state.begin_segment();
        loop {
            let offset = scan.length;
            let body = match self.read_body(offset) {
                Err(StorageError::Corrupt { .. }) => break,
                result => result?,
            };
            let length = (FRAME_OVERHEAD + body.len()) as u32;
            if let [marker] = body[..] {
                (scan.last_marker, scan.tail_offset) = (Some(marker), offset);
                scan.tail_bodies.clear();
            } else {
                let address = RecordAddress { segment: self.header.number, offset };
                match self.decode_record(offset, &body) {
                    // Release 0.3.0 stored a block before it checked the limits. No honest
                    // validator voted for such a block, so it cannot commit.
                    Err(_) if exceeds_decoding_limit::<JournalRecord>(&body) => {}
                    record => state.apply_record(record?, address),
                }
            }
            scan.length += length;
            scan.tail_bodies.push(body);
        }
        let remaining_bytes = self.file.get_length()? - u64::from(scan.length);
        let remainder = self.file.read_bytes(scan.length.into(), remaining_bytes as usize)?;
        // A segment is created with a marker.
        if scan.last_marker.is_none() || self.has_marker(scan.length, &remainder) {
            return Err(self.file.report_corruption(scan.length.into()));
        }
        scan.torn_bytes = count_unpadded_bytes(&remainder);
        Ok(scan)
    }

    /// Whether there is a marker anywhere in `bytes`, which begin at `offset`.
    fn has_marker(&self, offset: u32, bytes: &[u8]) -> bool {
        let mut candidates = bytes.windows(MARKER_BYTES).zip(offset..=u32::MAX);
        candidates.any(|(bytes, offset)| parse_frame(bytes, self.header.get_seed(offset)).is_some())
    }
}

/// Returns the length of `bytes` without its final zeros.
pub fn count_unpadded_bytes(bytes: &[u8]) -> usize {
    bytes.iter().rposition(|byte| *byte != 0).map_or(0, |index| index + 1)
}

struct Scan {
    /// The length of the valid frames.
    length: u32,
    last_marker: Option<u8>,
    /// The offset of the last marker, and the verified bodies of the frames from there.
    tail_offset: u32,
    tail_bodies: Vec<Vec<u8>>,
    /// The bytes between the valid frames and the padding.
    torn_bytes: usize,
}

/// Applies every segment to `state`, removes a torn tail and the padding, and makes what remains
/// durable. Fails if the valid frames end before `synced_end`.
pub fn recover_segments(
    volume: &Volume,
    synced_end: (u32, u32),
    state: &mut State,
) -> Result<SegmentWriter, StorageError> {
    let mut newest: Option<(SegmentReader, Scan)> = None;
    for segment in list_segments(volume)? {
        let reader = SegmentReader::open(volume, segment)?;
        if let Some((previous, scan)) = &newest
            && previous.header.number + 1 == segment
            && scan.length < reader.header.previous_length
        {
            return Err(previous.file.report_corruption(scan.length.into()));
        }
        let scan = reader.scan(state)?;
        newest = Some((reader, scan));
    }
    let Some((SegmentReader { file, header, .. }, scan)) = newest else {
        return Ok(SegmentWriter::create(volume, None, &[])?.0);
    };
    if scan.last_marker == Some(SEALED_MARKER) {
        return Err(StorageError::report_corruption(&get_path(header.number + 1), 0));
    }
    if (header.number, scan.length) < synced_end {
        return Err(file.report_corruption(scan.length.into()));
    }
    if let torn_bytes @ 1.. = scan.torn_bytes {
        tracing::warn!(path = file.get_path(), torn_bytes, "removing the journal's torn tail");
    }
    // After a failed sync, zeros in the page cache do not prove zeros on the disk.
    if file.get_length()? > u64::from(scan.length) {
        file.truncate(scan.length.into())?;
    }
    let mut buffer = Buffer::new(header, scan.tail_offset, Vec::new());
    for body in &scan.tail_bodies {
        buffer.append_body(|bytes| bytes.extend_from_slice(body));
    }
    // The segment does not count as full, so that a node can open a full disk and prune it.
    let full_length =
        volume.sample_segment_bytes().max(u64::from(scan.length) + MARKER_BYTES as u64 + 1);
    let mut writer = SegmentWriter {
        file,
        file_length: scan.length.into(),
        last_written_frame: buffer.last_frame,
        buffer,
        has_unsynced_records: false,
        // The loss of a final marker loses no record.
        synced_length: if scan.tail_bodies.len() > 1 { scan.length } else { scan.tail_offset },
        writeback_offset: scan.length,
        full_length,
    };
    // A marker would need free space at every start, so only the bounds record this sync.
    writer.write_buffer()?;
    writer.file.sync()?;
    Ok(writer)
}
