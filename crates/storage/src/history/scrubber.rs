//! Finding damage in segments that no client or peer reads.
//!
//! Each step does a bounded amount of I/O. What it finds appears in [`History::list_gaps`].

use std::cell::Cell;
use std::ops::Range;

use super::History;
use super::index::{get_backup_path, get_index_path, read_verified_index};
use super::segment::{GROUP_LEVEL, Segment, get_group_end};
use crate::frame::Format;
use crate::{ReadError, StorageError};

/// The number of segments whose file length one step checks.
const SEGMENTS_PER_STEP: usize = 64;
/// The number of segments whose files one call of [`History::check_cataloged_files`] opens.
const CATALOGED_SEGMENTS_PER_STEP: usize = 128;
/// A smaller group counts as this size, which is a little above that of 64 transfers.
const MIN_GROUP_BYTES: u64 = 13 << 10;
/// The size of the groups whose checksums one step verifies: about 4 MiB.
const BYTES_PER_STEP: u64 = 320 * MIN_GROUP_BYTES;
/// The size of the groups that are read under one lock, for which an append waits.
const BYTES_PER_QUERY: u64 = 16 * MIN_GROUP_BYTES;
/// The number of steps that verify no checksum after each complete cycle.
const PAUSE_STEP_COUNT: usize = 600;
/// The number of steps after which whatever failed to read is read again.
const RETRY_STEP_COUNT: usize = 60;
/// The number of steps after which the position of the checksum cycle is stored, if it has changed.
const STORE_STEP_COUNT: usize = 10;
const POSITION_PATH: &str = "history/scrubber";

pub struct Scrubber {
    history: History,
    /// The positions at which the two cycles continue.
    length_position: u64,
    checksum_position: u64,
    /// The `checksum_position` at which a restart would continue.
    stored_position: u64,
    /// Whether the checksum cycle began before the last restart, in which case no pause follows it.
    is_resumed_cycle: bool,
    remaining_pause_steps: usize,
    step_count: usize,
    /// The position at which the next retry of damaged groups continues.
    retry_position: u64,
    /// Whether the last retry closed a gap, in which case the next step continues it.
    has_restored_group: bool,
}

/// The history has recorded every error other than an I/O error as a gap.
fn ignore_gap(result: Result<(), ReadError>) -> Result<(), StorageError> {
    match result {
        Err(ReadError::Storage(error)) => Err(error),
        _ => Ok(()),
    }
}

impl History {
    /// Whether [`History::check_cataloged_files`] has work left, so that a file may be missing or
    /// truncated since before the start and not be a gap yet.
    pub fn has_unchecked_files(&self) -> bool {
        !self.0.state.read().unchecked_starts.is_empty()
    }

    /// Checks the files of the next segments that the start took from catalogs, as the start did with
    /// those of the other segments. It fails if a catalog was outdated, which a restart corrects.
    pub fn check_cataloged_files(&self) -> Result<(), StorageError> {
        for _ in 0..CATALOGED_SEGMENTS_PER_STEP {
            let state = self.0.state.read();
            let unchecked = state.unchecked_starts.clone();
            let next = state.segments.iter_from(unchecked.start).next().map(Segment::get_start);
            drop(state);
            let Some(start) = next.filter(|start| *start < unchecked.end) else {
                self.0.state.write().unchecked_starts = 0..0;
                break;
            };
            if self.run_optional_query(|reader| reader.check_files(start))? == Some(false) {
                self.lock_writer()?.remove_catalog(start)?;
                let path = get_index_path(&self.0.volume, start);
                let error = std::io::Error::other("it differs from its catalog; restart the node");
                return Err(StorageError::Io { path, error });
            }
            self.0.state.write().unchecked_starts.start = start + 1;
        }
        Ok(())
    }

    /// Reads the present entries among `positions` from the disk and verifies their checksums.
    /// [`History::list_present`] then omits the damaged ones.
    pub fn verify_entries(&self, positions: Range<u64>) -> Result<(), StorageError> {
        for present in self.list_present() {
            let mut position = present.start.max(positions.start);
            while position < present.end.min(positions.end) {
                position = self.verify_groups(position..present.end.min(positions.end))?;
            }
        }
        Ok(())
    }

    /// Returns the mean size of a group in the segment with `position`, or [`MIN_GROUP_BYTES`].
    fn estimate_group_bytes(&self, position: u64) -> u64 {
        (self.get_mean_entry_bytes(position) << GROUP_LEVEL).max(MIN_GROUP_BYTES)
    }

    /// Verifies at least the first group of the nonempty `positions`, and returns where to continue. It
    /// stops after [`BYTES_PER_QUERY`], at the end of the segment, or after a damaged group.
    fn verify_groups(&self, positions: Range<u64>) -> Result<u64, StorageError> {
        let next_position = Cell::new(positions.start);
        let group_count = BYTES_PER_QUERY.div_ceil(self.estimate_group_bytes(positions.start));
        ignore_gap(self.run_query(|reader| {
            let next_start = reader.get_state().find_next_start(positions.start);
            let mut position = positions.start;
            for _ in 0..group_count {
                next_position.set(get_group_end(position).min(next_start));
                reader.read_entry(position)?;
                position = next_position.get();
                if position >= positions.end.min(next_start) {
                    break;
                }
            }
            Ok(())
        }))?;
        Ok(next_position.get())
    }

    /// Verifies and repairs the index and the backup of the segment with `position`, if it is sealed.
    fn verify_index(&self, position: u64) -> Result<(), StorageError> {
        let state = self.0.state.read();
        let sealed = state.find_segment(position).filter(|segment| segment.open.is_none());
        let Some(start) = sealed.map(|segment| segment.summary.positions.start) else {
            return Ok(());
        };
        drop(state);
        let [index, backup] =
            [get_index_path(&self.0.volume, start), get_backup_path(&self.0.volume, start)]
                .map(|path| read_verified_index(&self.0.volume, &path, start).ok());
        if index.is_some() && index == backup {
            return Ok(());
        }
        self.lock_writer()?.repair_index(start)
    }
}

impl Scrubber {
    pub fn new(history: History) -> Self {
        let stored = history.0.volume.read_value(POSITION_PATH, Format::Scrubber);
        let stored_position = stored.ok().flatten().unwrap_or(0);
        Self {
            history,
            length_position: 0,
            checksum_position: stored_position,
            stored_position,
            is_resumed_cycle: stored_position > 0,
            remaining_pause_steps: 0,
            step_count: 0,
            retry_position: 0,
            has_restored_group: false,
        }
    }

    /// Call this about once a second.
    pub fn run_step(&mut self) -> Result<(), StorageError> {
        self.history.check_open_files()?;
        self.check_lengths()?;
        self.history.lock_writer()?.write_catalogs();
        match self.remaining_pause_steps.checked_sub(1) {
            Some(remaining) => self.remaining_pause_steps = remaining,
            None => self.verify_checksums()?,
        }
        self.step_count += 1;
        if self.step_count.is_multiple_of(STORE_STEP_COUNT) {
            self.store_position();
        }
        if self.has_restored_group || self.step_count.is_multiple_of(RETRY_STEP_COUNT) {
            self.retry_reads()?;
        }
        Ok(())
    }

    fn store_position(&mut self) {
        if self.checksum_position == self.stored_position {
            return;
        }
        let volume = self.history.0.volume.isolate_failures();
        match volume.write_value(POSITION_PATH, Format::Scrubber, &self.checksum_position) {
            Ok(()) => self.stored_position = self.checksum_position,
            Err(error) => tracing::warn!(%error, "cannot store the scrubber's position"),
        }
    }

    /// Closes the gaps that transient read errors caused.
    fn retry_reads(&mut self) -> Result<(), StorageError> {
        let starts = self.history.0.state.read().unread_starts.clone();
        for start in starts {
            self.history.lock_writer()?.reload_segment(start)?;
        }
        let mut byte_count = 0;
        self.has_restored_group = false;
        while byte_count < BYTES_PER_STEP {
            let state = self.history.0.state.read();
            let next = state.damaged_groups.range(self.retry_position..).next();
            let position = next.map(|(position, _)| *position);
            drop(state);
            self.retry_position = position.map_or(0, |position| position + 1);
            let Some(position) = position else { break };
            self.history.lock_writer()?.recheck_group(position)?;
            self.has_restored_group |=
                !self.history.0.state.read().damaged_groups.contains_key(&position);
            byte_count += self.history.estimate_group_bytes(position);
        }
        Ok(())
    }

    fn check_lengths(&mut self) -> Result<(), StorageError> {
        for _ in 0..SEGMENTS_PER_STEP {
            let positions = self.history.0.state.read().find_stored_positions(self.length_position);
            self.length_position = positions.as_ref().map_or(0, |positions| positions.end);
            let Some(positions) = positions else { break };
            ignore_gap(self.history.run_query(|reader| reader.check_length(positions.start)))?;
        }
        Ok(())
    }

    fn verify_checksums(&mut self) -> Result<(), StorageError> {
        let mut byte_count = 0;
        while byte_count < BYTES_PER_STEP {
            let positions =
                self.history.0.state.read().find_stored_positions(self.checksum_position);
            let Some(positions) = positions else {
                self.checksum_position = 0;
                if !std::mem::take(&mut self.is_resumed_cycle) {
                    self.remaining_pause_steps = PAUSE_STEP_COUNT;
                }
                break;
            };
            let group_bytes = self.history.estimate_group_bytes(positions.start);
            let max_length = ((BYTES_PER_STEP - byte_count - 1) / group_bytes) << GROUP_LEVEL;
            let end = positions.end.min(get_group_end(positions.start + max_length));
            self.checksum_position = self.history.verify_groups(positions.start..end)?.min(end);
            let group_count = ((self.checksum_position - 1) >> GROUP_LEVEL) + 1
                - (positions.start >> GROUP_LEVEL);
            byte_count += group_count * group_bytes;
            if self.checksum_position == positions.end {
                self.history.verify_index(positions.start)?;
            }
            self.compare_adjacent_segments(self.checksum_position)?;
        }
        Ok(())
    }

    /// If a segment starts at `position`, compares its frontier with the entries before it.
    fn compare_adjacent_segments(&self, position: u64) -> Result<(), StorageError> {
        if self.history.0.state.read().segments.get(position).is_none() {
            return Ok(());
        }
        match self.history.run_query(|reader| reader.read_frontier_after(position - 1)) {
            Ok(Some(frontier)) => self.history.compare_frontier(&frontier),
            result => ignore_gap(result.map(drop)),
        }
    }
}
