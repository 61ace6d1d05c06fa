//! Committed blocks in this node's own journal that its start could not replay.
//!
//! A node votes as soon as it has installed a snapshot. If it crashes before that is written, its
//! journal continues after a gap. No reachable peer may have executed those blocks, so they go to
//! the replica once the gap is closed.

use handoff_storage::{Journal, StorageError};
use handoff_types::{CommittedBlocks, Height};

const PAGE_BYTES: usize = 1 << 20;

pub struct LocalBlocks {
    journal: Journal,
    /// The journal's highest committed height at start.
    last_height: Height,
    /// The head after which the last page was read.
    read_height: Height,
}

impl LocalBlocks {
    /// The journal lacks the block after `head_height`.
    pub fn new(journal: Journal, head_height: Height) -> Self {
        Self { last_height: journal.get_last_height(), journal, read_height: head_height }
    }

    /// Returns the page that continues from `head_height`, at most once for each height.
    pub fn read_page(
        &mut self,
        head_height: Height,
    ) -> Result<Option<CommittedBlocks>, StorageError> {
        if head_height <= self.read_height || head_height >= self.last_height {
            return Ok(None);
        }
        self.read_height = head_height;
        self.journal.read_committed(head_height.next(), PAGE_BYTES)
    }
}
