//! Filling a gap with whole segments, from any number of threads.
//!
//! Pages are verified and encoded without a lock, and the three files of their segment are written
//! under temporary names. The writer's lock is held only to rename and publish them, so appends do
//! not wait for the transfer.

use std::ops::Range;

use handoff_types::merkle::{Frontier, hash_leaf};
use handoff_types::{ChainId, Hash};

use super::index::{IndexContent, encode_index};
use super::page::verify_leaves;
use super::segment::{GROUP_LEVEL, Summary, append_entry, get_id_key};
use super::{History, LogPage, PageError};
use crate::StorageError;
use crate::frame::Format;
use crate::volume::StagedFile;

/// [`History::insert_page`] gives a page of at least this many entries a segment of its own.
pub(super) const MIN_IMPORTED_PAGE_LENGTH: usize = 1 << 15;
const TYPICAL_FRAME_BYTES: usize = 210;

/// The entries of a [`LogPage`] that belongs to a trusted log, in the form of a segment's files.
pub struct VerifiedPage {
    /// The log before the first entry, and after the last.
    first_frontier: Frontier,
    last_frontier: Frontier,
    frames: Vec<u8>,
    /// The id key and the frame's length of each entry.
    entries: Vec<(u32, u32)>,
    /// The completed nodes of at least [`GROUP_LEVEL`].
    nodes: Vec<Hash>,
    min_expiry_ms: u64,
    max_expiry_ms: u64,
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
        let mut verified = Self {
            first_frontier: page.frontier.clone(),
            last_frontier: page.frontier.clone(),
            frames: Vec::with_capacity(count * TYPICAL_FRAME_BYTES),
            entries: Vec::with_capacity(count),
            nodes: Vec::new(),
            min_expiry_ms: u64::MAX,
            max_expiry_ms: 0,
        };
        if count == 0 || size.saturating_sub(page.frontier.get_size()) < count as u64 {
            return Err(PageError::Invalid { size, root });
        }
        for entry in &page.entries {
            let (body, offset) = (&entry.transaction.body, verified.frames.len());
            let id_key = get_id_key(&body.compute_id(chain_id));
            let leaf_hash = hash_leaf(append_entry(&mut verified.frames, id_key, entry));
            verified.entries.push((id_key, (verified.frames.len() - offset) as u32));
            verified.min_expiry_ms = verified.min_expiry_ms.min(body.expires_at_ms);
            verified.max_expiry_ms = verified.max_expiry_ms.max(body.expires_at_ms);
            // The frontier before the last entry binds all earlier ones.
            let frontier = &mut verified.last_frontier;
            if verified.entries.len() == count
                && !verify_leaves(frontier, &[leaf_hash], &page.right_siblings, (size, root))
            {
                return Err(PageError::Invalid { size, root });
            }
            frontier.append_leaf_with(leaf_hash, |level, node| {
                verified.nodes.extend((level >= GROUP_LEVEL).then_some(*node));
            });
        }
        Ok(verified)
    }

    pub fn get_positions(&self) -> Range<u64> {
        self.first_frontier.get_size()..self.last_frontier.get_size()
    }
}

/// Returns the index of the consecutive `pages` after a header of `header_length` bytes, unless their
/// file would exceed 4 GiB.
fn build_index(pages: &[VerifiedPage], header_length: usize) -> Option<IndexContent> {
    let start = pages.first()?.first_frontier.get_size();
    let mut summary = Summary {
        positions: start..start,
        file_length: header_length as u32,
        min_expiry_ms: pages.iter().map(|page| page.min_expiry_ms).min()?,
        max_expiry_ms: pages.iter().map(|page| page.max_expiry_ms).max()?,
    };
    let (mut group_offsets, mut id_keys) = (Vec::new(), Vec::new());
    for (id_key, length) in pages.iter().flat_map(|page| &page.entries) {
        if summary.get_group_index(summary.positions.end) == group_offsets.len() {
            group_offsets.push(summary.file_length);
        }
        id_keys.push(*id_key);
        summary.positions.end += 1;
        summary.file_length = summary.file_length.checked_add(*length)?;
    }
    let mut nodes = pages[0].first_frontier.get_peaks().to_vec();
    nodes.extend(pages.iter().flat_map(|page| &page.nodes));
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
        if pages.windows(2).any(|pair| pair[0].last_frontier != pair[1].first_frontier)
            || !self.0.state.read().is_vacant(&positions)
        {
            return Ok(false);
        }
        self.compare_frontier(&first.first_frontier)?;
        let header = Format::Entries.encode_header(&first.first_frontier);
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
        self.release_unproven_if_extended()?;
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
