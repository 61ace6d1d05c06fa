//! Entries and proofs by position. Each reads a subtree's header and the groups that it needs.

use std::num::NonZeroU64;
use std::ops::Range;

use bytes::Bytes;
use handoff_storage::{MAX_ENTRY_PAGE_BYTES, ReadError, SUBTREE_LENGTH, list_siblings};
use handoff_types::merkle::Frontier;
use handoff_types::{Hash, LogEntry, Position, get_encoded_size};

use crate::bucket::Bucket;
use crate::catalog::{NodeId, get_subtree_positions};
use crate::error::Result;
use crate::subtree::{
    GROUP_LENGTH, GROUP_LEVEL, HEADER_BYTES, SUBTREE_LEVEL, SubtreeHeader, compute_root,
    decode_group, verify_group,
};
use crate::{StoredLog, names};

fn get_group_index(position: u64) -> usize {
    (position % SUBTREE_LENGTH) as usize / GROUP_LENGTH
}

/// Returns the groups that contain the nonempty `positions` of one subtree.
fn get_groups(positions: &Range<u64>) -> Range<usize> {
    get_group_index(positions.start)..get_group_index(positions.end - 1) + 1
}

/// Whether the size of `entries`, and not a gap, may have ended their page. The half of a group that a
/// proof needs never does.
fn may_fill_page(entries: &[LogEntry]) -> bool {
    entries.iter().map(get_encoded_size).sum::<usize>() > MAX_ENTRY_PAGE_BYTES * 3 / 4
}

impl StoredLog {
    /// Returns the end of the last complete subtree. No store has a later entry, so a query that
    /// needs one fails with the history's error for that entry, which tells whether to retry.
    pub(crate) fn get_storable_size(&self) -> u64 {
        self.history.count_subtrees() * SUBTREE_LENGTH
    }

    fn read_header(&self, index: u64, root: Hash) -> Result<SubtreeHeader> {
        let verify = |bytes: Bytes| SubtreeHeader::verify(bytes.clone(), root).map(|_| bytes);
        let (node, name) = (NodeId::from_subtree(index), names::format_subtree(index, root));
        let read = || self.read_verified_range(node, &name, 0..HEADER_BYTES, verify);
        self.read_cached(root, read).map(SubtreeHeader::from_verified)
    }

    /// Returns the entries of those of `groups` in the subtree `index` that fit a page, and at least the first.
    fn read_groups(&self, index: u64, groups: Range<usize>) -> Result<Vec<LogEntry>> {
        let node = NodeId::from_subtree(index);
        let (root, mut entries) = (self.read_root(node)?, Vec::new());
        let name = names::format_subtree(index, root);
        let read_with_header = |bucket: &Bucket, header: &SubtreeHeader| -> Result<_> {
            let groups = header.limit_groups(groups.clone(), MAX_ENTRY_PAGE_BYTES);
            let bytes = bucket.read_range(&name, header.get_byte_range(groups.clone()))?;
            let mut entries = Vec::new();
            for (bytes, root) in header.split_groups(groups, &bytes) {
                entries.extend(
                    verify_group(bytes, root).ok_or_else(|| bucket.report_alteration(&name))?,
                );
                self.cache.insert(root, Bytes::copy_from_slice(bytes));
            }
            Ok(entries)
        };
        let header = self.read_header(index, root)?;
        let page_groups = header.limit_groups(groups.clone(), MAX_ENTRY_PAGE_BYTES);
        let cached =
            page_groups.clone().map_while(|group| self.cache.get(&header.get_group_root(group)));
        entries.extend(cached.filter_map(|bytes| decode_group(&bytes, |_| {})).flatten());
        if entries.len() == page_groups.len() * GROUP_LENGTH {
            return Ok(entries);
        }
        self.read_any_store(node, |bucket| match read_with_header(bucket, &header) {
            // No root covers the offsets, which may be from an altered object in any store.
            Err(error) if error.is_damage() => {
                self.cache.remove(&root);
                let header =
                    SubtreeHeader::verify(bucket.read_range(&name, 0..HEADER_BYTES)?, root);
                read_with_header(bucket, &header.ok_or(error)?)
            }
            result => result,
        })
    }

    /// Returns the entries at the nonempty `positions` of one subtree, or as many of the first as fit a page.
    pub(crate) fn read_positions(&self, positions: Range<u64>) -> Result<Vec<LogEntry>> {
        let count = (positions.end - positions.start) as usize;
        let is_storable = positions.start < self.get_storable_size();
        match self.history.read_entry_page(Position(positions.start), count) {
            Ok(entries) if entries.len() == count || may_fill_page(&entries) => return Ok(entries),
            Err(error @ ReadError::Storage(_)) => return Err(error.into()),
            Err(error) if !is_storable => return Err(error.into()),
            Ok(entries) if !is_storable => {
                let position = Position(positions.start + entries.len() as u64);
                return Err(ReadError::Gap { position }.into());
            }
            _ => {}
        }
        let mut entries =
            self.read_groups(positions.start / SUBTREE_LENGTH, get_groups(&positions))?;
        entries.retain(|entry| positions.contains(&entry.position.0));
        Ok(entries)
    }

    /// Keeps the first of the `spans` of one subtree, and as many more as fit a page with it.
    pub(crate) fn limit_spans(&self, spans: &mut Vec<Range<u64>>) {
        let [first, _, ..] = &spans[..] else { return };
        let index = first.start / SUBTREE_LENGTH;
        let root = self.read_root(NodeId::from_subtree(index));
        // The read of the first span reports the error, unless the history has its entries.
        let Ok(header) = root.and_then(|root| self.read_header(index, root)) else {
            return spans.truncate(1);
        };
        let mut byte_count = 0;
        let fitting = spans.iter().take_while(|span| {
            byte_count +=
                get_groups(span).map(|group| header.get_group_bytes(group)).sum::<usize>();
            byte_count <= MAX_ENTRY_PAGE_BYTES
        });
        spans.truncate(fitting.count().max(1));
    }

    /// Returns from 1 to `limit` consecutive entries. It stops at the end of a subtree.
    pub fn read_entries(&self, from: Position, limit: usize) -> Result<Vec<LogEntry>> {
        let end = get_subtree_positions(from.0 / SUBTREE_LENGTH).end;
        self.read_positions(from.0..end.min(from.0 + limit.max(1) as u64))
    }

    pub fn read_entry(&self, position: Position) -> Result<LogEntry> {
        Ok(self.read_entries(position, 1)?.remove(0))
    }

    /// Returns the root of the `2^level` entries before position `end`.
    fn read_node(&self, level: u32, end: u64) -> Result<Hash> {
        match self.history.read_node(level, end) {
            Err(ReadError::Pruned { .. } | ReadError::Gap { .. })
                if level < SUBTREE_LEVEL && end <= self.get_storable_size() => {}
            result => return Ok(result?),
        }
        let (start, index) = (end - (1 << level), (end - 1) / SUBTREE_LENGTH);
        if level < GROUP_LEVEL {
            return Ok(compute_root(
                self.read_positions(start..end)?.iter().map(LogEntry::compute_leaf_hash),
            ));
        }
        let header = self.read_header(index, self.read_root(NodeId::from_subtree(index))?)?;
        let groups = get_group_index(start)..=get_group_index(end - 1);
        Ok(compute_root(groups.map(|group| header.get_group_root(group))))
    }

    /// Returns the root of `leaves`, whose start is a multiple of the largest power of two that `leaves` contains.
    pub fn read_range_root(&self, leaves: Range<u64>) -> Result<Hash> {
        let count = leaves.end - leaves.start;
        let levels = (0..u64::BITS).rev().filter(|level| count >> level & 1 == 1);
        let peaks =
            levels.map(|level| self.read_node(level, leaves.start + (count >> level << level)));
        let frontier = Frontier::from_peaks(count, peaks.collect::<Result<_>>()?);
        Ok(frontier.expect("there is one peak for each set bit").compute_root())
    }

    /// Fails unless the history serves a log of `size` entries, with `position` and without unproven ones.
    fn check_provable(&self, position: u64, size: u64) -> Result<()> {
        if position >= size || size > self.history.get_size() {
            return Err(ReadError::PastEnd { position: Position(position), size }.into());
        }
        match self.history.find_first_unproven(position..position + 1) {
            Some(_) => Err(ReadError::Gap { position: Position(position) }.into()),
            None => Ok(()),
        }
    }

    /// Like [`handoff_storage::History::prove_inclusion`].
    pub fn prove_inclusion(&self, position: Position, size: u64) -> Result<Vec<Hash>> {
        self.check_provable(position.0, size)?;
        list_siblings(position.0, size).map(|leaves| self.read_range_root(leaves)).collect()
    }

    /// Like [`handoff_storage::History::prove_consistency`].
    pub fn prove_consistency(&self, old_size: NonZeroU64, new_size: u64) -> Result<Vec<Hash>> {
        let (old_size, level) = (old_size.get(), old_size.trailing_zeros());
        self.check_provable(old_size - 1, new_size)?;
        let siblings = list_siblings(old_size - 1, new_size).skip(level as usize);
        let subtrees = std::iter::once(old_size - (1 << level)..old_size).chain(siblings);
        subtrees.map(|leaves| self.read_range_root(leaves)).collect()
    }
}
