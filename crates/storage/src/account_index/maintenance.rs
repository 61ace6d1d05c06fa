//! Bringing the account index in line with the history.
//!
//! A new run ends at a multiple of the run length. Runs that fill an aligned range of
//! [`MERGE_FACTOR`] times their length are merged, so a query visits at most seven runs on each of
//! five levels, and one more for every 2.1 billion entries.

use std::cell::RefCell;
use std::ops::Range;

use super::run::{Header, Record, Run, get_run_path, publish_run, stage_run};
use super::sorting::{merge_records, sort_records};
use super::{AccountIndex, Tail, list_records};
use crate::{ReadError, StorageError};

const MERGE_FACTOR: u64 = 8;
const MAX_MERGE_LEVEL: u32 = 5;
/// A merge extends the tail after this many records, so that queries never face a long scan.
const RECORDS_PER_TAIL_UPDATE: usize = 1 << 20;

impl AccountIndex {
    /// Indexes the newest entries, and writes or merges at most one older run. Returns whether more
    /// work may be due at once.
    pub fn update_index(&self) -> Result<bool, StorageError> {
        self.history.get_recent_records().enable_collection();
        let first_retained = self.history.get_first_retained().0;
        let pruned_starts: Vec<_> = (self.runs.read().iter())
            .map_while(|(start, end)| (*end <= first_retained).then_some(*start))
            .collect();
        pruned_starts.into_iter().try_for_each(|start| self.remove_run(start))?;
        let step = || Ok(self.extend_tail()? | (self.merge_runs()? || self.build_missing_run()?));
        match step() {
            Err(ReadError::Storage(error)) => Err(error),
            // The history has lost or pruned an entry meanwhile, which the next call sees.
            result => Ok(result.unwrap_or(false)),
        }
    }

    fn get_run_start(&self, position: u64) -> u64 {
        position - position % self.run_length
    }

    /// Returns whether it completed a run.
    fn extend_tail(&self) -> Result<bool, ReadError> {
        let (size, positions) = (self.history.get_size(), self.tail.read().positions.clone());
        // The tail follows the end of the log. It leaves a backlog to `build_missing_run`.
        let lowest_start = size.saturating_sub(self.run_length);
        let present = self.history.list_present().pop().filter(|present| present.end == size);
        let indexed_end = self.runs.read().values().next_back().copied().unwrap_or(0);
        let start = (self.get_run_start(positions.start.max(lowest_start)))
            .max(present.map_or(size, |present| present.start))
            .max(indexed_end);
        let (mut next, end) = (positions.end, self.get_run_start(start) + self.run_length);
        if start != positions.start {
            *self.tail.write() = Tail { positions: start..start, records: Vec::new() };
            next = start;
        }
        while next < end.min(size) {
            let mut records = Vec::new();
            next = self.read_records(next..end.min(size), &mut records)?;
            let mut tail = self.tail.write();
            tail.records.extend(records);
            tail.positions.end = next;
        }
        if next == end {
            let records = sort_records(&self.tail.read().records);
            self.add_run(start..end, records)?;
        }
        Ok(next == end)
    }

    /// Appends the records of at least the first of `positions`, and returns the position after them.
    fn read_records(
        &self,
        positions: Range<u64>,
        records: &mut Vec<Record>,
    ) -> Result<u64, ReadError> {
        if let Some(end) =
            self.history.get_recent_records().copy_records(positions.clone(), records)
        {
            return Ok(end);
        }
        let entries = self.read_batch(positions.clone())?;
        records.extend(list_records(&entries));
        Ok(positions.start + entries.len() as u64)
    }

    /// `records` are sorted.
    fn add_run(&self, positions: Range<u64>, records: Vec<Record>) -> Result<(), StorageError> {
        let Range { start, end } = positions;
        let header = Header { positions, record_count: records.len() as u64 };
        publish_run(&self.volume, stage_run(&self.volume, &header, records.into_iter())?, start)?;
        let mut runs = self.runs.write();
        runs.insert(start, end);
        let is_indexed =
            |position| runs.range(..=position).next_back().is_some_and(|(_, end)| position < *end);
        (self.history.get_recent_records()).remove_batches(|positions| {
            is_indexed(positions.start) && is_indexed(positions.end - 1)
        });
        Ok(())
    }

    /// Finds positions below the tail that the history has and no run covers.
    fn find_missing_run(&self) -> Option<Range<u64>> {
        let limit = self.get_run_start(self.tail.read().positions.start);
        let (ranges, runs) = (self.history.list_present(), self.runs.read().clone());
        let first_retained = self.history.get_first_retained().0;
        let (mut start, mut runs) = (first_retained, runs.into_iter().peekable());
        loop {
            if let Some((_, end)) = runs.next_if(|(run_start, _)| *run_start <= start) {
                start = start.max(end);
                continue;
            }
            let next_start = runs.peek().map_or(u64::MAX, |(run_start, _)| *run_start);
            let end = (self.get_run_start(start) + self.run_length).min(next_start);
            // The tail may begin after a gap, and the positions before it need a run too.
            if end > limit && next_start == u64::MAX {
                return None;
            }
            if ranges.iter().any(|present| present.start <= start && end <= present.end) {
                return Some(start..end);
            }
            // A gap may span millions of runs.
            let present = ranges.iter().find(|present| present.end > end)?;
            start = end.max(self.get_run_start(present.start).min(next_start));
        }
    }

    fn build_missing_run(&self) -> Result<bool, ReadError> {
        let Some(positions) = self.find_missing_run() else { return Ok(false) };
        let (mut records, mut next) = (Vec::new(), positions.start);
        while next < positions.end {
            next = self.read_records(next..positions.end, &mut records)?;
        }
        self.add_run(positions, sort_records(&records))?;
        Ok(true)
    }

    /// Returns the starts of several adjacent runs that fill an aligned range, lowest level first.
    fn find_mergeable_runs(&self) -> Option<Vec<u64>> {
        let runs = self.runs.read();
        (1..=MAX_MERGE_LEVEL).find_map(|level| {
            let length = self.run_length * MERGE_FACTOR.pow(level);
            runs.keys().filter(|start| start.is_multiple_of(length)).find_map(|&first| {
                let (mut starts, mut next) = (Vec::new(), first);
                while next < first + length {
                    starts.push(next);
                    next = *runs.get(&next)?;
                }
                (next == first + length && starts.len() > 1).then_some(starts)
            })
        })
    }

    /// The merged run replaces the file of the first input, and then the other inputs are removed.
    fn merge_runs(&self) -> Result<bool, StorageError> {
        let Some(starts) = self.find_mergeable_runs() else { return Ok(false) };
        let mut inputs = Vec::<Run>::new();
        for &start in &starts {
            match Run::open(&self.volume, start) {
                Ok(run) if self.runs.read().get(&start) == Some(&run.header.positions.end) => {
                    inputs.push(run);
                }
                Ok(_) => return self.remove_run(start).map(|()| true),
                Err(error) => return self.discard_corrupt_run(start, error).map(|()| true),
            }
        }
        let end = inputs.last().expect("a merge has several inputs").header.positions.end;
        let record_count = inputs.iter().map(|run| run.header.record_count).sum();
        let header = Header { positions: starts[0]..end, record_count };
        // Without the merge, a query only visits more runs.
        if !self.volume.has_space(header.estimate_file_bytes(), header.estimate_file_bytes()) {
            return Ok(false);
        }
        let failure = &RefCell::new(None);
        let streams = inputs.iter().zip(&starts).map(|(run, &start)| {
            let report_error = move |error| *failure.borrow_mut() = Some((start, error));
            run.iter_parts().map_while(move |part| part.map_err(report_error).ok())
        });
        let records = merge_records(streams.collect()).zip(1_usize..).map(|(record, count)| {
            if count.is_multiple_of(RECORDS_PER_TAIL_UPDATE) {
                // The next update meets the same error and reports it.
                self.extend_tail().ok();
            }
            record
        });
        let staged = stage_run(&self.volume, &header, records)?;
        if let Some((start, error)) = failure.take() {
            return self.discard_corrupt_run(start, error).map(|()| true);
        }
        publish_run(&self.volume, staged, starts[0])?;
        let mut runs = self.runs.write();
        runs.retain(|start, _| !header.positions.contains(start));
        runs.insert(starts[0], end);
        drop(runs);
        starts[1..].iter().try_for_each(|start| self.volume.remove_file(&get_run_path(*start)))?;
        Ok(true)
    }
}
