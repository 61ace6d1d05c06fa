//! The index file of a sealed history segment. It can be rebuilt only from intact entries, so a
//! backup file holds the same bytes.
//!
//! After the header, four arrays form one byte string, stored in frames of [`PAGE_BYTES`] so that
//! any part can be read and verified alone: bucket boundaries, group boundaries, Merkle nodes, and
//! `(id key, entry index)` pairs sorted into buckets by the key's low byte.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_types::Hash;

use super::segment::Summary;
use super::shards::get_segment_path;
use crate::StorageError;
use crate::frame::{FRAME_OVERHEAD, Format, append_frame, parse_frame};
use crate::volume::{File, Volume};

pub const INDEX_EXTENSION: &str = "index";
pub const BACKUP_EXTENSION: &str = "backup";
const PAGE_BYTES: usize = 1024;
const FRAME_BYTES: usize = FRAME_OVERHEAD + PAGE_BYTES;
const BUCKET_COUNT: usize = 256;
const GROUPS_OFFSET: usize = 4 * (BUCKET_COUNT + 1);

pub fn get_index_path(volume: &Volume, start: u64) -> String {
    get_segment_path(volume, (start, INDEX_EXTENSION))
}

pub fn get_backup_path(volume: &Volume, start: u64) -> String {
    get_segment_path(volume, (start, BACKUP_EXTENSION))
}

/// Returns the content of the index or backup file at `path`, after verifying all of its checksums.
pub fn read_verified_index(
    volume: &Volume,
    path: &str,
    start: u64,
) -> Result<Vec<u8>, StorageError> {
    let IndexFile { file, header, pages_offset } = IndexFile::open_path(volume, path, start)?;
    let entry_count = (header.summary.positions.end - start) as usize;
    let page_count = (header.pairs_offset as usize + 8 * entry_count).div_ceil(PAGE_BYTES);
    let bytes = file.read_bytes(0, pages_offset as usize + page_count * FRAME_BYTES)?;
    let mut frames = bytes[pages_offset as usize..].chunks(FRAME_BYTES).enumerate();
    match frames
        .find(|(index, frame)| parse_frame(frame, get_page_seed(&header.summary, *index)).is_none())
    {
        Some((index, _)) => {
            Err(file.report_corruption(pages_offset + (index * FRAME_BYTES) as u64))
        }
        None => Ok(bytes),
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    summary: Summary,
    nodes_offset: u32,
    pairs_offset: u32,
}

fn get_page_seed(summary: &Summary, page_index: usize) -> u32 {
    summary.positions.start as u32 ^ page_index as u32
}

pub fn encode_index(
    summary: &Summary,
    nodes: &[Hash],
    group_offsets: &[u32],
    id_keys: &[u32],
) -> Vec<u8> {
    let mut boundaries = [0u32; BUCKET_COUNT + 1];
    id_keys.iter().for_each(|key| boundaries[*key as usize % BUCKET_COUNT + 1] += 1);
    (1..=BUCKET_COUNT).for_each(|bucket| boundaries[bucket] += boundaries[bucket - 1]);

    let words = boundaries.iter().chain(group_offsets).chain([&summary.file_length]);
    let mut bytes: Vec<u8> = words.flat_map(|word| word.to_le_bytes()).collect();
    let nodes_offset = bytes.len() as u32;
    bytes.extend(nodes.iter().flat_map(|node| node.0));
    let pairs_offset = bytes.len();
    bytes.resize((pairs_offset + 8 * id_keys.len()).next_multiple_of(PAGE_BYTES), 0);
    for (key, index) in id_keys.iter().zip(0u64..) {
        let next = &mut boundaries[*key as usize % BUCKET_COUNT];
        let pair = (index << 32 | u64::from(*key)).to_le_bytes();
        bytes[pairs_offset + 8 * *next as usize..][..8].copy_from_slice(&pair);
        *next += 1;
    }

    let header =
        Header { summary: summary.clone(), nodes_offset, pairs_offset: pairs_offset as u32 };
    let mut file = Format::Index.encode_header(&header);
    for (index, page) in bytes.chunks(PAGE_BYTES).enumerate() {
        append_frame(&mut file, get_page_seed(summary, index), |body| body.extend_from_slice(page));
    }
    file
}

/// The arrays of an index, as in [`super::segment::OpenIndex`].
pub struct IndexContent {
    pub summary: Summary,
    pub nodes: Vec<Hash>,
    pub group_offsets: Vec<u32>,
    pub id_keys: Vec<u32>,
}

pub struct IndexFile {
    file: File,
    header: Header,
    pages_offset: u64,
}

impl IndexFile {
    pub fn open(volume: &Volume, start: u64) -> Result<Self, StorageError> {
        Self::open_path(volume, &get_index_path(volume, start), start)
    }

    fn open_path(volume: &Volume, path: &str, start: u64) -> Result<Self, StorageError> {
        let file = volume.open_file(path)?;
        let (header, pages_offset): (Header, _) = file.read_header(Format::Index)?;
        if header.summary.positions.start != start {
            return Err(file.report_corruption(0));
        }
        Ok(Self { file, header, pages_offset })
    }

    pub fn read_content(self) -> Result<IndexContent, StorageError> {
        let summary = &self.header.summary;
        let Range { start, end } = summary.positions;
        let mut id_keys = vec![0; (end - start) as usize];
        let pairs = self.read_words(self.header.pairs_offset as usize, 2 * id_keys.len())?;
        pairs.chunks(2).for_each(|pair| id_keys[pair[1] as usize] = pair[0]);
        Ok(IndexContent {
            nodes: self.read_nodes(0..summary.count_nodes(end))?,
            group_offsets: self.read_words(GROUPS_OFFSET, summary.get_group_index(end - 1) + 1)?,
            id_keys,
            summary: self.header.summary,
        })
    }

    pub fn into_summary(self) -> Summary {
        self.header.summary
    }

    fn read_bytes(&self, offset: usize, length: usize) -> Result<Vec<u8>, StorageError> {
        let pages = offset / PAGE_BYTES..(offset + length).div_ceil(PAGE_BYTES);
        let file_offset = self.pages_offset + (pages.start * FRAME_BYTES) as u64;
        let frames = self.file.read_bytes(file_offset, pages.len() * FRAME_BYTES)?;
        let mut bytes = Vec::with_capacity(frames.len());
        for (frame, index) in frames.chunks(FRAME_BYTES).zip(pages) {
            let page = parse_frame(frame, get_page_seed(&self.header.summary, index));
            bytes.extend_from_slice(page.ok_or_else(|| self.file.report_corruption(file_offset))?);
        }
        bytes.drain(..offset % PAGE_BYTES);
        bytes.truncate(length);
        Ok(bytes)
    }

    fn read_words(&self, offset: usize, count: usize) -> Result<Vec<u32>, StorageError> {
        let bytes = self.read_bytes(offset, 4 * count)?;
        Ok(bytes.as_chunks().0.iter().copied().map(u32::from_le_bytes).collect())
    }

    pub fn read_group_range(&self, group_index: usize) -> Result<Range<u32>, StorageError> {
        let offsets = self.read_group_offsets(group_index, 1)?;
        Ok(offsets[0]..offsets[1])
    }

    /// Returns the starts of `count` groups from `first_index`, and the end of the last.
    pub fn read_group_offsets(
        &self,
        first_index: usize,
        count: usize,
    ) -> Result<Vec<u32>, StorageError> {
        self.read_words(GROUPS_OFFSET + 4 * first_index, count + 1)
    }

    pub fn read_nodes(&self, indices: Range<usize>) -> Result<Vec<Hash>, StorageError> {
        let offset = self.header.nodes_offset as usize + 32 * indices.start;
        let bytes = self.read_bytes(offset, 32 * indices.len())?;
        Ok(bytes.as_chunks().0.iter().copied().map(Hash).collect())
    }

    /// Lists the indices of the entries with `id_key`.
    pub fn find_entries(&self, id_key: u32) -> Result<Vec<u32>, StorageError> {
        let bucket = self.read_words(4 * (id_key as usize % BUCKET_COUNT), 2)?;
        let offset = self.header.pairs_offset as usize + 8 * bucket[0] as usize;
        let pairs = self.read_words(offset, 2 * (bucket[1] - bucket[0]) as usize)?;
        Ok(pairs.chunks(2).filter(|pair| pair[0] == id_key).map(|pair| pair[1]).collect())
    }
}
