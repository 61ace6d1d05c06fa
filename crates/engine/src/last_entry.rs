//! The last entry of the history, as evidence of a commit that the journal may have lost.
//!
//! A power loss can leave the history ahead of the journal's commits. The entry's block is then still
//! certified, below the locks of a quorum. If no certificate leads to it, those records are old.

use handoff_storage::History;
use handoff_types::{Block, LogEntry, Position};

/// A failed read marks the entry's whole group as absent, so each attempt skips a group.
const MAX_READ_ATTEMPTS: usize = 64;

/// Returns the last readable entry. Call it before [`History::withhold_entries`].
pub fn read_last_entry(history: &History) -> Option<LogEntry> {
    let mut end = u64::MAX;
    for _ in 0..MAX_READ_ATTEMPTS {
        let range = history.list_present().into_iter().rfind(|range| range.start < end)?;
        end = range.end.min(end) - 1;
        if let Ok(entry) = history.get_entry(Position(end)) {
            return Some(entry);
        }
    }
    None
}

/// Whether `block` has the transaction of `entry`, and is not later than the entry's chain time.
pub fn is_block_of_entry(block: &Block, entry: &LogEntry) -> bool {
    block.header.timestamp_ms <= entry.timestamp_ms
        && block.payload.transactions.contains(&entry.transaction)
}
