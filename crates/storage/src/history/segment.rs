//! A run of consecutive log entries in one file.
//!
//! The file has a header with the Merkle frontier at its first position, then one
//! [frame](super::entry_frame) for each entry. Entries are read in *groups*, aligned runs of 64
//! positions. The index has the offset of each group, the Merkle nodes that cover at least a group, and the id
//! keys. It is in memory while the segment is open, and in a second file once it is sealed.

use std::ops::{Range, RangeInclusive};

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_types::merkle::Frontier;
use handoff_types::{Hash, LogEntry, TransactionId};

use super::entry_frame::{EntriesHeader, EntryEncoding, EntryFrame};
use super::index::{IndexContent, IndexFile};
use super::index_batch::IndexBatch;
use super::prefix::PrefixIndex;
use super::shards::get_segment_path;
use crate::StorageError;
use crate::frame::{FRAME_OVERHEAD, Format, get_frame_length};
use crate::volume::{File, Volume};

pub const DIRECTORY: &str = "history";
pub const ENTRIES_EXTENSION: &str = "entries";
/// A partial read of a group includes this many further entries, since their sizes vary.
const PREFIX_MARGIN_ENTRIES: u64 = 2;
pub const GROUP_LEVEL: u32 = 6;
/// Their offsets take a quarter of a page of the index.
const LOCATED_GROUP_COUNT: u64 = 64;

pub fn get_entries_path(volume: &Volume, start: u64) -> String {
    get_segment_path(volume, (start, ENTRIES_EXTENSION))
}

/// Returns the first 32 bits of the digest in `id`.
pub fn get_id_key(id: &TransactionId) -> u32 {
    u32::from_le_bytes([id.0[6], id.0[7], id.0[8], id.0[9]])
}

/// Returns the first position of the group after the one with `position`.
pub fn get_group_end(position: u64) -> u64 {
    ((position >> GROUP_LEVEL) + 1) << GROUP_LEVEL
}

/// An entry to store.
#[derive(Clone, Copy)]
pub struct Record<'a> {
    pub entry: &'a LogEntry,
    pub id: &'a TransactionId,
    pub leaf_hash: &'a Hash,
}

/// What memory holds of every segment.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    pub positions: Range<u64>,
    pub file_length: u32,
    pub min_expiry_ms: u64,
    pub max_expiry_ms: u64,
}

impl Summary {
    /// Describes a segment without entries, whose header has `file_length` bytes.
    pub fn new(start: u64, file_length: u32) -> Self {
        Self { positions: start..start, file_length, min_expiry_ms: u64::MAX, max_expiry_ms: 0 }
    }

    pub fn get_expiries_ms(&self) -> RangeInclusive<u64> {
        self.min_expiry_ms..=self.max_expiry_ms
    }

    /// Fails if the entries file is missing or truncated.
    pub fn check_length(&self, volume: &Volume) -> Result<(), StorageError> {
        let file = volume.open_file(&get_entries_path(volume, self.positions.start))?;
        let length = file.get_length()?;
        if length < self.file_length.into() { Err(file.report_corruption(length)) } else { Ok(()) }
    }

    /// Returns the index among the stored nodes of the one of `level` that ends before position `end`.
    pub fn find_node_index(&self, level: u32, end: u64) -> Option<usize> {
        let Range { start, end: segment_end } = self.positions;
        if start >> level << level == end && start >> level & 1 == 1 {
            Some(end.count_ones() as usize - 1)
        } else if level >= GROUP_LEVEL && start < end && end <= segment_end {
            Some(self.count_nodes(end - 1) + (level - GROUP_LEVEL) as usize)
        } else {
            None
        }
    }

    /// Counts the nodes that the index has once the segment reaches position `end`.
    pub fn count_nodes(&self, end: u64) -> usize {
        let start = self.positions.start;
        start.count_ones() as usize + (count_stored_nodes(end) - count_stored_nodes(start)) as usize
    }

    /// Returns the index in this segment of the group with `position`.
    pub fn get_group_index(&self, position: u64) -> usize {
        ((position >> GROUP_LEVEL) - (self.positions.start >> GROUP_LEVEL)) as usize
    }

    /// Returns this segment's positions in the group with `position`.
    pub fn get_group_positions(&self, position: u64) -> Range<u64> {
        let start = position >> GROUP_LEVEL << GROUP_LEVEL;
        start.max(self.positions.start)..get_group_end(position).min(self.positions.end)
    }
}

/// The index of a segment that can grow.
pub struct OpenIndex {
    pub file: File,
    pub encoding: EntryEncoding,
    pub full_length: u64,
    pub frontier: Frontier,
    /// The peaks of the frontier at the first position, then the nodes of at least
    /// [`GROUP_LEVEL`] in the order of their completion.
    pub nodes: Vec<Hash>,
    pub group_offsets: Vec<u32>,
    /// One for each entry.
    pub id_keys: Vec<u32>,
}

pub struct Segment {
    pub summary: Summary,
    /// `None` once the segment is sealed.
    pub open: Option<Box<OpenIndex>>,
}

/// Why a scan stopped.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ScanEnd {
    /// The scan reached the end of the file or of the requested positions.
    Complete,
    InvalidEntry,
    ReadError,
}

/// Counts the nodes of at least [`GROUP_LEVEL`] in a tree of `size` leaves.
fn count_stored_nodes(size: u64) -> u64 {
    let group_count = size >> GROUP_LEVEL;
    2 * group_count - u64::from(group_count.count_ones())
}

impl Segment {
    pub fn get_start(&self) -> u64 {
        self.summary.positions.start
    }

    pub fn create(volume: &Volume, frontier: Frontier) -> Result<Self, StorageError> {
        let header = EntriesHeader::new(frontier);
        let bytes = header.encode_frame();
        let path = get_entries_path(volume, header.frontier.get_size());
        Ok(Self::new(volume, volume.create_file(&path, [&bytes])?, bytes.len() as u32, header))
    }

    fn new(volume: &Volume, file: File, file_length: u32, header: EntriesHeader) -> Self {
        let EntriesHeader { frontier, encoding } = header;
        let summary = Summary::new(frontier.get_size(), file_length);
        let open = OpenIndex {
            file,
            encoding,
            full_length: volume.sample_segment_bytes(),
            nodes: frontier.get_peaks().to_vec(),
            frontier,
            group_offsets: Vec::new(),
            id_keys: Vec::new(),
        };
        Self { summary, open: Some(Box::new(open)) }
    }

    /// Rebuilds the index from the entries, up to the first invalid or unreadable one or position
    /// `end`. It skips the entries that `prefix` covers, if that belongs to this file, and those that
    /// the index `sealed` covers.
    ///
    /// The scan writes the valid entries again, because a failed sync may have left them only in the
    /// page cache, where the next sync would skip them.
    pub fn scan(
        volume: &Volume,
        start: u64,
        end: u64,
        prefix: Option<PrefixIndex>,
        sealed: Option<IndexContent>,
    ) -> Result<(Self, ScanEnd), StorageError> {
        const READ_BYTES: u64 = 1 << 20;
        let file = volume.open_file(&get_entries_path(volume, start))?;
        let file_length = file.get_length()?;
        let prefix = prefix.filter(|prefix| prefix.summary.positions.start == start);
        let prefixes = [
            prefix.and_then(|prefix| prefix.limit_extent(end, file_length)),
            sealed.and_then(|content| PrefixIndex::from_whole_groups(content, end, file_length)),
        ];
        let prefix =
            prefixes.into_iter().flatten().max_by_key(|prefix| prefix.summary.positions.end);
        let mut segment = match prefix {
            Some(prefix) => prefix.into_segment(volume, file.clone()),
            None => {
                let (header, header_length): (EntriesHeader, _) =
                    file.read_header(Format::Entries)?;
                if header.frontier.get_size() != start {
                    return Err(file.report_corruption(0));
                }
                Self::new(volume, file.clone(), header_length as u32, header)
            }
        };
        loop {
            let offset = u64::from(segment.summary.file_length);
            let length = (file_length - offset).min(READ_BYTES) as usize;
            let bytes = file.read_readable_bytes(offset, length)?;
            let frontier = &segment.open.as_ref().expect("the segment is open").frontier;
            let mut batch = IndexBatch::new(frontier.clone());
            let mut entries = Vec::new();
            for frame in parse_entries(&bytes, segment.summary.positions.end..end) {
                let entry = frame.decode_entry().ok_or_else(|| file.report_corruption(offset))?;
                batch.add_entry(&entry, frame.id_key, frame.get_length());
                entries.push(entry);
            }
            batch.add_leaves(&LogEntry::compute_leaf_hashes(&entries));
            segment.index_entries(&batch);
            let valid_length = (u64::from(segment.summary.file_length) - offset) as usize;
            if valid_length > 0 {
                file.write_paced(offset, &bytes[..valid_length])?;
            } else if length == 0 || segment.summary.positions.end == end {
                return Ok((segment, ScanEnd::Complete));
            } else if bytes.len() == length {
                return Ok((segment, ScanEnd::InvalidEntry));
            } else if segment.summary.positions.is_empty() {
                return Err(StorageError::Unreadable {
                    path: get_entries_path(volume, start),
                    offset,
                });
            } else {
                return Ok((segment, ScanEnd::ReadError));
            }
        }
    }

    /// Adds the entries that were written at the end of the file. The segment must be open.
    pub fn index_entries(&mut self, batch: &IndexBatch) {
        let (summary, open) = (&mut self.summary, self.open.as_mut().expect("the segment is open"));
        batch.extend_index(summary, &mut open.group_offsets, &mut open.id_keys);
        open.nodes.extend_from_slice(&batch.nodes);
        open.frontier.clone_from(&batch.frontier);
    }

    pub fn open_index(&self, volume: &Volume) -> Result<IndexFile, StorageError> {
        IndexFile::open(volume, self.summary.positions.start)
    }

    /// Returns the node of `level` that ends before position `end`, if the index has it.
    pub fn find_node(
        &self,
        volume: &Volume,
        level: u32,
        end: u64,
    ) -> Result<Option<Hash>, StorageError> {
        let Some(index) = self.summary.find_node_index(level, end) else { return Ok(None) };
        Ok(self.read_nodes(volume, index..index + 1)?.pop())
    }

    /// Returns the frontier before the first position.
    pub fn read_first_frontier(&self, volume: &Volume) -> Result<Frontier, StorageError> {
        let start = self.summary.positions.start;
        let peaks = self.read_nodes(volume, 0..start.count_ones() as usize)?;
        Ok(Frontier::from_peaks(start, peaks).expect("there is one peak for each set bit"))
    }

    /// Returns the header of the entries file, without reading that file.
    pub fn recover_header(&self, volume: &Volume) -> Result<EntriesHeader, StorageError> {
        let frontier = self.read_first_frontier(volume)?;
        Ok(match &self.open {
            Some(open) => EntriesHeader { frontier, encoding: open.encoding },
            None => EntriesHeader::from_length(
                frontier,
                self.open_index(volume)?.read_group_range(0)?.start,
            ),
        })
    }

    fn read_nodes(
        &self,
        volume: &Volume,
        indices: Range<usize>,
    ) -> Result<Vec<Hash>, StorageError> {
        match &self.open {
            Some(open) => Ok(open.nodes[indices].to_vec()),
            None => self.open_index(volume)?.read_nodes(indices),
        }
    }

    /// Lists the positions whose ids have `id_key`.
    pub fn find_positions(&self, volume: &Volume, id_key: u32) -> Result<Vec<u64>, StorageError> {
        let indices = match &self.open {
            Some(open) if !open.id_keys.contains(&id_key) => Vec::new(),
            Some(open) => {
                let keys = open.id_keys.iter().zip(0..);
                keys.filter(|(key, _)| **key == id_key).map(|(_, index)| index).collect()
            }
            None => self.open_index(volume)?.find_entries(id_key)?,
        };
        let start = self.summary.positions.start;
        Ok(indices.into_iter().map(|index| start + u64::from(index)).collect())
    }

    /// Returns the file and the byte range of the group with `position`.
    pub fn locate_group(
        &self,
        volume: &Volume,
        position: u64,
    ) -> Result<(File, Range<u32>), StorageError> {
        let index = self.summary.get_group_index(position);
        let Some(open) = &self.open else {
            let file = volume.open_file(&get_entries_path(volume, self.summary.positions.start))?;
            return Ok((file, self.open_index(volume)?.read_group_range(index)?));
        };
        let end = open.group_offsets.get(index + 1).unwrap_or(&self.summary.file_length);
        Ok((open.file.clone(), open.group_offsets[index]..*end))
    }

    /// Reads the entries at the increasing `positions` of a sealed segment. It opens each file once
    /// and verifies only the requested frames, whose checksums cover their positions.
    ///
    /// Returns `None` on any failure, which [`Segment::read_group`] then diagnoses.
    pub fn read_scattered(&self, volume: &Volume, positions: &[u64]) -> Option<Vec<LogEntry>> {
        let index = self.open.is_none().then(|| self.open_index(volume))?.ok()?;
        let file =
            volume.open_file(&get_entries_path(volume, self.summary.positions.start)).ok()?;
        let first_index = self.summary.get_group_index(*positions.first()?);
        let group_count = self.summary.get_group_index(*positions.last()?) + 1 - first_index;
        let offsets = index.read_group_offsets(first_index, group_count).ok()?;
        let mut entries = Vec::with_capacity(positions.len());
        for group in
            positions.chunk_by(|first, second| first >> GROUP_LEVEL == second >> GROUP_LEVEL)
        {
            let group_index = self.summary.get_group_index(group[0]) - first_index;
            let range = offsets[group_index]..offsets[group_index + 1];
            let Range { start, end } = self.summary.get_group_positions(group[0]);
            let read_prefix = |length| {
                decode_frames(&file.read_bytes(range.start.into(), length).ok()?, start, group)
            };
            // Copying dominates, so the read ends where the last entry would if all had one size.
            let prefix_count =
                (group[group.len() - 1] + 1 + PREFIX_MARGIN_ENTRIES).min(end) - start;
            let estimated_length = range.len() * prefix_count as usize / (end - start) as usize;
            entries.extend(read_prefix(estimated_length).or_else(|| read_prefix(range.len()))?);
        }
        Some(entries)
    }

    /// Reads the group with `position`. The inner error is damage to its entries. The outer one is
    /// damage to the index, or the truncation of a sealed file.
    pub fn read_group(
        &self,
        volume: &Volume,
        position: u64,
    ) -> Result<Result<Group, GroupError>, StorageError> {
        let (file, range) = self.locate_group(volume, position)?;
        self.read_located_group(&file, range, position)
    }

    /// Like [`Segment::read_group`], and reuses `locations` or replaces them. It spares each later
    /// group of a sealed segment two opens and the reads of the index.
    pub fn read_next_group(
        &self,
        volume: &Volume,
        position: u64,
        locations: &mut Option<GroupLocations>,
    ) -> Result<Result<Group, GroupError>, StorageError> {
        if self.open.is_some() {
            return self.read_group(volume, position);
        }
        let locations = match locations.take() {
            Some(known) if known.positions.contains(&position) => locations.insert(known),
            _ => locations.insert(self.locate_groups(volume, position)?),
        };
        let index =
            ((position >> GROUP_LEVEL) - (locations.positions.start >> GROUP_LEVEL)) as usize;
        let range = locations.offsets[index]..locations.offsets[index + 1];
        self.read_located_group(&locations.file, range, position)
    }

    /// Locates up to [`LOCATED_GROUP_COUNT`] groups of a sealed segment from the one with `position`.
    fn locate_groups(
        &self,
        volume: &Volume,
        position: u64,
    ) -> Result<GroupLocations, StorageError> {
        let start = self.summary.get_group_positions(position).start;
        let last_position = start + ((LOCATED_GROUP_COUNT - 1) << GROUP_LEVEL);
        let end = get_group_end(last_position).min(self.summary.positions.end);
        let [first_index, last_index] =
            [start, end - 1].map(|position| self.summary.get_group_index(position));
        let file = volume.open_file(&get_entries_path(volume, self.summary.positions.start))?;
        let offsets = self
            .open_index(volume)?
            .read_group_offsets(first_index, last_index + 1 - first_index)?;
        Ok(GroupLocations { positions: start..end, file, offsets })
    }

    fn read_located_group(
        &self,
        file: &File,
        range: Range<u32>,
        position: u64,
    ) -> Result<Result<Group, GroupError>, StorageError> {
        let bytes = match file.read_bytes(range.start.into(), range.len()) {
            // A scan of the last segment would shorten the log under its writer.
            Err(StorageError::Corrupt { .. }) if self.open.is_some() => {
                return Ok(Err(GroupError::Corrupt));
            }
            Err(StorageError::Unreadable { .. }) => return Ok(Err(GroupError::Unreadable)),
            result => result?,
        };
        let positions = self.summary.get_group_positions(position);
        let mut offset = 0;
        let entries: Vec<_> = parse_entries(&bytes, positions.clone())
            .map(|frame| {
                offset += frame.get_length();
                offset - frame.get_length() + FRAME_OVERHEAD..offset
            })
            .collect();
        let is_complete = entries.len() as u64 == positions.end - positions.start;
        Ok(is_complete.then_some(Group { positions, bytes, entries }).ok_or(GroupError::Corrupt))
    }
}

/// Decodes the entries at the increasing `positions` from `frames`, which begin at position `start`.
fn decode_frames(mut frames: &[u8], mut start: u64, positions: &[u64]) -> Option<Vec<LogEntry>> {
    let decode_frame = |&position: &u64| {
        for _ in std::mem::replace(&mut start, position)..position {
            frames = frames.get(get_frame_length(frames)?..)?;
        }
        EntryFrame::parse(frames, position)?.decode_entry()
    };
    positions.iter().map(decode_frame).collect()
}

/// Yields the frames of `positions`, up to the first invalid one.
pub fn parse_entries(
    mut bytes: &[u8],
    positions: Range<u64>,
) -> impl Iterator<Item = EntryFrame<'_>> {
    positions.map_while(move |position| {
        EntryFrame::parse(bytes, position).inspect(|frame| bytes = &bytes[frame.get_length()..])
    })
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum GroupError {
    Corrupt,
    /// The read failed, so the entries may be intact.
    Unreadable,
}

/// The open entries file of a sealed segment, and the offsets of consecutive groups in it.
pub struct GroupLocations {
    positions: Range<u64>,
    file: File,
    /// The start of each group, and the end of the last.
    offsets: Vec<u32>,
}

/// Entries whose checksums are verified.
pub struct Group {
    pub positions: Range<u64>,
    bytes: Vec<u8>,
    entries: Vec<Range<usize>>,
}

impl Group {
    pub fn get_frame(&self, position: u64) -> EntryFrame<'_> {
        let body = &self.bytes[self.entries[(position - self.positions.start) as usize].clone()];
        EntryFrame::from_body(body, position).expect("each frame of a group was parsed")
    }
}
