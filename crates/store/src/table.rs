//! An index: a sorted table whose hash authenticates each range of it, and so each absence.
//!
//! A table consists of *parts*, which are objects of at most 131,072 records. A part has a header and
//! pages of 1,024 records. The header is [`MAGIC`], the size of a record as a `u8`, the number of
//! records as a `u32`, and then `first record ‖ hash` for each of 128 pages, padded with zeros. The hash of the
//! header names the part. If a table has several parts, a parent table lists `first record ‖ hash` for each.

use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use handoff_crypto::hash_parts;
use handoff_types::Hash;

use crate::catalog::NodeId;
use crate::error::Result;
use crate::{StoredLog, names};

const MAGIC: &[u8; 8] = b"HOFFidx1";
const RECORD_BYTES: usize = 10;
const POINTER_BYTES: usize = RECORD_BYTES + size_of::<Hash>();
const PAGE_LENGTH: usize = 1024;
const MAX_PAGE_COUNT: usize = 128;
const POINTERS_OFFSET: usize = MAGIC.len() + 1 + 4;
const HEADER_BYTES: usize = POINTERS_OFFSET + MAX_PAGE_COUNT * POINTER_BYTES;

/// A 64-bit key and a 16-bit value, both big-endian.
pub type Record = [u8; RECORD_BYTES];

pub fn build_record(key: u64, value: u16) -> Record {
    let bytes = (u128::from(key) << 16 | u128::from(value)).to_be_bytes();
    *bytes.last_chunk().expect("a record is shorter than 16 bytes")
}

pub fn split_record(record: &Record) -> (u64, u16) {
    let [key @ .., high, low] = *record;
    (u64::from_be_bytes(key), u16::from_be_bytes([high, low]))
}

fn get_pointer_hash(pointer: &[u8]) -> Hash {
    Hash(*pointer.last_chunk().expect("a pointer ends with a hash"))
}

/// Returns the indices of the `pointers` whose targets may have a record in `range`.
fn select_pointers(
    pointers: &[[u8; POINTER_BYTES]],
    range: &RangeInclusive<Record>,
) -> Range<usize> {
    let count_up_to =
        |record: &Record| pointers.partition_point(|pointer| pointer[..RECORD_BYTES] <= record[..]);
    count_up_to(range.start()).saturating_sub(1)..count_up_to(range.end())
}

pub struct Part {
    pub hash: Hash,
    pub bytes: Bytes,
}

/// Encodes a table with the memory of one part.
pub struct TableWriter {
    record_bytes: usize,
    records: Vec<u8>,
    pointers: Vec<u8>,
}

impl Default for TableWriter {
    fn default() -> Self {
        Self { record_bytes: RECORD_BYTES, records: Vec::new(), pointers: Vec::new() }
    }
}

impl TableWriter {
    /// Appends a record that is greater than the last. Returns the part that it completes.
    pub fn push_record(&mut self, record: &[u8]) -> Option<Part> {
        self.records.extend_from_slice(record);
        (self.records.len() == MAX_PAGE_COUNT * PAGE_LENGTH * self.record_bytes)
            .then(|| self.encode_part())
    }

    fn encode_part(&mut self) -> Part {
        let mut bytes = Vec::with_capacity(HEADER_BYTES + self.records.len());
        bytes.extend(MAGIC.iter().chain([&(self.record_bytes as u8)]));
        bytes.extend(((self.records.len() / self.record_bytes) as u32).to_le_bytes());
        for page in self.records.chunks(PAGE_LENGTH * self.record_bytes) {
            bytes.extend(page[..RECORD_BYTES].iter().chain(&hash_parts(&[page]).0));
        }
        bytes.resize(HEADER_BYTES, 0);
        let hash = hash_parts(&[&bytes]);
        self.pointers.extend(bytes[POINTERS_OFFSET..][..RECORD_BYTES].iter().chain(&hash.0));
        bytes.append(&mut self.records);
        Part { hash, bytes: bytes.into() }
    }

    /// Returns the table's hash and its remaining parts, children first.
    pub fn finish_table(mut self) -> (Hash, Vec<Part>) {
        let has_open_part = !self.records.is_empty() || self.pointers.is_empty();
        let mut parts = Vec::from_iter(has_open_part.then(|| self.encode_part()));
        if self.pointers.len() == POINTER_BYTES {
            return (get_pointer_hash(&self.pointers), parts);
        }
        let mut parent = Self { record_bytes: POINTER_BYTES, ..Self::default() };
        parts.extend(
            self.pointers.chunks(POINTER_BYTES).filter_map(|pointer| parent.push_record(pointer)),
        );
        let (hash, parent_parts) = parent.finish_table();
        parts.extend(parent_parts);
        (hash, parts)
    }
}

/// Returns the hash and the parts of the table of `records`, which may be unsorted and repeated.
pub fn encode_table(mut records: Vec<(u64, u16)>) -> (Hash, Vec<Part>) {
    records.sort_unstable();
    records.dedup();
    let mut writer = TableWriter::default();
    let push_record = |(key, value)| writer.push_record(&build_record(key, value));
    let mut parts: Vec<_> = records.into_iter().filter_map(push_record).collect();
    let (hash, last_parts) = writer.finish_table();
    parts.extend(last_parts);
    (hash, parts)
}

/// A header that has the expected hash, so that [`TableWriter`] wrote it.
pub struct PartHeader(Bytes);

impl PartHeader {
    pub fn verify(bytes: Bytes, hash: Hash) -> Option<Self> {
        (bytes.len() == HEADER_BYTES && hash_parts(&[&bytes]) == hash).then_some(Self(bytes))
    }

    fn get_record_bytes(&self) -> usize {
        self.0[MAGIC.len()].into()
    }

    fn count_records(&self) -> usize {
        u32::from_le_bytes(*self.0[..POINTERS_OFFSET].last_chunk().expect("the count has 4 bytes"))
            as usize
    }

    fn get_pointers(&self) -> &[[u8; POINTER_BYTES]] {
        &self.0[POINTERS_OFFSET..].as_chunks().0[..self.count_records().div_ceil(PAGE_LENGTH)]
    }

    fn get_byte_range(&self, pages: Range<usize>) -> Range<usize> {
        let get_offset = |page: usize| {
            HEADER_BYTES + (page * PAGE_LENGTH).min(self.count_records()) * self.get_record_bytes()
        };
        get_offset(pages.start)..get_offset(pages.end)
    }
}

/// Reads the tables of one node of the catalog.
pub struct TableReader<'a> {
    pub log: &'a StoredLog,
    pub node: NodeId,
}

impl TableReader<'_> {
    fn read_header(&self, hash: Hash) -> Result<PartHeader> {
        let verify = |bytes| PartHeader::verify(bytes, hash).map(|header| header.0);
        let name = names::format_index_part(hash);
        let read = || self.log.read_verified_range(self.node, &name, 0..HEADER_BYTES, verify);
        self.log.read_cached(hash, read).map(PartHeader)
    }

    fn read_pages(&self, hash: Hash, header: &PartHeader, pages: Range<usize>) -> Result<Bytes> {
        let (range, pointers) =
            (header.get_byte_range(pages.clone()), &header.get_pointers()[pages]);
        let verify = |bytes: Bytes| {
            let mut pages = bytes.chunks(PAGE_LENGTH * header.get_record_bytes()).zip(pointers);
            pages
                .all(|(page, pointer)| hash_parts(&[page]) == get_pointer_hash(pointer))
                .then(|| bytes.clone())
        };
        let read = || {
            self.log.read_verified_range(self.node, &names::format_index_part(hash), range, verify)
        };
        match pointers {
            [] => Ok(Bytes::new()),
            [pointer] => self.log.read_cached(get_pointer_hash(pointer), read),
            _ => read(),
        }
    }

    /// Returns the increasing values of `key` in the table with `hash`.
    pub fn find_values(&self, hash: Hash, key: u64) -> Result<Vec<u16>> {
        let range = build_record(key, 0)..=build_record(key, u16::MAX);
        let header = self.read_header(hash)?;
        let bytes =
            self.read_pages(hash, &header, select_pointers(header.get_pointers(), &range))?;
        if header.get_record_bytes() == RECORD_BYTES {
            let records = bytes.as_chunks().0.iter().filter(|record| range.contains(*record));
            return Ok(records.map(|record| split_record(record).1).collect());
        }
        let (pointers, mut values) = (bytes.as_chunks().0, Vec::new());
        for pointer in &pointers[select_pointers(pointers, &range)] {
            values.extend(self.find_values(get_pointer_hash(pointer), key)?);
        }
        Ok(values)
    }

    /// Returns the next part's records in order, or `None` at the end. `unread_parts` is a stack that
    /// begins with the table's hash.
    pub fn read_next_records(&self, unread_parts: &mut Vec<Hash>) -> Result<Option<Vec<Record>>> {
        while let Some(hash) = unread_parts.pop() {
            let header = self.read_header(hash)?;
            let bytes = self.read_pages(hash, &header, 0..header.get_pointers().len())?;
            if header.get_record_bytes() == RECORD_BYTES {
                return Ok(Some(bytes.as_chunks().0.to_vec()));
            }
            unread_parts.extend(bytes.chunks(POINTER_BYTES).rev().map(get_pointer_hash));
        }
        Ok(None)
    }
}
