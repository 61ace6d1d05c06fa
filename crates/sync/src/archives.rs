//! What a node that keeps its whole log confirms to the nodes that prune.
//!
//! Only synced entries are confirmed. Queries cause at most one sync in each [`SYNC_INTERVAL`].

use std::ops::Range;
use std::time::Duration;

use handoff_storage::{History, StorageError};
use handoff_types::Position;

const SYNC_INTERVAL: Duration = Duration::from_secs(1);

pub struct DurableRanges {
    history: History,
    ranges: Vec<Range<u64>>,
    next_sync_at: Duration,
}

impl DurableRanges {
    pub fn new(history: History) -> Self {
        Self { history, ranges: Vec::new(), next_sync_at: Duration::ZERO }
    }

    /// Returns the consecutive durable positions that include `position`.
    pub fn find_range(
        &mut self,
        position: Position,
        now: Duration,
    ) -> Result<Option<Range<u64>>, StorageError> {
        if now >= self.next_sync_at {
            // Entries that are appended during the sync may not be durable, so the list comes first.
            let ranges = self.history.list_present();
            self.history.sync()?;
            (self.ranges, self.next_sync_at) = (ranges, now + SYNC_INTERVAL);
        }
        Ok(self.ranges.iter().find(|range| range.contains(&position.0)).cloned())
    }
}
