//! The Merkle nodes against which entries from an object store are verified.

use handoff_types::Hash;
use handoff_types::merkle::Frontier;

use super::History;
use super::unproven::proofs::{read_anchor, read_range_root, verify_frontier, verify_node};
use crate::{ReadError, StorageError};

impl History {
    /// Returns the root of the `2^level` entries before position `end`, also if they are pruned.
    pub fn read_node(&self, level: u32, end: u64) -> Result<Hash, ReadError> {
        self.run_query(|reader| reader.read_node(level, end))
    }

    /// Like [`History::read_node`], but returns `None` if the node is absent or covers a withheld
    /// entry. A node that covers an unproven entry must hash to a later verified frontier.
    pub fn find_trusted_node(&self, level: u32, end: u64) -> Result<Option<Hash>, StorageError> {
        if end > self.get_size() {
            return Ok(None);
        }
        let node = self.run_optional_query(|reader| {
            let node = reader.read_node(level, end)?;
            let is_trusted = reader.get_state().find_unproven(end - (1 << level)..end).is_none()
                || verify_node((node, level, end), read_anchor(reader, end - 1)?, |sibling| {
                    read_range_root(reader, sibling)
                })?;
            Ok(is_trusted.then_some(node))
        })?;
        Ok(node.flatten())
    }

    /// Returns the frontier of the first `size` entries, or `None` if one of its peaks is absent. A
    /// frontier that covers an unproven entry must hash to a later verified one.
    pub fn find_frontier(&self, size: u64) -> Result<Option<Frontier>, StorageError> {
        let frontier = self.run_optional_query(|reader| {
            let frontier = reader.read_frontier(size)?;
            if reader.get_state().find_unproven(0..size).is_none() {
                return Ok(Some(frontier));
            }
            let anchor = read_anchor(reader, size - 1)?;
            Ok(verify_frontier(reader, &frontier, anchor)?.then_some(frontier))
        })?;
        Ok(frontier.flatten())
    }
}
