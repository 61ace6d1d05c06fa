//! One append-only bucket of the replay window.
//!
//! A bucket's hashes and chunks are those of a [`crate::MerkleVector`] of `(id, position)` with pages
//! of [`IDS_PER_PAGE`]. Each full subtree of height 2 is an immutable [`Segment`], which can leave
//! the memory.

use std::sync::Arc;

use arrayvec::ArrayVec;
use handoff_types::{DecodeError, Hash, Position, TransactionId};

use crate::chunk::{Chunk, ChunkContent};
use crate::segment::{IDS_PER_PAGE, ITEM_BYTES, Item, SEGMENT_LENGTH, Segment, hash_pages};
use crate::vector::{FAN_OUT, Hashed, hash_branch, hash_page};

const CHUNK_LENGTH: usize = FAN_OUT * SEGMENT_LENGTH;

pub fn get_item_id(item: &Item) -> &[u8; 32] {
    item.first_chunk().expect("an item starts with an id")
}

#[derive(Clone, Default)]
pub struct Bucket {
    segments: Vec<Arc<Segment>>,
    /// The items after the last segment. Every page but the last is full.
    pages: Vec<Arc<Hashed<ArrayVec<Item, IDS_PER_PAGE>>>>,
}

impl Bucket {
    pub fn get_length(&self) -> usize {
        let unsealed_count = self
            .pages
            .split_last()
            .map_or(0, |(last, full)| full.len() * IDS_PER_PAGE + last.len());
        self.segments.len() * SEGMENT_LENGTH + unsealed_count
    }

    pub fn get_segments(&self) -> &[Arc<Segment>] {
        &self.segments
    }

    /// Returns the position in item `index` if that item has `id`.
    pub fn match_item(&self, index: usize, id: &TransactionId) -> Option<Position> {
        let item = match self.segments.get(index / SEGMENT_LENGTH) {
            Some(segment) => segment.read_item(index % SEGMENT_LENGTH),
            None => {
                let index = index - self.segments.len() * SEGMENT_LENGTH;
                *self.pages.get(index / IDS_PER_PAGE)?.get(index % IDS_PER_PAGE)?
            }
        };
        let position = Position(u64::from_le_bytes(*item.last_chunk()?));
        (*get_item_id(&item) == id.0).then_some(position)
    }

    /// Appends `ids`, with consecutive positions from `first_position`.
    pub fn push_ids(&mut self, ids: &[TransactionId], first_position: Position) {
        self.push_items(ids.iter().zip(first_position.0..).map(|(id, position)| {
            let mut item = [0; ITEM_BYTES];
            item[..32].copy_from_slice(&id.0);
            item[32..].copy_from_slice(&position.to_le_bytes());
            item
        }));
    }

    fn push_items(&mut self, items: impl Iterator<Item = Item>) {
        let mut items = items.peekable();
        while items.peek().is_some() {
            match self.pages.last_mut().filter(|page| !page.is_full()) {
                Some(page) => {
                    let page = Hashed::make_mut(page);
                    page.extend(items.by_ref().take(page.remaining_capacity()));
                }
                None => self.pages.push(Hashed::new(items.by_ref().take(IDS_PER_PAGE).collect())),
            }
            if self.get_length().is_multiple_of(SEGMENT_LENGTH) {
                let mut items = Vec::with_capacity(SEGMENT_LENGTH);
                self.pages.drain(..).for_each(|page| items.extend_from_slice(&page));
                self.segments.push(Segment::new(items));
            }
        }
    }

    /// Passes consecutive runs of all items to `visit`.
    pub fn visit_items(&self, mut visit: impl FnMut(&[Item])) {
        self.segments.iter().for_each(|segment| visit(&segment.read_items()));
        self.pages.iter().for_each(|page| visit(page));
    }

    pub fn get_chunk_count(&self) -> u32 {
        self.get_length().div_ceil(CHUNK_LENGTH) as u32
    }

    pub fn get_chunk(&self, chunk_index: u32) -> Option<Chunk> {
        (chunk_index < self.get_chunk_count()).then(|| {
            let segments = self.segments[chunk_index as usize * FAN_OUT..].iter().take(FAN_OUT);
            let pages = if segments.len() < FAN_OUT { self.pages.clone() } else { Vec::new() };
            Chunk(Box::new(Self { segments: segments.cloned().collect(), pages }))
        })
    }

    pub fn decode_chunk(bytes: &[u8]) -> Result<Chunk, DecodeError> {
        let (items, excess) = bytes.as_chunks::<ITEM_BYTES>();
        if !excess.is_empty() || items.len() > CHUNK_LENGTH {
            return Err(DecodeError(format!(
                "the chunk has {} bytes, expected at most {CHUNK_LENGTH} items of {ITEM_BYTES}",
                bytes.len()
            )));
        }
        let (full, rest) = items.as_chunks::<SEGMENT_LENGTH>();
        let segments = full.iter().map(|items| Segment::new(items.to_vec())).collect();
        let mut chunk = Self { segments, pages: Vec::new() };
        chunk.push_items(rest.iter().copied());
        Ok(Chunk(Box::new(chunk)))
    }

    /// Returns `None` if a chunk is of another type, is empty, or follows one that is not full.
    pub fn from_chunks(chunks: Vec<Chunk>) -> Option<Self> {
        let mut bucket = Self::default();
        for chunk in chunks {
            let chunk: Self = chunk.into_content()?;
            if chunk.get_length() == 0 || !bucket.get_length().is_multiple_of(CHUNK_LENGTH) {
                return None;
            }
            bucket.segments.extend(chunk.segments);
            bucket.pages = chunk.pages;
        }
        Some(bucket)
    }
}

/// A chunk is a bucket of at most [`CHUNK_LENGTH`] items.
impl ChunkContent for Bucket {
    fn compute_hash(&self, _buffer: &mut Vec<u8>) -> Hash {
        let pages = self.pages.iter();
        let page_hashes: Vec<_> =
            pages.map(|page| page.cache_hash(|items| hash_page(items.as_flattened()))).collect();
        let last_hash = (!page_hashes.is_empty()).then(|| hash_pages(&page_hashes));
        hash_branch(self.segments.iter().map(|segment| segment.compute_hash()).chain(last_hash))
    }

    fn encode_content(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(self.get_length() * ITEM_BYTES);
        self.visit_items(|items| bytes.extend_from_slice(items.as_flattened()));
        bytes
    }
}

#[cfg(test)]
mod tests {
    use handoff_types::Randomness;

    use super::*;
    use crate::MerkleVector;
    use crate::segment::SpillFile;

    #[test]
    fn a_bucket_has_the_chunks_of_a_vector_before_and_after_a_spill() {
        let mut vector = MerkleVector::<(TransactionId, Position), IDS_PER_PAGE>::default();
        let (mut bucket, mut randomness) = (Bucket::default(), Randomness::from_seed(1));
        let describe_chunk = |chunk: Option<Chunk>| {
            chunk.map(|chunk| (chunk.0.compute_hash(&mut Vec::new()), chunk.0.encode_content()))
        };
        let boundaries = [IDS_PER_PAGE, 256, SEGMENT_LENGTH, CHUNK_LENGTH, 2 * CHUNK_LENGTH];
        for length in boundaries.into_iter().flat_map(|boundary| boundary - 1..=boundary + 1) {
            for index in vector.get_length()..length {
                let item = (TransactionId(randomness.sample_bytes()), Position(index as u64 * 3));
                bucket.push_ids(&[item.0], item.1);
                vector.push_item(item);
            }
            if length > CHUNK_LENGTH {
                SpillFile::new(tempfile::tempfile().unwrap())
                    .spill_segments(bucket.get_segments())
                    .unwrap();
                assert!(bucket.get_segments().iter().all(|segment| !segment.is_resident()));
            }
            let mut decoded = Vec::new();
            for index in 0..=vector.get_chunk_count() {
                let expected = describe_chunk(vector.get_chunk(index));
                assert!(describe_chunk(bucket.get_chunk(index)) == expected, "length {length}");
                decoded.extend(expected.map(|(_, bytes)| Bucket::decode_chunk(&bytes).unwrap()));
            }
            let decoded = Bucket::from_chunks(decoded).unwrap();
            for (index, (id, position)) in vector.iter_from(0).enumerate() {
                assert_eq!(bucket.match_item(index, id), Some(*position));
                assert_eq!(decoded.match_item(index, id), Some(*position));
                assert_eq!(decoded.match_item(index + 1, id), None);
            }
        }
    }

    #[test]
    fn a_chunk_with_a_partial_item_or_too_many_items_is_refused() {
        for length in [ITEM_BYTES + 1, (CHUNK_LENGTH + 1) * ITEM_BYTES] {
            assert!(Bucket::decode_chunk(&vec![0; length]).is_err());
        }
    }
}
