//! One proof for many entries.

use std::ops::Range;

use handoff_types::Hash;

use super::History;
use crate::ReadError;

/// The writer gets the lock between two batches of this many subtrees.
const BATCH_LENGTH: usize = 128;

impl History {
    /// Returns the roots of the `subtrees` from [`handoff_types::merkle::list_multiproof_subtrees`].
    ///
    /// Subtrees of at least 64 entries are stored. Smaller ones are hashed from their entries.
    pub fn read_subtree_roots(&self, subtrees: &[Range<u64>]) -> Result<Vec<Hash>, ReadError> {
        let mut roots = Vec::with_capacity(subtrees.len());
        for batch in subtrees.chunks(BATCH_LENGTH) {
            roots.extend(self.run_query(|reader| reader.read_roots(batch.iter().cloned()))?);
        }
        Ok(roots)
    }
}
