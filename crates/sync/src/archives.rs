//! What a node that keeps its whole log confirms to the nodes that prune.
//!
//! Only synced entries are confirmed. Those that the peer would delete are first read and verified.
//! Queries cause at most one sync in each [`SYNC_INTERVAL`].

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;
use std::time::Duration;

use handoff_storage::{History, StorageError};

use crate::requests::Context;

const SYNC_INTERVAL: Duration = Duration::from_secs(1);
/// Entries are verified in aligned batches of this length.
const BATCH_LENGTH: u64 = 1024;
/// One query reads at most this many entries, about 28 MB, for each second of the query interval.
/// That exceeds the rate of backfill, so that pruning overtakes it.
const MAX_VERIFIED_ENTRIES_PER_SECOND: u64 = 128 * BATCH_LENGTH;
/// How long the verification of a batch also answers the queries of other peers.
const VERIFICATION_LIFETIME: Duration = Duration::from_secs(3);

pub struct DurableRanges {
    history: History,
    ranges: Vec<Range<u64>>,
    next_sync_at: Duration,
    /// When the verification of each batch expires, by the batch's index.
    verification_expiries: BTreeMap<u64, Duration>,
}

pub struct Confirmation {
    /// The durable positions without known damage from the first queried one. It may be empty.
    pub positions: Range<u64>,
    pub verified_end: u64,
    pub read_entry_count: u64,
}

/// Returns the prefix of `positions` that one of `ranges` contains.
fn find_covered_prefix(positions: Range<u64>, ranges: &[Range<u64>]) -> Range<u64> {
    let range = ranges.iter().find(|range| range.contains(&positions.start));
    positions.start..range.map_or(positions.start, |range| range.end.min(positions.end))
}

impl DurableRanges {
    pub fn new(history: History) -> Self {
        let (ranges, verification_expiries) = Default::default();
        Self { history, ranges, next_sync_at: Duration::ZERO, verification_expiries }
    }

    /// `queried` may come from a peer.
    pub fn confirm_positions(
        &mut self,
        queried: Range<u64>,
        context: &Context,
    ) -> Result<Confirmation, StorageError> {
        let now = context.now.monotonic;
        if now >= self.next_sync_at {
            // Entries that are appended during the sync may not be durable, so the list comes first.
            let ranges = self.history.list_present();
            self.history.sync()?;
            (self.ranges, self.next_sync_at) = (ranges, now + SYNC_INTERVAL);
            self.verification_expiries.retain(|_, expires_at| now < *expires_at);
        }
        let (start, durable) =
            (queried.start, find_covered_prefix(queried.start..u64::MAX, &self.ranges));
        let max_count = MAX_VERIFIED_ENTRIES_PER_SECOND * context.get_query_interval().as_secs();
        let end = queried.end.clamp(start, durable.end.min(start.saturating_add(max_count)));
        let mut read_entry_count = 0;
        for index in (start / BATCH_LENGTH..end.div_ceil(BATCH_LENGTH)).filter(|_| start < end) {
            if let Entry::Vacant(entry) = self.verification_expiries.entry(index) {
                self.history.verify_entries(index * BATCH_LENGTH..(index + 1) * BATCH_LENGTH)?;
                entry.insert(now + VERIFICATION_LIFETIME);
                read_entry_count += BATCH_LENGTH;
            }
        }
        let positions = find_covered_prefix(durable, &self.history.list_present());
        Ok(Confirmation { verified_end: end.min(positions.end), positions, read_entry_count })
    }
}
