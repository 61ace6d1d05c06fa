//! What consecutive entries add to the index of a segment. It is computed without a lock.

use handoff_types::merkle::Frontier;
use handoff_types::{Hash, LogEntry};

use super::segment::{GROUP_LEVEL, Summary};

pub struct IndexBatch {
    /// The id key and the frame's length of each entry.
    entries: Vec<(u32, u32)>,
    min_expiry_ms: u64,
    max_expiry_ms: u64,
    /// The completed nodes of at least [`GROUP_LEVEL`].
    pub nodes: Vec<Hash>,
    /// The log after the last leaf.
    pub frontier: Frontier,
}

impl IndexBatch {
    /// `frontier` is the log before the first entry.
    pub fn new(frontier: Frontier) -> Self {
        let (entries, nodes) = Default::default();
        Self { entries, min_expiry_ms: u64::MAX, max_expiry_ms: 0, nodes, frontier }
    }

    pub fn get_entry_count(&self) -> usize {
        self.entries.len()
    }

    pub fn add_entry(&mut self, entry: &LogEntry, id_key: u32, frame_length: usize) {
        let expiry_ms = entry.transaction.body.expires_at_ms;
        self.min_expiry_ms = self.min_expiry_ms.min(expiry_ms);
        self.max_expiry_ms = self.max_expiry_ms.max(expiry_ms);
        self.entries.push((id_key, frame_length as u32));
    }

    /// The batch is complete once it has one leaf for each entry.
    pub fn add_leaves(&mut self, leaf_hashes: &[Hash]) {
        self.nodes.extend(self.frontier.append_and_list_nodes(leaf_hashes, GROUP_LEVEL));
    }

    /// Adds all but the nodes to an index. The segment's file must stay below 4 GiB.
    pub fn extend_index(
        &self,
        summary: &mut Summary,
        group_offsets: &mut Vec<u32>,
        id_keys: &mut Vec<u32>,
    ) {
        for (id_key, frame_length) in &self.entries {
            if summary.get_group_index(summary.positions.end) == group_offsets.len() {
                group_offsets.push(summary.file_length);
            }
            id_keys.push(*id_key);
            summary.positions.end += 1;
            summary.file_length += frame_length;
        }
        summary.min_expiry_ms = summary.min_expiry_ms.min(self.min_expiry_ms);
        summary.max_expiry_ms = summary.max_expiry_ms.max(self.max_expiry_ms);
    }
}
