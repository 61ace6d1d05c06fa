//! Reading a committed state while another thread executes later blocks.

use std::sync::Arc;

use handoff_types::{Position, TransactionId};
use parking_lot::RwLock;

use crate::Snapshot;
use crate::replay::ReplayIndex;

/// A state that can look up its transactions. It dereferences to that state.
///
/// The index of the replay window is too large to copy, so it is shared with the [`crate::Chain`].
/// The index only suggests candidates, which the reader confirms in its own state.
#[derive(Clone)]
pub struct ChainReader {
    pub(crate) state: Snapshot,
    pub(crate) replay_index: Arc<RwLock<ReplayIndex>>,
}

impl ChainReader {
    /// Knows every transaction of this state that expires after [`ChainReader::get_expiry_floor_ms`].
    pub fn find_position(&self, id: &TransactionId) -> Option<Position> {
        self.replay_index.read().find_position(&self.state.replay_buckets, id)
    }

    /// Whether [`ChainReader::find_position`] knows none of `ids`. The cache misses overlap, which the
    /// lock of each separate look-up prevents.
    pub fn are_ids_new(&self, ids: &[TransactionId]) -> bool {
        let mut items = Vec::from_iter(ids.iter().map(|id| (*id, ())));
        self.replay_index.read().retain_new_items(&self.state.replay_buckets, &mut items);
        items.len() == ids.len()
    }

    /// Returns the chain time of the newest block whose execution has begun.
    pub fn get_expiry_floor_ms(&self) -> u64 {
        self.replay_index.read().timestamp_ms.max(self.state.get_head().timestamp_ms)
    }

    /// O(1). The result keeps the pages alive that later blocks replace.
    pub fn take_snapshot(&self) -> Snapshot {
        self.state.clone()
    }
}

impl std::ops::Deref for ChainReader {
    type Target = Snapshot;
    fn deref(&self) -> &Snapshot {
        &self.state
    }
}

impl std::fmt::Debug for ChainReader {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.state.fmt(formatter)
    }
}
