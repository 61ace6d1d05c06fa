//! What a node that keeps its whole log confirms to the nodes that prune.
//!
//! Only synced entries are confirmed. Those that the peer would delete are first read and verified.
//! Queries cause no sync for [`SYNC_INTERVAL`] after the end of the previous one.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;
use std::time::Duration;

use handoff_storage::{History, StorageError};
use handoff_types::Hash;

use crate::message::{ArchiveQuery, ArchiveReport};
use crate::requests::Context;

const SYNC_INTERVAL: Duration = Duration::from_secs(1);
/// Entries are verified in aligned batches of this length.
const BATCH_LENGTH: u64 = 1024;
/// An entry counts as one for each this many bytes. No transfer has more.
const SMALL_ENTRY_BYTES: u64 = 512;
/// One query reads at most this many entries, about 28 MB, for each second of the query interval.
/// That exceeds the rate of backfill, so that pruning overtakes it.
const MAX_VERIFIED_ENTRIES_PER_SECOND: u64 = 128 * BATCH_LENGTH;
/// How long the verification of a batch also handles the queries of other peers.
const VERIFICATION_LIFETIME: Duration = Duration::from_secs(3);

pub struct DurableRanges {
    history: History,
    ranges: Vec<Range<u64>>,
    /// `None` from a sync until [`DurableRanges::schedule_sync`] learns when it ended.
    next_sync_at: Option<Duration>,
    /// When the verification of each batch expires, by the batch's index.
    verification_expiries: BTreeMap<u64, Duration>,
}

/// Returns the prefix of `positions` that one of `ranges` contains.
fn find_covered_prefix(positions: Range<u64>, ranges: &[Range<u64>]) -> Range<u64> {
    let range = ranges.iter().find(|range| range.contains(&positions.start));
    positions.start..range.map_or(positions.start, |range| range.end.min(positions.end))
}

impl DurableRanges {
    pub fn new(history: History) -> Self {
        let (ranges, verification_expiries) = Default::default();
        Self { history, ranges, next_sync_at: Some(Duration::ZERO), verification_expiries }
    }

    /// Starts the interval after a sync. `now` must have been read after that sync.
    pub fn schedule_sync(&mut self, now: Duration) -> Duration {
        *self.next_sync_at.get_or_insert(now + SYNC_INTERVAL)
    }

    /// Returns the report for a peer's `query`, and the number of entries that it read.
    pub fn confirm_positions(
        &mut self,
        query: ArchiveQuery,
        local_stores: Vec<Hash>,
        context: &Context,
    ) -> Result<(ArchiveReport, u64), StorageError> {
        let now = context.now.monotonic;
        if now >= self.schedule_sync(now) {
            // Entries that are appended during the sync may not be durable, so the list comes first.
            let ranges = self.history.list_present();
            self.history.sync()?;
            (self.ranges, self.next_sync_at) = (ranges, None);
        }
        self.verification_expiries.retain(|_, expires_at| now < *expires_at);
        let durable = find_covered_prefix(query.positions.start..u64::MAX, &self.ranges);
        let max_count = MAX_VERIFIED_ENTRIES_PER_SECOND * context.get_query_interval().as_secs();
        let mut remaining_count = max_count;
        let mut read_entry_count = 0;
        let mut verify_prefix = |Range { start, end }: Range<u64>| -> Result<u64, StorageError> {
            let mut end = end.min(durable.end).clamp(start, start.saturating_add(remaining_count));
            remaining_count -= end - start;
            for index in (start / BATCH_LENGTH..end.div_ceil(BATCH_LENGTH)).filter(|_| start < end)
            {
                if let Entry::Vacant(entry) = self.verification_expiries.entry(index) {
                    self.history
                        .verify_entries(index * BATCH_LENGTH..(index + 1) * BATCH_LENGTH)?;
                    entry.insert(now + VERIFICATION_LIFETIME);
                    let mean_bytes = self.history.get_mean_entry_bytes(index * BATCH_LENGTH);
                    read_entry_count +=
                        BATCH_LENGTH * mean_bytes.div_ceil(SMALL_ENTRY_BYTES).max(1);
                    // Large entries use up the budget sooner. The next query continues behind them.
                    if mean_bytes > SMALL_ENTRY_BYTES && read_entry_count >= max_count {
                        (end, remaining_count) = (end.min((index + 1) * BATCH_LENGTH), 0);
                        break;
                    }
                }
            }
            Ok(end)
        };
        let verified_end = verify_prefix(query.positions)?;
        let audited_end = verify_prefix(query.audited_positions)?;
        self.history.check_open_files()?;
        let log_size = query.log_size.min(self.history.get_size());
        let log_root = self.history.compute_root(log_size)?;
        let positions = find_covered_prefix(durable, &self.history.list_present());
        let report = ArchiveReport {
            queried_at_ms: query.sent_at_ms,
            log_size,
            log_root,
            verified_end: verified_end.min(positions.end),
            audited_end: audited_end.min(positions.end),
            positions,
            local_stores,
        };
        Ok((report, read_entry_count))
    }
}
