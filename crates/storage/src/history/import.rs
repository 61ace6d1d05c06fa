//! Filling a gap with whole segments, from any number of threads.
//!
//! Pages are verified and encoded without a lock, and the three files of their segment are written
//! under temporary names. The writer's lock is held only to rename and publish them, so appends do
//! not wait for the transfer.

use std::ops::Range;

use handoff_types::merkle::Frontier;
use handoff_types::{ChainId, Hash, LogEntry};

use super::entry_frame::{EntriesHeader, EntryEncoding};
use super::index::{IndexContent, encode_index};
use super::index_batch::IndexBatch;
use super::page::verify_leaves;
use super::segment::{Summary, get_id_key};
use super::{History, LogPage, PageError};
use crate::StorageError;
use crate::volume::StagedFile;

/// [`History::insert_page`] gives a page of at least this many entries a segment of its own.
pub(super) const MIN_IMPORTED_PAGE_LENGTH: usize = 1 << 15;
const TYPICAL_FRAME_BYTES: usize = 170;

/// The entries of a [`LogPage`] that belongs to a trusted log, in the form of a segment's files.
pub struct VerifiedPage {
    /// The log before the first entry.
    first_frontier: Frontier,
    frames: Vec<u8>,
    batch: IndexBatch,
}

/// The files of a sealed segment, under temporary names.
pub(super) struct StagedSegment {
    pub summary: Summary,
    pub entries: StagedFile,
    pub index: StagedFile,
    pub backup: Option<StagedFile>,
}

impl VerifiedPage {
    /// Fails unless the frontier and all entries of `page` belong to the log of `size` entries with `root`.
    pub fn new(
        chain_id: &ChainId,
        page: &LogPage,
        size: u64,
        root: Hash,
    ) -> Result<Self, PageError> {
        let count = page.entries.len();
        if count == 0 || size.saturating_sub(page.frontier.get_size()) < count as u64 {
            return Err(PageError::Invalid { size, root });
        }
        let leaf_hashes = LogEntry::compute_leaf_hashes(&page.entries);
        let (earlier_leaves, last_leaf) = leaf_hashes.split_at(count - 1);
        let mut batch = IndexBatch::new(page.frontier.clone());
        batch.add_leaves(earlier_leaves);
        // The frontier before the last entry binds all earlier ones.
        if !verify_leaves(&batch.frontier, last_leaf, &page.right_siblings, (size, root)) {
            return Err(PageError::Invalid { size, root });
        }
        batch.add_leaves(last_leaf);
        let mut frames = Vec::with_capacity(count * TYPICAL_FRAME_BYTES);
        for (entry, id) in page.entries.iter().zip(LogEntry::compute_ids(chain_id, &page.entries)) {
            let id_key = get_id_key(&id);
            batch.add_entry(
                entry,
                id_key,
                EntryEncoding::Short.append_entry(&mut frames, id_key, entry),
            );
        }
        Ok(Self { first_frontier: page.frontier.clone(), frames, batch })
    }

    pub fn get_positions(&self) -> Range<u64> {
        self.first_frontier.get_size()..self.batch.frontier.get_size()
    }
}

/// Returns the index of the consecutive `pages` after a header of `header_length` bytes, unless their
/// file would exceed 4 GiB.
fn build_index(pages: &[VerifiedPage], header_length: usize) -> Option<IndexContent> {
    let start = pages.first()?.first_frontier.get_size();
    let frame_bytes: usize = pages.iter().map(|page| page.frames.len()).sum();
    u32::try_from(header_length + frame_bytes).ok()?;
    let mut summary = Summary::new(start, header_length as u32);
    let (mut group_offsets, mut id_keys) = (Vec::new(), Vec::new());
    let mut nodes = pages[0].first_frontier.get_peaks().to_vec();
    for VerifiedPage { batch, .. } in pages {
        batch.extend_index(&mut summary, &mut group_offsets, &mut id_keys);
        nodes.extend_from_slice(&batch.nodes);
    }
    Some(IndexContent { summary, nodes, group_offsets, id_keys })
}

impl History {
    /// Stores `pages` as one sealed segment, which is durable after [`History::sync`].
    ///
    /// Returns false and stores nothing unless they are consecutive, no file may hold any of their
    /// positions, and the files can be written. [`History::insert_page`] handles all of those cases.
    pub fn import_pages(&self, pages: &[VerifiedPage]) -> Result<bool, StorageError> {
        let Some((first, last)) = pages.first().zip(pages.last()) else { return Ok(false) };
        let positions = first.get_positions().start..last.get_positions().end;
        if pages.windows(2).any(|pair| pair[0].batch.frontier != pair[1].first_frontier)
            || !self.0.state.read().is_vacant(&positions)
        {
            return Ok(false);
        }
        self.compare_frontier(&first.first_frontier)?;
        let header = EntriesHeader::new(first.first_frontier.clone()).encode_frame();
        let Some(index) = build_index(pages, header.len()) else { return Ok(false) };
        let parts = std::iter::once(&header).chain(pages.iter().map(|page| &page.frames));
        let segment = match self.stage_segment(parts, index) {
            Ok(segment) => segment,
            Err(error) => {
                tracing::warn!(%error, "cannot write a restored history segment");
                return self.0.volume.check_failure().map(|()| false);
            }
        };
        let is_stored = self.lock_writer()?.insert_segment(segment)?;
        self.release_unproven()?;
        Ok(is_stored)
    }

    fn stage_segment<'a>(
        &self,
        parts: impl Iterator<Item = &'a Vec<u8>>,
        IndexContent { summary, nodes, group_offsets, id_keys }: IndexContent,
    ) -> Result<StagedSegment, StorageError> {
        let volume = self.0.volume.isolate_failures();
        let index = encode_index(&summary, &nodes, &group_offsets, &id_keys);
        // The shard of the segment may change until the writer is locked.
        let path = format!("history/{:020}", summary.positions.start);
        let stage_index = || volume.stage_file(&path, [&index]);
        let has_space = volume.has_space(index.len() as u64, u64::MAX);
        Ok(StagedSegment {
            entries: volume.stage_file(&path, parts)?,
            index: stage_index()?,
            backup: has_space.then(stage_index).transpose()?,
            summary,
        })
    }
}
