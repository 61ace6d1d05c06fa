//! Entries that nothing proves to belong to the chain's log, after a recovery plan or a snapshot.
//!
//! They stay on disk, because they may be the only copy, but every read treats them as a gap. Each
//! range is served again as far as hashes link it to the chain: to a later verified frontier, through
//! entries or the roots of subtrees, or to the root that a handoff or a checkpoint signs.

pub(super) mod proofs;
mod record;

use std::ops::Range;

use handoff_types::Hash;

use super::History;
use super::reader::State;
use super::root_file::SUBTREE_LENGTH;
use crate::StorageError;
use proofs::{
    iter_candidate_sizes, read_anchor, read_segment_frontier, read_stored_frontier, verify_frontier,
};
pub use record::UnprovenRange;
use record::{Record, read_record, write_record};

/// Returns the maximal ranges of the positions in `ranges`, in order.
pub(super) fn join_ranges(ranges: impl IntoIterator<Item = Range<u64>>) -> Vec<Range<u64>> {
    let mut ranges: Vec<_> = ranges.into_iter().filter(|range| !range.is_empty()).collect();
    ranges.sort_by_key(|range| range.start);
    ranges.dedup_by(|next, previous| {
        let is_adjacent = next.start <= previous.end;
        if is_adjacent {
            previous.end = previous.end.max(next.end);
        }
        is_adjacent
    });
    ranges
}

/// Returns a range for each of `runs`, which also has the gap before that run.
fn separate_runs(mut start: u64, runs: Vec<Range<u64>>) -> Vec<UnprovenRange> {
    let build_range = |run: Range<u64>| UnprovenRange {
        start: std::mem::replace(&mut start, run.end),
        runs: vec![run],
    };
    runs.into_iter().map(build_range).collect()
}

impl State {
    pub fn iter_unproven(&self) -> impl Iterator<Item = Range<u64>> {
        self.unproven_ranges.iter().map(UnprovenRange::get_positions)
    }

    /// Returns the lowest unproven range that overlaps `positions`.
    pub fn find_unproven(&self, positions: Range<u64>) -> Option<Range<u64>> {
        self.iter_unproven()
            .filter(|unproven| unproven.start < positions.end && positions.start < unproven.end)
            .min_by_key(|unproven| unproven.start)
    }

    /// Whether pruning has removed every entry of `positions`, and has kept no root that covers one.
    fn is_erased(&self, Range { start, end }: Range<u64>) -> bool {
        end <= self.floor
            && self.find_segment(end - 1).is_none()
            && start / SUBTREE_LENGTH == end / SUBTREE_LENGTH
    }
}

impl History {
    /// A damaged file makes every stored entry unproven.
    pub(super) fn load_unproven_positions(&self) -> Result<(), StorageError> {
        let separate_positions = |positions: Range<u64>| {
            separate_runs(positions.start, self.list_continuous_runs(positions))
        };
        let ranges = match read_record(&self.0.volume)? {
            Record::Ranges(ranges) => ranges,
            Record::Enclosing(positions) => separate_positions(positions),
            Record::Damaged => separate_positions(0..self.get_stored_size()),
        };
        self.0.state.write().unproven_ranges = ranges;
        Ok(())
    }

    /// The runs include the pruned positions, and those that a replay has yet to append.
    fn build_unproven_range(&self, positions: Range<u64>) -> UnprovenRange {
        let unstored = [0..self.get_first_retained().0, self.get_stored_size()..u64::MAX];
        let runs = join_ranges(unstored.into_iter().chain(self.list_stored()));
        let mut range = UnprovenRange { start: 0, runs };
        range.retain_positions(positions);
        range
    }

    /// Lists the runs of `positions`, divided where the segments do not follow each other. The unread
    /// part of a file may hide a gap between two logs.
    fn list_continuous_runs(&self, positions: Range<u64>) -> Vec<Range<u64>> {
        let gaps = Vec::from_iter(self.0.state.read().segments.iter_gaps());
        let mut runs = Vec::new();
        for Range { mut start, end } in self.build_unproven_range(positions).runs {
            let first_index = gaps.partition_point(|gap| gap.end <= start);
            let bounds = gaps[first_index..].iter().flat_map(|gap| [gap.start, gap.end]);
            for bound in bounds.take_while(|bound| *bound < end).chain([end]) {
                if start < bound {
                    runs.push(std::mem::replace(&mut start, bound)..bound);
                }
            }
        }
        runs
    }

    /// Lists the maximal ranges of unproven positions, in order.
    pub fn list_unproven(&self) -> Vec<Range<u64>> {
        join_ranges(self.0.state.read().iter_unproven())
    }

    /// Returns the first unproven position among `positions`.
    pub fn find_first_unproven(&self, positions: Range<u64>) -> Option<u64> {
        let unproven = self.0.state.read().find_unproven(positions.clone())?;
        Some(unproven.start.max(positions.start)).filter(|start| *start < positions.end)
    }

    /// Applies `update` to the ranges, and stores them durably before it publishes them.
    fn update_unproven(
        &self,
        update: impl FnOnce(&mut Vec<UnprovenRange>),
    ) -> Result<(), StorageError> {
        let mut writer = self.lock_writer()?;
        let mut ranges = self.0.state.read().unproven_ranges.clone();
        update(&mut ranges);
        ranges.retain(|range| !range.runs.is_empty());
        // Otherwise a crash could remove the entries that are the proof.
        writer.sync()?;
        write_record(&self.0.volume, &ranges)?;
        self.0.state.write().unproven_ranges = ranges;
        Ok(())
    }

    /// Durably adds `positions`, which hold one log, and after which the node has verified no entry.
    pub fn mark_unproven(&self, positions: Range<u64>) -> Result<(), StorageError> {
        match self.build_unproven_range(positions.clone()).runs.is_empty() {
            true => Ok(()),
            false => self.store_unproven(Some(positions)),
        }
    }

    /// Removes the unproven positions from `size` on, whose entries are removed.
    pub(super) fn truncate_unproven(&self, size: u64) -> Result<(), StorageError> {
        if self.find_first_unproven(size..u64::MAX).is_none() {
            return Ok(());
        }
        self.update_unproven(|ranges| {
            ranges.iter_mut().for_each(|range| range.retain_positions(0..size));
        })
    }

    /// Removes a frontier above `executed_size` that follows a gap and precedes no entry. It is from a
    /// snapshot that was installed and never written, which a recovery may have discarded since, and
    /// no append would be compared with it.
    pub fn remove_trailing_frontier(&self, executed_size: u64) -> Result<(), StorageError> {
        let size = self.list_stored().last().map_or(0, |stored| stored.end).max(executed_size);
        match (self.get_first_retained().0..self.get_stored_size()).contains(&size) {
            true => self.truncate_log(size),
            false => Ok(()),
        }
    }

    /// Serves `range` below `size`, unless another thread has changed it.
    fn release_prefix(&self, range: &UnprovenRange, size: u64) -> Result<(), StorageError> {
        self.update_unproven(|ranges| {
            let equal_ranges = ranges.iter_mut().filter(|other| *other == range);
            equal_ranges.for_each(|range| range.retain_positions(size..u64::MAX));
        })
    }

    /// Returns the highest size at which the log of `range` is a prefix of a later verified log.
    fn find_proven_size(&self, range: &UnprovenRange) -> Result<Option<u64>, StorageError> {
        let positions = range.get_positions();
        if self.0.state.read().is_erased(positions.clone()) {
            return Ok(Some(positions.end));
        }
        let anchor = self.run_optional_query(|reader| read_anchor(reader, positions.end))?;
        let Some(anchor) = anchor else { return Ok(None) };
        for size in iter_candidate_sizes(range) {
            let is_proven = self.run_optional_query(|reader| {
                let frontier = read_stored_frontier(reader, &self.0.volume, size)?;
                verify_frontier(reader, &frontier, anchor)
            })?;
            if is_proven == Some(true) {
                return Ok(Some(size));
            }
        }
        Ok(None)
    }

    /// Serves the unproven entries that stored hashes link to a later verified entry or frontier.
    /// Before [`History::withhold_entries`], nothing counts as verified.
    pub fn release_unproven(&self) -> Result<(), StorageError> {
        let state = self.0.state.read();
        let mut ranges = state.verified_size.map_or(Vec::new(), |_| state.unproven_ranges.clone());
        drop(state);
        // The release of a range gives the lower ones a nearer anchor.
        ranges.sort_by_key(|range| std::cmp::Reverse(range.get_positions().end));
        for range in ranges {
            if let Some(size) = self.find_proven_size(&range)? {
                self.release_prefix(&range, size)?;
            }
        }
        Ok(())
    }

    /// Whether the stored entries below the nonzero `size`, served or not, hash to `root`.
    pub fn has_log_root(&self, size: u64, root: Hash) -> Result<bool, StorageError> {
        let frontier =
            self.run_optional_query(|reader| read_stored_frontier(reader, &self.0.volume, size))?;
        Ok(frontier.is_some_and(|frontier| frontier.compute_root() == root))
    }

    /// Serves the unproven entries that hash to one of `logs`, which are sizes and roots of the
    /// chain's log in increasing order.
    pub fn release_prefixes(&self, logs: &[(u64, Hash)]) -> Result<(), StorageError> {
        let ranges = self.0.state.read().unproven_ranges.clone();
        for range in ranges {
            for &(size, root) in logs.iter().rev().filter(|(size, _)| range.has_prefix(*size)) {
                if self.has_log_root(size, root)? {
                    self.release_prefix(&range, size)?;
                    break;
                }
            }
        }
        Ok(())
    }

    /// Makes every entry unproven, in a separate range after each gap and each segment that does not
    /// continue its predecessor. It writes nothing until [`History::store_unproven`].
    pub(crate) fn distrust_entries(&self) -> Result<(), StorageError> {
        let mut runs = Vec::new();
        for Range { mut start, end } in self.list_continuous_runs(0..self.get_stored_size()) {
            let mut position = start;
            while position < end {
                position = self.0.state.read().find_next_start(position).min(end);
                if position == end || self.has_discontinuity(position)? {
                    runs.push(std::mem::replace(&mut start, position)..position);
                }
            }
        }
        self.0.state.write().unproven_ranges.extend(separate_runs(0, runs));
        Ok(())
    }

    /// Whether the segment at `start` may begin with another frontier than its predecessor ends with.
    fn has_discontinuity(&self, start: u64) -> Result<bool, StorageError> {
        let result = self.run_optional_query(|reader| {
            let state = reader.get_state();
            let Some(segment) = state.segments.get(start) else { return Ok(false) };
            let previous = read_stored_frontier(reader, &self.0.volume, start)?;
            Ok(previous != read_segment_frontier(reader, segment, start)?)
        })?;
        Ok(result != Some(false))
    }

    /// Takes the log that a stopped node has executed for the chain's. A start would append the
    /// positions `replayed`, which end that log. It writes nothing until [`History::store_unproven`].
    pub(crate) fn trust_executed_log(&self, replayed: Range<u64>) {
        self.0.state.write().unproven_ranges.retain_mut(|range| {
            if range.has_prefix(replayed.start) || range.has_prefix(replayed.end) {
                range.retain_positions(replayed.end..u64::MAX);
            }
            !range.runs.is_empty()
        });
    }

    /// Durably stores the present ranges, together with `positions` as in [`History::mark_unproven`].
    pub fn store_unproven(&self, positions: Option<Range<u64>>) -> Result<(), StorageError> {
        let range = positions.map(|positions| self.build_unproven_range(positions));
        self.update_unproven(|ranges| {
            ranges.retain(|earlier| Some(earlier) != range.as_ref());
            ranges.extend(range);
        })
    }
}
