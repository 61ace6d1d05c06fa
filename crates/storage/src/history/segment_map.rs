//! The history's segments in the order of their positions.
//!
//! No query visits every segment: the map also tracks the open segments, the segments that follow a
//! gap, and the range of the expiries in each block of segments.

use std::collections::BTreeSet;
use std::ops::Range;

use super::segment::{Segment, Summary};

/// An insertion moves at most this many segments, and a look-up by id tests one range for each block.
const MAX_BLOCK_LENGTH: usize = 1024;

/// Consecutive segments. It is never empty.
struct Block {
    segments: Vec<Segment>,
    /// These bounds include the expiries of all of `segments`, and may be wider.
    min_expiry_ms: u64,
    max_expiry_ms: u64,
}

impl Block {
    fn new(segments: Vec<Segment>) -> Self {
        let mut block = Self { segments, min_expiry_ms: u64::MAX, max_expiry_ms: 0 };
        (0..block.segments.len()).for_each(|index| block.include_expiries(index));
        block
    }

    fn include_expiries(&mut self, index: usize) {
        let Summary { min_expiry_ms, max_expiry_ms, .. } = self.segments[index].summary;
        self.min_expiry_ms = self.min_expiry_ms.min(min_expiry_ms);
        self.max_expiry_ms = self.max_expiry_ms.max(max_expiry_ms);
    }
}

#[derive(Default)]
pub struct SegmentMap {
    blocks: Vec<Block>,
    open_starts: BTreeSet<u64>,
    /// The start of each segment that begins above the end of the previous one, or above position 0.
    starts_after_gaps: BTreeSet<u64>,
}

impl SegmentMap {
    /// Returns the indices of the block and of the segment at which a segment with `start` belongs.
    fn locate_start(&self, start: u64) -> (usize, usize) {
        let count = self.blocks.partition_point(|block| block.segments[0].get_start() <= start);
        let block_index = count.saturating_sub(1);
        let segments = self.blocks.get(block_index).map_or(&[][..], |block| &block.segments);
        (block_index, segments.partition_point(|segment| segment.get_start() < start))
    }

    /// Yields the segments that start at or after `position`, lowest first.
    pub fn iter_from(&self, position: u64) -> impl Iterator<Item = &Segment> {
        let (block_index, index) = self.locate_start(position);
        let mut blocks = self.blocks[block_index..].iter().map(|block| &block.segments[..]);
        blocks.next().map(|segments| &segments[index..]).into_iter().chain(blocks).flatten()
    }

    /// Yields the segments that start before `position`, highest first.
    pub fn iter_before(&self, position: u64) -> impl Iterator<Item = &Segment> {
        let (block_index, index) = self.locate_start(position);
        let partial = self.blocks.get(block_index).map(|block| &block.segments[..index]);
        let whole = self.blocks[..block_index].iter().map(|block| &block.segments[..]);
        whole.chain(partial).flatten().rev()
    }

    pub fn get(&self, start: u64) -> Option<&Segment> {
        self.iter_from(start).next().filter(|segment| segment.get_start() == start)
    }

    pub fn get_last(&self) -> Option<&Segment> {
        self.blocks.last()?.segments.last()
    }

    pub fn iter_open(&self) -> impl DoubleEndedIterator<Item = &Segment> {
        self.open_starts.iter().filter_map(|start| self.get(*start))
    }

    /// Yields the segments whose range of expiries includes `expiry_ms`, highest first.
    pub fn iter_by_expiry(&self, expiry_ms: u64) -> impl Iterator<Item = &Segment> {
        (self.blocks.iter().rev())
            .filter(move |block| (block.min_expiry_ms..=block.max_expiry_ms).contains(&expiry_ms))
            .flat_map(|block| block.segments.iter().rev())
            .filter(move |segment| segment.summary.get_expiries_ms().contains(&expiry_ms))
    }

    fn find_previous_end(&self, start: u64) -> u64 {
        self.iter_before(start).next().map_or(0, |previous| previous.summary.positions.end)
    }

    /// Yields the positions before the first segment, and those between two segments.
    pub fn iter_gaps(&self) -> impl Iterator<Item = Range<u64>> {
        self.starts_after_gaps.iter().map(|start| self.find_previous_end(*start)..*start)
    }

    /// Returns the segment with the same start that it replaces.
    pub fn insert(&mut self, segment: Segment) -> Option<Segment> {
        let start = segment.get_start();
        let previous = self.remove(start);
        let (block_index, index) = self.locate_start(start);
        match self.blocks.get_mut(block_index) {
            Some(block) if block.segments.len() < MAX_BLOCK_LENGTH => {
                block.segments.insert(index, segment);
                block.include_expiries(index);
            }
            Some(block) => {
                // Segments are mostly added in order, so a split at `index` leaves full blocks.
                let mut later = block.segments.split_off(index.max(MAX_BLOCK_LENGTH / 2));
                match index < block.segments.len() {
                    true => {
                        block.segments.insert(index, segment);
                        block.include_expiries(index);
                    }
                    false => later.insert(0, segment),
                }
                self.blocks.insert(block_index + 1, Block::new(later));
            }
            None => self.blocks.push(Block::new(vec![segment])),
        }
        self.refresh_starts(start);
        previous
    }

    /// Appends the sealed segment of `summary` if it begins at the end of the last segment, which
    /// requires no search. Otherwise it returns `summary`.
    pub fn push_adjacent(&mut self, summary: Summary) -> Result<(), Summary> {
        let is_adjacent = |last: &Segment| {
            last.open.is_none() && last.summary.positions.end == summary.positions.start
        };
        if !self.get_last().is_some_and(is_adjacent) {
            return Err(summary);
        }
        let segment = Segment { summary, open: None };
        match self.blocks.last_mut().filter(|block| block.segments.len() < MAX_BLOCK_LENGTH) {
            Some(block) => {
                block.segments.push(segment);
                block.include_expiries(block.segments.len() - 1);
            }
            None => self.blocks.push(Block::new(vec![segment])),
        }
        Ok(())
    }

    pub fn remove(&mut self, start: u64) -> Option<Segment> {
        self.get(start)?;
        let (block_index, index) = self.locate_start(start);
        let segment = self.blocks[block_index].segments.remove(index);
        if self.blocks[block_index].segments.is_empty() {
            self.blocks.remove(block_index);
        }
        self.refresh_starts(start);
        Some(segment)
    }

    /// Calls `change` on the segment at `start`, which must exist and keep its start.
    pub fn update<T>(&mut self, start: u64, change: impl FnOnce(&mut Segment) -> T) -> T {
        assert!(self.get(start).is_some(), "no segment starts at position {start}");
        let (block_index, index) = self.locate_start(start);
        let result = change(&mut self.blocks[block_index].segments[index]);
        self.blocks[block_index].include_expiries(index);
        self.refresh_starts(start);
        result
    }

    /// Updates the sets of starts after a change of the segment at `start`.
    fn refresh_starts(&mut self, start: u64) {
        let next_start = self.iter_from(start + 1).next().map(Segment::get_start);
        for start in [start].into_iter().chain(next_start) {
            let segment = self.get(start);
            let is_open = segment.is_some_and(|segment| segment.open.is_some());
            let is_after_gap = segment.is_some() && self.find_previous_end(start) < start;
            for (starts, is_member) in
                [(&mut self.open_starts, is_open), (&mut self.starts_after_gaps, is_after_gap)]
            {
                _ = if is_member { starts.insert(start) } else { starts.remove(&start) };
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use handoff_types::Randomness;

    use super::{MAX_BLOCK_LENGTH, Segment, SegmentMap, Summary};

    fn list_starts<'a>(segments: impl Iterator<Item = &'a Segment>) -> Vec<u64> {
        segments.map(Segment::get_start).collect()
    }

    #[test]
    fn queries_match_a_scan_of_all_segments() {
        let (mut map, mut expected) = (SegmentMap::default(), BTreeMap::<u64, Summary>::new());
        let mut randomness = Randomness::from_seed(1);
        for step in 0..12 * MAX_BLOCK_LENGTH {
            let mut sample = |bound: usize| randomness.sample_index(bound) as u64;
            let is_in_order = step < 2 * MAX_BLOCK_LENGTH;
            let start = 4 * if is_in_order { 2 * step as u64 } else { sample(6000) };
            let (positions, min_expiry_ms) = (start..start + 3 + sample(2), start + sample(50));
            let max_expiry_ms = min_expiry_ms + sample(50);
            let summary = Summary { positions, file_length: 0, min_expiry_ms, max_expiry_ms };
            if sample(4) == 0 {
                assert_eq!(map.remove(start).is_some(), expected.remove(&start).is_some());
            } else if expected.insert(start, summary.clone()).is_some() {
                map.update(start, |segment| segment.summary = summary);
            } else if let Err(summary) = map.push_adjacent(summary) {
                assert!(map.insert(Segment { summary, open: None }).is_none());
            }
            if step % 97 > 0 {
                continue;
            }
            let position = sample(24_000);
            let later: Vec<_> = expected.range(position..).map(|(start, _)| *start).collect();
            assert_eq!(list_starts(map.iter_from(position)), later);
            let earlier: Vec<_> =
                expected.range(..position).rev().map(|(start, _)| *start).collect();
            assert_eq!(list_starts(map.iter_before(position)), earlier);
            let matches = (expected.iter().rev())
                .filter(|(_, summary)| summary.get_expiries_ms().contains(&position));
            let matches: Vec<_> = matches.map(|(start, _)| *start).collect();
            assert_eq!(list_starts(map.iter_by_expiry(position)), matches);
            let ends =
                [0].into_iter().chain(expected.values().map(|summary| summary.positions.end));
            let gaps = ends.zip(expected.keys()).map(|(end, start)| end..*start);
            assert!(map.iter_gaps().eq(gaps.filter(|gap| !gap.is_empty())), "step {step}");
        }
    }
}
