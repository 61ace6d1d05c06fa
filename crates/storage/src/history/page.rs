//! A run of log entries that proves itself against a trusted log size and root.

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_types::merkle::{Frontier, hash_node};
use handoff_types::{Hash, LogEntry};

use crate::StorageError;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogPage {
    /// The log before the first entry.
    pub frontier: Frontier,
    pub entries: Vec<LogEntry>,
    /// The right-hand siblings in the last entry's inclusion proof, lowest first.
    pub right_siblings: Vec<Hash>,
}

#[derive(Debug, thiserror::Error)]
pub enum PageError {
    /// The peer's fault. Nothing was stored.
    #[error("the page does not match the log of {size} entries with root {root}")]
    Invalid { size: u64, root: Hash },
    #[error(transparent)]
    Storage(#[from] StorageError),
}

impl LogPage {
    /// Returns the leaf hashes if the frontier and all entries belong to the log `(size, root)`.
    pub(super) fn verify(&self, size: u64, root: Hash) -> Option<Vec<Hash>> {
        let leaf_hashes = LogEntry::compute_leaf_hashes(&self.entries);
        verify_leaves(&self.frontier, &leaf_hashes, &self.right_siblings, (size, root))
            .then_some(leaf_hashes)
    }
}

/// Whether `frontier` and the nonempty `leaves` after it belong to the tree of `size` leaves with `root`.
pub(super) fn verify_leaves(
    frontier: &Frontier,
    leaves: &[Hash],
    right_siblings: &[Hash],
    (size, root): (u64, Hash),
) -> bool {
    let end = frontier.get_size().checked_add(leaves.len() as u64).filter(|end| *end <= size);
    let Some(((last_leaf, earlier_leaves), end)) = leaves.split_last().zip(end) else {
        return false;
    };
    let mut frontier = frontier.clone();
    frontier.append_leaves(earlier_leaves);

    // The left-hand siblings are the peaks, so the root binds every leaf and every peak.
    let mut left_siblings = frontier.get_peaks().iter().rev();
    let mut right_siblings = right_siblings.iter();
    let actual_root = list_siblings(end - 1, size).try_fold(*last_leaf, |node, sibling| {
        Some(match sibling.start < end {
            true => hash_node(left_siblings.next()?, &node),
            false => hash_node(&node, right_siblings.next()?),
        })
    });
    actual_root == Some(root) && right_siblings.next().is_none()
}

/// Yields the leaves under each node of an inclusion proof, lowest node first.
pub fn list_siblings(index: u64, size: u64) -> impl Iterator<Item = std::ops::Range<u64>> {
    (0..u64::BITS).filter_map(move |level| {
        let start = (index >> level ^ 1) << level;
        (start < size).then(|| start..start.saturating_add(1 << level).min(size))
    })
}
