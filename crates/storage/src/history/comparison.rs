//! Comparing what the history holds with a log that the node has executed or verified.
//!
//! A difference is recorded as a [`Conflict`]. Whatever is missing or damaged is not compared, since
//! it is not served either, and its replacement is verified.

use handoff_types::merkle::Frontier;
use handoff_types::{Hash, LogEntry};

use super::reader::Reader;
use super::{History, LogPage, PageError};
use crate::{Conflict, ReadError, StorageError};

impl History {
    /// Fails with a conflict if the history holds another entry at the position of one of the
    /// consecutive `entries`. The two slices are parallel.
    pub fn compare_entries(
        &self,
        entries: &[LogEntry],
        leaf_hashes: &[Hash],
    ) -> Result<(), StorageError> {
        self.run_comparison(|reader| {
            let size = reader.get_state().get_size();
            let stored_entries = entries.iter().take_while(|entry| entry.position.0 < size);
            for (entry, &expected) in stored_entries.zip(leaf_hashes) {
                match reader.read_leaf_hash(entry.position.0) {
                    Ok(stored) if stored != expected => {
                        let entry = Box::new(entry.clone());
                        return Ok(Some(Conflict::LogEntry { stored, expected, entry }));
                    }
                    Err(error @ ReadError::Storage(_)) => return Err(error),
                    _ => {}
                }
            }
            Ok(None)
        })
    }

    /// Returns the root of the first `size` entries, or `None` if a part of its frontier is absent.
    pub fn compute_root(&self, size: u64) -> Result<Option<Hash>, StorageError> {
        if size > self.get_size() {
            return Ok(None);
        }
        self.run_optional_query(|reader| Ok(reader.read_frontier(size)?.compute_root()))
    }

    /// Fails with a conflict if the history holds another subtree for a peak of the trusted
    /// `frontier`. That covers every earlier entry, back to the nearest gap.
    pub fn compare_frontier(&self, frontier: &Frontier) -> Result<(), StorageError> {
        let size = frontier.get_size();
        // A segment that starts at `size` holds only a frontier, and its predecessor has the entries.
        for segment_index in 0..2 {
            self.run_comparison(|reader| {
                let mut segments = reader.get_state().segments.iter_before(size.saturating_add(1));
                let Some(segment) = segments.nth(segment_index) else { return Ok(None) };
                let levels = (0..u64::BITS).rev().filter(|level| size >> level & 1 == 1);
                for (level, &expected) in levels.zip(frontier.get_peaks()) {
                    let end = size >> level << level;
                    if end > segment.summary.positions.end {
                        break;
                    }
                    let stored = reader.read_segment_node(segment, level, end)?;
                    if stored != expected {
                        let (first, last, frontier) =
                            (end - (1 << level), end - 1, frontier.clone());
                        return Ok(Some(Conflict::LogSubtree {
                            first,
                            last,
                            stored,
                            expected,
                            frontier,
                        }));
                    }
                }
                Ok(None)
            })?;
        }
        Ok(())
    }

    /// Verifies a peer's page against the trusted `size` and `root`, and compares its frontier and
    /// its entries with the history. Returns the leaf hashes.
    pub fn compare_page(
        &self,
        page: &LogPage,
        size: u64,
        root: Hash,
    ) -> Result<Vec<Hash>, PageError> {
        let leaf_hashes = page.verify(size, root).ok_or(PageError::Invalid { size, root })?;
        self.compare_frontier(&page.frontier)?;
        self.compare_entries(&page.entries, &leaf_hashes)?;
        Ok(leaf_hashes)
    }

    fn run_comparison(
        &self,
        find_conflict: impl Fn(&mut Reader) -> Result<Option<Conflict>, ReadError>,
    ) -> Result<(), StorageError> {
        match self.run_query(find_conflict) {
            Ok(Some(conflict)) => Err(conflict.record_on(&self.0.volume)),
            Err(ReadError::Storage(error)) => Err(error),
            _ => Ok(()),
        }
    }
}
