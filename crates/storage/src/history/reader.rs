//! Queries over the history's segments. Corruption that they meet is left for the caller to repair.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use handoff_types::merkle::{Frontier, hash_node};
use handoff_types::{ChainId, Hash, LogEntry, Position, TransactionId, get_encoded_size};

use super::entry_frame::EntryFrame;
use super::page::{LogPage, list_siblings};
use super::root_file::{self, NodeId, SUBTREE_LEVEL};
use super::segment::{
    GROUP_LEVEL, Group, GroupError, GroupLocations, Segment, get_entries_path, get_id_key,
};
use super::segment_map::SegmentMap;
use super::unproven::{UnprovenRange, join_ranges};
use crate::volume::Volume;
use crate::{ReadError, StorageError};

pub struct DamagedGroup {
    pub end: u64,
    /// The position from which backfill continues. A page may hold only a part of the group.
    pub next_position: u64,
    /// The result of the last read.
    pub error: GroupError,
}

#[derive(Default)]
pub struct State {
    /// They do not overlap, and only open ones may be empty.
    pub segments: SegmentMap,
    /// The first positions of the shards that have no catalog.
    pub uncataloged_shards: BTreeSet<u64>,
    /// The first positions of the shards in which an import has renamed files since their last sync.
    pub unsynced_shards: BTreeSet<u64>,
    /// The starts of the segments that the start took from catalogs, and whose files are unchecked.
    pub unchecked_starts: Range<u64>,
    /// Positions below this one are pruned.
    pub floor: u64,
    /// The groups whose entries were found corrupt or unreadable, by first position.
    pub damaged_groups: BTreeMap<u64, DamagedGroup>,
    /// The start of each entries file that is missing from `segments`, wholly or in part, because of a
    /// read error or of corruption that no index covers.
    pub unread_starts: BTreeSet<u64>,
    /// The start of each file at the end of the log with invalid bytes, which may be a torn write.
    pub invalid_tail_starts: BTreeSet<u64>,
    /// If this is set, the entries from this position on are withheld.
    pub verified_size: Option<u64>,
    /// The stored entries that reads treat as a gap. See [`super::History::mark_unproven`].
    pub unproven_ranges: Vec<UnprovenRange>,
}

impl State {
    pub fn get_size(&self) -> u64 {
        self.segments.get_last().map_or(0, |segment| segment.summary.positions.end)
    }

    pub fn get_served_size(&self) -> u64 {
        self.get_size().min(self.verified_size.unwrap_or(u64::MAX))
    }

    /// Returns the last segment that starts at or before `position`.
    pub fn find_preceding(&self, position: u64) -> Option<&Segment> {
        self.segments.iter_before(position.saturating_add(1)).next()
    }

    pub fn find_segment(&self, position: u64) -> Option<&Segment> {
        self.find_preceding(position).filter(|segment| position < segment.summary.positions.end)
    }

    /// Returns the start of the first segment after `position`, or `u64::MAX`.
    pub fn find_next_start(&self, position: u64) -> u64 {
        let next = self.segments.iter_from(position.saturating_add(1)).next();
        next.map_or(u64::MAX, Segment::get_start)
    }

    /// Returns the end of the damaged group with `position`, or else the next segment's start.
    pub fn find_gap_end(&self, position: u64) -> u64 {
        let damaged_end =
            self.damaged_groups.range(..=position).next_back().map(|(_, group)| group.end);
        damaged_end.filter(|end| position < *end).unwrap_or_else(|| self.find_next_start(position))
    }

    /// Returns the first run of unpruned positions from `position` that one segment holds.
    pub fn find_stored_positions(&self, position: u64) -> Option<Range<u64>> {
        let position = position.max(self.floor);
        let start =
            self.find_segment(position).map_or(position, |segment| segment.summary.positions.start);
        let mut ranges = self.segments.iter_from(start).map(|segment| &segment.summary.positions);
        let stored = ranges.find(|positions| !positions.is_empty())?;
        Some(position.max(stored.start)..stored.end)
    }

    /// Whether `positions` are unpruned, precede a segment, and are in no file.
    pub fn is_vacant(&self, positions: &Range<u64>) -> bool {
        let previous = self.find_preceding(positions.start).map(|last| &last.summary.positions);
        let previous_start = previous.map_or(0, |previous| previous.start);
        self.floor <= positions.start
            && previous
                .is_none_or(|last| last.start < positions.start && last.end <= positions.start)
            && (positions.end..u64::MAX).contains(&self.find_next_start(positions.start))
            && self.unread_starts.range(previous_start..positions.end).next().is_none()
    }

    /// Lists the unpruned damaged groups. Adjacent groups of one segment form one range.
    pub fn list_damaged(&self) -> Vec<Range<u64>> {
        self.merge_groups(self.damaged_groups.iter().map(|(start, group)| (*start, group.end)))
    }

    /// Like [`State::list_damaged`], without the entries that backfill has rewritten.
    pub fn list_unrestored(&self) -> Vec<Range<u64>> {
        self.merge_groups(
            self.damaged_groups.values().map(|group| (group.next_position, group.end)),
        )
    }

    fn merge_groups(&self, groups: impl Iterator<Item = (u64, u64)>) -> Vec<Range<u64>> {
        let mut ranges = Vec::<Range<u64>>::new();
        for (start, end) in groups.filter(|(_, end)| *end > self.floor) {
            match ranges.last_mut() {
                Some(last) if last.end == start && self.segments.get(start).is_none() => {
                    last.end = end;
                }
                _ => ranges.push(start..end),
            }
        }
        ranges
    }

    /// Lists the positions between the floor and the size that no segment holds.
    pub fn list_missing(&self) -> Vec<Range<u64>> {
        let gaps = self.segments.iter_gaps().map(|gap| gap.start.max(self.floor)..gap.end);
        gaps.filter(|gap| !gap.is_empty()).collect()
    }
}

pub enum Damage {
    /// The entries of these positions.
    Group(Range<u64>),
    /// The index, or a whole file, of the segment that starts at `start`.
    Segment { start: u64, is_unreadable: bool },
}

pub struct Reader<'a> {
    volume: &'a Volume,
    state: &'a State,
    last_group: Option<Group>,
    group_locations: Option<GroupLocations>,
    /// The cause of the last error, if that was corruption.
    pub damage: Option<Damage>,
}

impl<'a> Reader<'a> {
    pub fn new(volume: &'a Volume, state: &'a State) -> Self {
        Self { volume, state, last_group: None, group_locations: None, damage: None }
    }

    pub fn get_state(&self) -> &'a State {
        self.state
    }

    fn explain_absence(&self, position: u64) -> ReadError {
        let size = self.state.get_size();
        if position < self.state.floor {
            ReadError::Pruned { first_retained: Position(self.state.floor) }
        } else if position >= size {
            ReadError::PastEnd { position: Position(position), size }
        } else {
            ReadError::Gap { position: Position(position) }
        }
    }

    fn record_damage<T>(
        &mut self,
        segment: &Segment,
        result: Result<T, StorageError>,
    ) -> Result<T, ReadError> {
        Ok(result.inspect_err(|error| {
            if error.is_not_found() || error.is_damage() {
                let start = segment.summary.positions.start;
                self.damage = Some(Damage::Segment { start, is_unreadable: error.is_unreadable() });
            }
        })?)
    }

    /// `decode` returns `None` if the frame at `position` is malformed despite its checksum.
    fn decode_frame<T>(
        &mut self,
        position: u64,
        decode: impl FnOnce(EntryFrame) -> Option<T>,
    ) -> Result<T, ReadError> {
        let group = match self.last_group.take() {
            Some(group) if group.positions.contains(&position) => group,
            _ => {
                let segment = self.state.find_segment(position);
                let segment = segment.ok_or_else(|| self.explain_absence(position))?;
                let group =
                    segment.read_next_group(self.volume, position, &mut self.group_locations);
                let group = self.record_damage(segment, group)?;
                group.map_err(|_| {
                    self.damage =
                        Some(Damage::Group(segment.summary.get_group_positions(position)));
                    self.explain_absence(position)
                })?
            }
        };
        decode(self.last_group.insert(group).get_frame(position)).ok_or_else(|| {
            let start = self.state.find_preceding(position).map_or(0, Segment::get_start);
            StorageError::report_corruption(&get_entries_path(self.volume, start), 0).into()
        })
    }

    /// Checks the file length of the sealed segment with `position`, if there is one.
    pub fn check_length(&mut self, position: u64) -> Result<(), ReadError> {
        match self.state.find_segment(position).filter(|segment| segment.open.is_none()) {
            Some(segment) => self.record_damage(segment, segment.summary.check_length(self.volume)),
            None => Ok(()),
        }
    }

    /// Checks the file length and the index's header of the sealed segment at `start`, if there is one.
    /// Returns false if that header is intact and has another summary than memory.
    pub fn check_files(&mut self, start: u64) -> Result<bool, ReadError> {
        let sealed = self.state.segments.get(start).filter(|segment| segment.open.is_none());
        let Some(segment) = sealed else { return Ok(true) };
        let index = self.record_damage(segment, segment.open_index(self.volume))?;
        if index.into_summary() != segment.summary {
            return Ok(false);
        }
        self.check_length(start).map(|()| true)
    }

    /// Fails if the entry at `position` is pruned or unproven.
    fn check_readable(&self, position: u64) -> Result<(), ReadError> {
        let is_unproven = self.state.iter_unproven().any(|range| range.contains(&position));
        if position < self.state.floor || is_unproven {
            Err(self.explain_absence(position))
        } else {
            Ok(())
        }
    }

    /// Fails if the entry at `position` is withheld.
    pub fn check_verified(&self, position: u64) -> Result<(), ReadError> {
        match self.state.verified_size.filter(|size| position >= *size) {
            Some(size) => Err(ReadError::PastEnd { position: Position(position), size }),
            None => Ok(()),
        }
    }

    pub fn read_leaf_hash(&mut self, position: u64) -> Result<Hash, ReadError> {
        self.decode_frame(position, |frame| frame.compute_leaf_hash())
    }

    pub fn read_entry(&mut self, position: u64) -> Result<LogEntry, ReadError> {
        self.check_readable(position)?;
        self.decode_frame(position, |frame| frame.decode_entry())
    }

    /// Reads up to the end of `positions`, the first absent entry or `max_bytes`. Fails if the
    /// first entry is absent.
    pub fn read_entries(
        &mut self,
        positions: impl Iterator<Item = u64>,
        max_bytes: usize,
    ) -> Result<Vec<LogEntry>, ReadError> {
        let (mut entries, mut byte_count) = (Vec::new(), 0);
        for position in positions {
            match self.read_entry(position) {
                Err(ReadError::Gap { .. } | ReadError::PastEnd { .. }) if !entries.is_empty() => {
                    break;
                }
                result => {
                    let entry = result?;
                    byte_count += get_encoded_size(&entry);
                    if byte_count > max_bytes && !entries.is_empty() {
                        break;
                    }
                    entries.push(entry);
                }
            }
        }
        Ok(entries)
    }

    /// Like [`Reader::read_entries`] for increasing `positions`, but may stop at a segment's end.
    pub fn read_scattered(&mut self, positions: &[u64]) -> Result<Vec<LogEntry>, ReadError> {
        self.check_readable(positions[0])?;
        let unproven = self.state.find_unproven(positions[0]..positions[positions.len() - 1] + 1);
        let segment = self.state.find_segment(positions[0]).filter(|_| unproven.is_none());
        let entries = segment.and_then(|segment| {
            let count =
                positions.partition_point(|position| *position < segment.summary.positions.end);
            segment.read_scattered(self.volume, &positions[..count])
        });
        entries.map_or_else(|| self.read_entries(positions.iter().copied(), usize::MAX), Ok)
    }

    /// Like [`Reader::read_node`], but returns `None` unless the index of a segment has that node.
    pub fn find_indexed_node(&mut self, level: u32, end: u64) -> Result<Option<Hash>, ReadError> {
        // A node is stored by the segment that completed it, or as a peak by a later segment.
        let next = self.state.segments.iter_from(end).next();
        for segment in self.state.find_segment(end - 1).into_iter().chain(next) {
            let node = segment.find_node(self.volume, level, end);
            if let Some(node) = self.record_damage(segment, node)? {
                return Ok(Some(node));
            }
        }
        Ok(None)
    }

    /// Returns the root of the `2^level` leaves before position `end`.
    pub fn read_node(&mut self, level: u32, end: u64) -> Result<Hash, ReadError> {
        if let Some(node) = self.find_indexed_node(level, end)? {
            return Ok(node);
        }
        match level {
            0 => self.read_leaf_hash(end - 1),
            GROUP_LEVEL..SUBTREE_LEVEL => Err(self.explain_absence(end - 1)),
            SUBTREE_LEVEL.. => root_file::read_node(self.volume, NodeId { end, level })?
                .ok_or_else(|| self.explain_absence(end - 1)),
            _ => {
                let left = self.read_node(level - 1, end - (1 << (level - 1)))?;
                Ok(hash_node(&left, &self.read_node(level - 1, end)?))
            }
        }
    }

    /// Like [`Reader::read_node`], but from the first frontier and the entries of `segment` alone.
    pub fn read_segment_node(
        &mut self,
        segment: &Segment,
        level: u32,
        end: u64,
    ) -> Result<Hash, ReadError> {
        match (self.record_damage(segment, segment.find_node(self.volume, level, end))?, level) {
            (Some(node), _) => Ok(node),
            (None, 0) => self.read_leaf_hash(end - 1),
            (None, GROUP_LEVEL..) => Err(self.explain_absence(end - 1)),
            (None, _) => {
                let left = self.read_segment_node(segment, level - 1, end - (1 << (level - 1)))?;
                Ok(hash_node(&left, &self.read_segment_node(segment, level - 1, end)?))
            }
        }
    }

    /// Returns the roots of the complete subtrees of `leaves`, largest first. `leaves.start` must
    /// be a multiple of the size of the largest.
    fn read_peaks(&mut self, leaves: Range<u64>) -> Result<Frontier, ReadError> {
        let count = leaves.end - leaves.start;
        let levels = (0..u64::BITS).rev().filter(|level| count >> level & 1 == 1);
        let peaks = levels
            .map(|level| self.read_node(level, leaves.start + (count >> level << level)))
            .collect::<Result<_, _>>()?;
        Ok(Frontier::from_peaks(count, peaks).expect("there is one peak for each set bit"))
    }

    pub fn read_frontier(&mut self, size: u64) -> Result<Frontier, ReadError> {
        self.read_peaks(0..size)
    }

    /// Returns the frontier at the start of the first segment after `position`, or else at the end
    /// of the log. Neither depends on an entry's bytes.
    pub fn read_frontier_after(&mut self, position: u64) -> Result<Option<Frontier>, ReadError> {
        let Some(segment) = self.state.segments.iter_from(position + 1).next() else {
            let open = self.state.find_preceding(position).and_then(|last| last.open.as_ref());
            return Ok(open.map(|open| open.frontier.clone()));
        };
        self.record_damage(segment, segment.read_first_frontier(self.volume)).map(Some)
    }

    pub fn read_roots(
        &mut self,
        subtrees: impl Iterator<Item = Range<u64>>,
    ) -> Result<Vec<Hash>, ReadError> {
        subtrees.map(|leaves| Ok(self.read_peaks(leaves)?.compute_root())).collect()
    }

    pub fn prove_inclusion(&mut self, position: u64, size: u64) -> Result<Vec<Hash>, ReadError> {
        if position >= size {
            return Err(ReadError::PastEnd { position: Position(position), size });
        }
        if size > self.state.get_size() {
            return Err(self.explain_absence(size - 1));
        }
        self.check_readable(position)?;
        self.read_roots(list_siblings(position, size))
    }

    /// The proof requires no entry below `old_size`, because a segment begins with its frontier.
    /// From the end of a subtree it requires only the roots of subtrees, which outlast pruning.
    pub fn prove_consistency(
        &mut self,
        old_size: u64,
        new_size: u64,
    ) -> Result<Vec<Hash>, ReadError> {
        if new_size > self.state.get_size() {
            return Err(self.explain_absence(new_size - 1));
        }
        let level = old_size.trailing_zeros();
        if level < SUBTREE_LEVEL || old_size >= self.state.floor {
            self.check_readable(old_size)?;
        }
        let siblings = list_siblings(old_size - 1, new_size).skip(level as usize);
        self.read_roots(std::iter::once(old_size - (1 << level)..old_size).chain(siblings))
    }

    pub fn read_page(
        &mut self,
        Range { start: from, end }: Range<u64>,
        size: u64,
        max_bytes: usize,
    ) -> Result<LogPage, ReadError> {
        if from >= end {
            return Err(ReadError::PastEnd { position: Position(from), size });
        }
        let mut entries = self.read_entries(from..end, max_bytes)?;
        let end = from + entries.len() as u64;
        let group_start = end >> GROUP_LEVEL << GROUP_LEVEL;
        let right_siblings = match self.read_right_siblings(end - 1, size) {
            // The rest of the last group may be in the next segment, and damaged there.
            Err(ReadError::Gap { .. }) if from < group_start => {
                entries.truncate((group_start - from) as usize);
                self.read_right_siblings(group_start - 1, size)?
            }
            result => result?,
        };
        Ok(LogPage { frontier: self.read_frontier(from)?, entries, right_siblings })
    }

    fn read_right_siblings(&mut self, position: u64, size: u64) -> Result<Vec<Hash>, ReadError> {
        self.read_roots(list_siblings(position, size).filter(|leaves| leaves.start > position))
    }

    pub fn find_transaction(
        &mut self,
        chain_id: &ChainId,
        id: &TransactionId,
        max_expiry_ms: u64,
    ) -> Result<Option<LogEntry>, ReadError> {
        let (expiry_ms, size) = (id.get_expiry_ms(), self.state.get_served_size());
        for segment in self.state.segments.iter_by_expiry(expiry_ms) {
            let positions = segment.find_positions(self.volume, get_id_key(id));
            let positions = self.record_damage(segment, positions)?;
            for position in positions.into_iter().filter(|position| *position < size) {
                let entry = self.read_entry(position)?;
                if entry.transaction.body.compute_id(chain_id) == *id {
                    return Ok(Some(entry));
                }
            }
        }
        // Timestamps do not decrease, so the entries around a gap bound those in it.
        let pruned = (self.state.floor > 0).then_some(0..self.state.floor);
        let unproven = self.state.iter_unproven();
        let absent =
            Vec::from_iter(self.state.list_missing().into_iter().chain(pruned).chain(unproven));
        // Adjacent ranges have no readable entry between them.
        let gaps = join_ranges(absent.iter().cloned());
        for Range { start, .. } in absent.into_iter().filter(|range| !range.is_empty()) {
            let gap = &gaps[gaps.partition_point(|gap| gap.end <= start)];
            let mut read_timestamp_ms = |position| match self.read_entry(position) {
                Err(ReadError::Storage(error)) => Err(error),
                result => Ok(result.ok().map(|entry| entry.timestamp_ms)),
            };
            let before_ms = gap.start.checked_sub(1).map_or(Ok(None), &mut read_timestamp_ms)?;
            let after_ms = read_timestamp_ms(gap.end)?;
            let is_too_late = before_ms.is_some_and(|before_ms| before_ms >= expiry_ms);
            let is_too_early =
                after_ms.is_some_and(|after_ms| after_ms.saturating_add(max_expiry_ms) < expiry_ms);
            if !is_too_late && !is_too_early {
                return Err(self.explain_absence(start));
            }
        }
        Ok(None)
    }
}
