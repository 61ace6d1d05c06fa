//! A durable set of subtrees of the present history.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_storage::SUBTREE_LENGTH;
use handoff_types::Hash;

use crate::StoredLog;
use crate::catalog::NodeId;
use crate::error::Result;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Progress {
    /// Maximal ranges, in order.
    pub subtrees: Vec<Range<u64>>,
    /// The root of the last subtree, which a recovery changes if it changes any.
    pub last_root: Hash,
    /// The generation of the log. `last_root` shows a recovery only once the log has that subtree again.
    generation: u64,
}

impl Progress {
    /// Reads the record, and removes the subtrees that a recovery has replaced since it was written.
    pub fn load(log: &StoredLog, key: Hash) -> Result<Self> {
        let mut progress: Self = log.catalog.read_progress(key)?.unwrap_or_default();
        let lineage = log.storage.read_lineage()?;
        if let Some(shared_size) = lineage.find_shared_log_size(progress.generation) {
            let shared_count = shared_size / SUBTREE_LENGTH;
            progress.subtrees.retain(|range| range.start < shared_count);
            if let Some(last) = progress.subtrees.last_mut() {
                last.end = last.end.min(shared_count);
                let root = log.find_root(NodeId::from_subtree(last.end - 1))?;
                progress.last_root = root.unwrap_or_default();
            }
        }
        Ok(Self { generation: lineage.get_number(), ..progress })
    }

    pub fn clear_if_replaced(&mut self, log: &StoredLog) -> Result<()> {
        if let Some(last) = self.subtrees.last() {
            let root = log.find_root(NodeId::from_subtree(last.end - 1))?;
            if root.is_some_and(|root| root != self.last_root) {
                self.subtrees.clear();
            }
        }
        Ok(())
    }

    /// `index` must be absent.
    pub fn insert_subtree(&mut self, index: u64, root: Hash) {
        if self.subtrees.last().is_none_or(|last| last.end <= index) {
            self.last_root = root;
        }
        let position = self.subtrees.partition_point(|range| range.start < index);
        self.subtrees.insert(position, index..index + 1);
        self.subtrees.dedup_by(|next, previous| {
            let is_adjacent = next.start == previous.end;
            if is_adjacent {
                previous.end = next.end;
            }
            is_adjacent
        });
    }
}
