//! The Merkle nodes against which entries from an object store are verified.

use handoff_types::Hash;
use handoff_types::merkle::Frontier;

use super::History;
use crate::{ReadError, StorageError};

impl History {
    /// Returns the root of the `2^level` entries before position `end`, also if they are pruned.
    pub fn read_node(&self, level: u32, end: u64) -> Result<Hash, ReadError> {
        self.run_query(|reader| reader.read_node(level, end))
    }

    /// Like [`History::read_node`], but returns `None` if the node is absent, or covers a withheld or
    /// unproven entry.
    pub fn find_trusted_node(&self, level: u32, end: u64) -> Result<Option<Hash>, StorageError> {
        let is_unproven = (self.get_unproven_positions())
            .is_some_and(|unproven| unproven.start < end && end - (1 << level) < unproven.end);
        if end > self.get_size() || is_unproven {
            return Ok(None);
        }
        self.run_optional_query(|reader| reader.read_node(level, end))
    }

    /// Returns the frontier of the first `size` entries, or `None` if one of its peaks is absent.
    pub fn find_frontier(&self, size: u64) -> Result<Option<Frontier>, StorageError> {
        self.run_optional_query(|reader| reader.read_frontier(size))
    }
}
