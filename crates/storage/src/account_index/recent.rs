//! The keys of the newest appended entries, so that the indexer need not read those entries back.

use std::collections::VecDeque;
use std::ops::Range;

use handoff_types::LogEntry;
use parking_lot::Mutex;

use super::list_records;
use super::run::Record;

/// 16 MiB, which an indexer reaches only if it is over a second behind at 400,000 transfers/s.
const MAX_RECORD_COUNT: usize = 1 << 20;

/// The records of consecutive entries, in the order of the log.
struct Batch {
    positions: Range<u64>,
    records: Vec<Record>,
}

#[derive(Default)]
struct Queue {
    /// Their positions increase.
    batches: VecDeque<Batch>,
    record_count: usize,
}

/// The queue collects nothing until [`RecentRecords::enable_collection`].
#[derive(Default)]
pub(crate) struct RecentRecords(Mutex<Option<Queue>>);

impl RecentRecords {
    pub fn enable_collection(&self) {
        self.0.lock().get_or_insert_default();
    }

    /// `entries` are consecutive and committed.
    pub fn add_entries(&self, entries: &[LogEntry]) {
        let Some(first) = entries.first().filter(|_| self.0.lock().is_some()) else { return };
        let positions = first.position.0..first.position.0 + entries.len() as u64;
        let batch = Batch { positions, records: list_records(entries) };
        if let Some(Queue { batches, record_count }) = &mut *self.0.lock()
            && batches.back().is_none_or(|last| last.positions.end <= first.position.0)
        {
            *record_count += batch.records.len();
            batches.push_back(batch);
            while let Some(oldest) = batches.pop_front_if(|_| *record_count > MAX_RECORD_COUNT) {
                *record_count -= oldest.records.len();
            }
        }
    }

    /// Appends the records of the first of `positions` and of any number of the next, and returns the
    /// position after those. Returns `None` if it lacks the first.
    pub fn copy_records(&self, positions: Range<u64>, output: &mut Vec<Record>) -> Option<u64> {
        let queue = self.0.lock();
        let batches = &queue.as_ref()?.batches;
        let index = batches.partition_point(|batch| batch.positions.end <= positions.start);
        let batch = batches.get(index).filter(|batch| batch.positions.start <= positions.start)?;
        let [start, end] = [positions.start, positions.end]
            .map(|position| batch.records.partition_point(|record| record.1 < position));
        output.extend_from_slice(&batch.records[start..end]);
        Some(batch.positions.end.min(positions.end))
    }

    /// Drops the batches for whose positions `is_obsolete` returns true.
    pub fn remove_batches(&self, is_obsolete: impl Fn(&Range<u64>) -> bool) {
        if let Some(Queue { batches, record_count }) = &mut *self.0.lock() {
            batches.retain(|batch| !is_obsolete(&batch.positions));
            *record_count = batches.iter().map(|batch| batch.records.len()).sum();
        }
    }
}
