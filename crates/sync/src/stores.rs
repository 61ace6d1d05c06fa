//! What pruning and catch-up ask of this node's object stores, and what they report.
//!
//! A store counts only for the node that has it in its configuration and has read the entries from
//! it. No node reports a store's content to a peer, so one bucket is never counted twice.

use std::fmt::Debug;
use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::Receiver;

use handoff_chain::{ChunkId, StoredChunk};
use handoff_types::Hash;
use serde::{Deserialize, Serialize};

/// The most stores in one configuration.
pub const MAX_STORE_COUNT: usize = 8;

/// No method blocks on a disk or on the network.
pub trait ObjectStores: Debug + Send + Sync {
    /// Discards the verifications of all other positions.
    fn set_verification_demand(&self, positions: [Range<u64>; 3]);

    /// Entries below `position` are not restored.
    fn set_retained_start(&self, position: u64);

    /// Returns one report for each store.
    fn list_reports(&self) -> Vec<StoreReport>;

    /// Whether the gaps of the log are being filled from a store.
    fn is_restoring(&self) -> bool;

    /// Reads those of `ids` that the newest snapshot in the stores has, about in order, until the
    /// result is dropped. They are unverified.
    fn read_chunks(self: Arc<Self>, ids: Vec<ChunkId>) -> Receiver<(ChunkId, StoredChunk)>;
}

#[derive(Clone, Debug, Default)]
pub struct StoreReport {
    pub status: StoreStatus,
    /// The hash of the store's `identity` object, once this node has read it.
    pub identity: Option<Hash>,
    /// Stores with one value are one copy. It is `None` for a store that has no identity yet, or that
    /// would be lost with this node's disk or memory.
    pub copy_index: Option<usize>,
    /// The maximal ranges that this node has just read from the store and verified.
    pub verified_ranges: Vec<Range<u64>>,
    /// Whether the store has just responded.
    pub is_reachable: bool,
    /// Whether this node is downloading demanded entries from the store, and its last attempt has not failed.
    pub is_verifying: bool,
    /// The first position that this node has yet to publish, unless publishing fails.
    pub unpublished_start: Option<u64>,
    /// The increasing ranges of positions that this node does not know to be in the store, among
    /// those that it or its other stores hold.
    pub absent_ranges: Vec<Range<u64>>,
    /// Whether the store is a directory whose first request has not ended.
    pub is_identifying: bool,
}

/// Diagnostics of one object store.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreStatus {
    pub name: String,
    /// Why the store is not a further copy of the log.
    pub uncounted_reason: Option<String>,
    /// Why requests to the store fail.
    pub error: Option<String>,
    /// The entries of complete subtrees that this node or its other stores hold, and that it has neither
    /// published nor found in the store. It is unknown until the store has responded, since what is
    /// published depends on the store's identity.
    pub unpublished_entry_count: Option<u64>,
    /// The positions of missing, altered or unreadable objects that this node could not repair.
    pub damaged_positions: Vec<Range<u64>>,
    /// The objects that this node has written again since its start.
    pub repair_count: u64,
}

impl StoreStatus {
    pub fn count_damaged_entries(&self) -> u64 {
        self.damaged_positions.iter().map(|range| range.end - range.start).sum()
    }
}

impl StoreReport {
    /// Returns the end of the verified entries from `position`.
    pub(crate) fn find_verified_end(&self, position: u64) -> u64 {
        let range = self.verified_ranges.iter().find(|range| range.contains(&position));
        range.map_or(position, |range| range.end)
    }

    /// Returns the first position from `position` that the store may lack.
    pub(crate) fn find_present_end(&self, position: u64) -> u64 {
        let absent = self.status.damaged_positions.iter().chain(&self.absent_ranges);
        let starts = absent.filter(|range| range.end > position).map(|range| range.start);
        if self.is_reachable { starts.min().unwrap_or(u64::MAX) } else { 0 }
    }
}
