//! An immutable run of the replay window's items, in memory or in a temporary file.
//!
//! All states share a segment, so spilling it frees its memory for all of them. A spilled page is
//! followed by a checksum whose seed differs for each write, because the file is never synced: after a
//! failed writeback, a read returns the slot's previous segment. A page that cannot be read back stops
//! the process, which could otherwise execute a transaction twice. A restart does not use the file.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, OnceLock};

use arc_swap::ArcSwap;
use handoff_crypto::hash_messages;
use handoff_types::Hash;

use crate::vector::{FAN_OUT, PAGE_TAG, hash_branch};

pub const IDS_PER_PAGE: usize = 32;
pub const SEGMENT_LENGTH: usize = FAN_OUT * FAN_OUT * IDS_PER_PAGE;
pub const ITEM_BYTES: usize = 40;
const PAGE_BYTES: usize = IDS_PER_PAGE * ITEM_BYTES;
const FRAME_BYTES: usize = PAGE_BYTES + 4;
const PAGES_PER_SEGMENT: usize = SEGMENT_LENGTH / IDS_PER_PAGE;
const SLOT_BYTES: u64 = (PAGES_PER_SEGMENT * FRAME_BYTES) as u64;

/// The encoding of a transaction id and its position.
pub type Item = [u8; ITEM_BYTES];

/// Returns the root of a subtree of height 2.
pub fn hash_pages(page_hashes: &[Hash]) -> Hash {
    hash_branch(page_hashes.chunks(FAN_OUT).map(|hashes| hash_branch(hashes.iter().copied())))
}

/// The part of a [`SpillFile`] that holds one segment.
struct Slot {
    file: Arc<File>,
    offset: u64,
    /// The checksum seed of page 0. The seeds count the pages that were written to the file.
    first_seed: u32,
    free_offsets: Sender<u64>,
}

impl Slot {
    /// Two seeds never give one page the same checksum.
    fn compute_checksum(&self, page_index: usize, page: &[u8]) -> [u8; 4] {
        let seed = self.first_seed.wrapping_add(page_index as u32);
        let mut hasher = crc32fast::Hasher::new_with_initial(seed);
        hasher.update(page);
        hasher.finalize().to_le_bytes()
    }

    fn read_pages(&self, first_index: usize, page_count: usize) -> Vec<Item> {
        let get_offset = |page_index| self.offset + (page_index * FRAME_BYTES) as u64;
        let (mut frames, offset) = (vec![0; page_count * FRAME_BYTES], get_offset(first_index));
        if let Err(error) = self.file.read_exact_at(&mut frames, offset) {
            panic!("cannot read the replay window's temporary file at offset {offset}: {error}");
        }
        let mut items = Vec::with_capacity(page_count * IDS_PER_PAGE);
        for (frame, page_index) in frames.chunks(FRAME_BYTES).zip(first_index..) {
            let (page, checksum) = frame.split_at(PAGE_BYTES);
            assert!(
                checksum == self.compute_checksum(page_index, page),
                "the replay window's temporary file is corrupt at offset {}",
                get_offset(page_index)
            );
            items.extend_from_slice(page.as_chunks().0);
        }
        items
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.free_offsets.send(self.offset).ok();
    }
}

enum Content {
    Resident(Arc<Vec<Item>>),
    Spilled(Slot),
}

pub struct Segment {
    hash: OnceLock<Hash>,
    /// A reader never waits for the thread that spills, which has a low priority.
    content: ArcSwap<Content>,
}

impl Segment {
    /// `items` has [`SEGMENT_LENGTH`] elements.
    pub fn new(items: Vec<Item>) -> Arc<Self> {
        let content = ArcSwap::from_pointee(Content::Resident(Arc::new(items)));
        Arc::new(Self { hash: OnceLock::new(), content })
    }

    pub fn is_resident(&self) -> bool {
        matches!(**self.content.load(), Content::Resident(_))
    }

    pub fn read_item(&self, index: usize) -> Item {
        match &**self.content.load() {
            Content::Resident(items) => items[index],
            Content::Spilled(slot) => {
                slot.read_pages(index / IDS_PER_PAGE, 1)[index % IDS_PER_PAGE]
            }
        }
    }

    pub fn read_items(&self) -> Arc<Vec<Item>> {
        match &**self.content.load() {
            Content::Resident(items) => items.clone(),
            Content::Spilled(slot) => Arc::new(slot.read_pages(0, PAGES_PER_SEGMENT)),
        }
    }

    /// Like [`crate::Hashed`], it never waits for another thread to compute the hash.
    pub fn compute_hash(&self) -> Hash {
        self.hash.get().copied().unwrap_or_else(|| {
            let items = self.read_items();
            let pages = items.as_flattened().chunks(PAGE_BYTES);
            let hash = hash_pages(&hash_messages(pages, |page, message| {
                message.push(PAGE_TAG);
                message.extend_from_slice(page);
            }));
            *self.hash.get_or_init(|| hash)
        })
    }
}

/// One file for all spilled segments. A new segment reuses the slot of one that was dropped.
pub struct SpillFile {
    file: Arc<File>,
    length: u64,
    next_seed: u32,
    free_offsets: (Sender<u64>, Receiver<u64>),
}

impl SpillFile {
    /// `file` must be empty.
    pub(crate) fn new(file: File) -> Self {
        Self { file: Arc::new(file), length: 0, next_seed: 0, free_offsets: channel() }
    }

    /// Whether no segment is in the file, so that dropping it frees its space.
    pub(crate) fn is_unused(&self) -> bool {
        Arc::strong_count(&self.file) == 1
    }

    fn allocate_slot(&mut self) -> Slot {
        let (sender, receiver) = &self.free_offsets;
        let offset = receiver.try_recv().unwrap_or(self.length);
        self.length = self.length.max(offset + SLOT_BYTES);
        let first_seed = self.next_seed;
        self.next_seed = first_seed.wrapping_add(PAGES_PER_SEGMENT as u32);
        Slot { file: self.file.clone(), offset, first_seed, free_offsets: sender.clone() }
    }

    /// After an error, the segments that were not written stay in memory.
    pub(crate) fn spill_segments(&mut self, segments: &[Arc<Segment>]) -> io::Result<()> {
        let mut frames = Vec::new();
        for segment in segments {
            // This caches the hash, so that no state root reads the file.
            segment.compute_hash();
            let slot = self.allocate_slot();
            frames.clear();
            for (index, page) in segment.read_items().as_flattened().chunks(PAGE_BYTES).enumerate()
            {
                let checksum = slot.compute_checksum(index, page);
                frames.extend_from_slice(page);
                frames.extend_from_slice(&checksum);
            }
            self.file.write_all_at(&frames, slot.offset)?;
            segment.content.store(Arc::new(Content::Spilled(slot)));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "corrupt at offset 1284")]
    fn a_corrupt_page_is_never_returned() {
        let segments = [Segment::new(vec![[7; ITEM_BYTES]; SEGMENT_LENGTH])];
        let file = tempfile::tempfile().unwrap();
        SpillFile::new(file.try_clone().unwrap()).spill_segments(&segments).unwrap();
        file.write_all_at(&[8], FRAME_BYTES as u64 + 100).unwrap();
        segments[0].read_item(IDS_PER_PAGE);
    }

    #[test]
    #[should_panic(expected = "corrupt at offset 0")]
    fn the_previous_segment_of_a_slot_is_never_returned_after_a_lost_write() {
        let file = tempfile::tempfile().unwrap();
        let mut spill_file = SpillFile::new(file.try_clone().unwrap());
        spill_file.spill_segments(&[Segment::new(vec![[7; ITEM_BYTES]; SEGMENT_LENGTH])]).unwrap();
        let mut previous_bytes = vec![0; SLOT_BYTES as usize];
        file.read_exact_at(&mut previous_bytes, 0).unwrap();
        let segments = [Segment::new(vec![[8; ITEM_BYTES]; SEGMENT_LENGTH])];
        spill_file.spill_segments(&segments).unwrap();
        file.write_all_at(&previous_bytes, 0).unwrap();
        segments[0].read_item(0);
    }

    #[test]
    fn one_file_holds_every_spill_and_reuses_the_slots_of_dropped_segments() {
        let file = tempfile::tempfile().unwrap();
        let (mut spill_file, mut kept) = (SpillFile::new(file.try_clone().unwrap()), Vec::new());
        for byte in 0..200 {
            let segments =
                [byte, 255].map(|byte| Segment::new(vec![[byte; ITEM_BYTES]; SEGMENT_LENGTH]));
            spill_file.spill_segments(&segments).unwrap();
            kept.push(segments[0].clone());
        }
        assert_eq!(file.metadata().unwrap().len(), 201 * SLOT_BYTES);
        assert!(
            kept.drain(..)
                .zip(0..)
                .all(|(segment, byte)| segment.read_item(9) == [byte; ITEM_BYTES])
        );
        assert!(spill_file.is_unused());
    }

    #[test]
    fn a_failed_write_leaves_the_segment_in_memory() {
        let segments = [Segment::new(vec![[7; ITEM_BYTES]; SEGMENT_LENGTH])];
        let file = tempfile::NamedTempFile::new().unwrap();
        assert!(
            SpillFile::new(File::open(file.path()).unwrap()).spill_segments(&segments).is_err()
        );
        assert!(segments[0].is_resident());
        assert_eq!(segments[0].read_item(5), [7; ITEM_BYTES]);
    }
}
