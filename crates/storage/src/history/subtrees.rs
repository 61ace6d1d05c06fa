//! The roots of the log's subtrees, which every node keeps, also for entries that it lacks.
//!
//! The proof of an entry requires hashes of all later entries. With these roots, it requires only
//! entries of its own subtree and of the log's last one, so no other gap prevents it.
//!
//! The roots are copied from the segments' indexes, in the background and before a segment is
//! pruned. Those of a gap come from peers. They form the leaves of a tree, in which a page is proved.

use std::num::NonZeroU64;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_types::Hash;
use handoff_types::merkle::{Frontier, compute_consistency_roots};

use super::page::{list_siblings, verify_leaves};
use super::root_file::{
    NodeId, Nodes, SUBTREE_LENGTH, SUBTREE_LEVEL, convert_frontier, iter_peak_nodes,
    list_absent_nodes, read_nodes,
};
use super::{Gap, History, PageError};
use crate::{Conflict, StorageError};

/// The most roots in a [`SubtreePage`], which are 512 KiB and cover three days at 4,000 transfers/s.
pub const SUBTREE_PAGE_LENGTH: u64 = 1 << 14;
/// The most roots of a page that are read from the segments' indexes, which takes a read for each.
const MAX_INDEXED_ROOT_COUNT: usize = 1024;

/// Subtrees whose roots the history lacks, and a tree that covers them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SubtreeGap {
    /// From the first to the last such subtree.
    pub indices: Range<u64>,
    /// At least `indices.end`.
    pub trusted_count: u64,
    /// The root of the first `trusted_count` subtrees, from this node's own frontier.
    pub trusted_root: Hash,
}

/// Consecutive roots of subtrees, which prove themselves like the entries of a [`super::LogPage`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SubtreePage {
    /// The tree before the first root. Its size counts subtrees.
    pub frontier: Frontier,
    pub roots: Vec<Hash>,
    /// The right-hand siblings in the last root's inclusion proof, lowest first.
    pub right_siblings: Vec<Hash>,
}

impl SubtreePage {
    /// Lists the nodes that this verified page contains or completes.
    fn compute_nodes(&self) -> Nodes {
        let mut frontier = self.frontier.clone();
        let peaks = frontier.get_peaks().iter().copied();
        let mut nodes: Nodes = iter_peak_nodes(frontier.get_size()).zip(peaks).collect();
        for root in &self.roots {
            let end = (frontier.get_size() + 1) * SUBTREE_LENGTH;
            nodes.insert(NodeId { end, level: SUBTREE_LEVEL }, *root);
            let ids = (SUBTREE_LEVEL + 1..).map(|level| NodeId { end, level });
            nodes.extend(ids.zip(frontier.append_and_list_nodes(&[*root], 1)));
        }
        nodes
    }
}

impl History {
    /// Returns the number of complete subtrees below [`History::get_size`].
    pub fn count_subtrees(&self) -> u64 {
        self.get_size() / SUBTREE_LENGTH
    }

    /// Verifies the stored roots of the complete subtrees among `indices`, and copies the absent ones
    /// from the segments. Returns those that only a peer can supply.
    pub fn scan_subtrees(&self, indices: Range<u64>) -> Result<Option<SubtreeGap>, StorageError> {
        let indices = indices.start..indices.end.min(self.count_subtrees());
        let (mut nodes, mut missing) = (Nodes::new(), None::<Range<u64>>);
        for id in list_absent_nodes(&self.0.volume, indices)? {
            let index = id.get_subtree_index();
            let node = self.run_optional_query(|reader| reader.find_indexed_node(id.level, id.end));
            match node?.flatten() {
                Some(node) => _ = nodes.insert(id, node),
                None => missing.get_or_insert(index..index).end = index + 1,
            }
        }
        if !nodes.is_empty() {
            self.lock_writer()?.store_nodes(&nodes)?;
        }
        let Some(indices) = missing else { return Ok(None) };
        let last_position = indices.end * SUBTREE_LENGTH - 1;
        let frontier =
            self.run_optional_query(|reader| reader.read_frontier_after(last_position))?;
        Ok(frontier.flatten().as_ref().map(convert_frontier).map(|frontier| SubtreeGap {
            indices,
            trusted_count: frontier.get_size(),
            trusted_root: frontier.compute_root(),
        }))
    }

    /// Returns the last roots among `indices`, back to an absent one, with a proof against the tree
    /// of `subtree_count` subtrees. The arguments may come from a peer.
    pub fn read_subtree_page(
        &self,
        indices: Range<u64>,
        subtree_count: u64,
    ) -> Result<Option<SubtreePage>, StorageError> {
        if indices.is_empty() || !(indices.end..=self.count_subtrees()).contains(&subtree_count) {
            return Ok(None);
        }
        let first_index = indices.start.max(indices.end.saturating_sub(SUBTREE_PAGE_LENGTH));
        let nodes = read_nodes(&self.0.volume, first_index..indices.end)?.into_iter().rev();
        let (mut roots, mut indexed_count) = (Vec::new(), 0);
        for (id, mut root) in nodes.filter(|(id, _)| id.level == SUBTREE_LEVEL) {
            if root.is_none() && indexed_count < MAX_INDEXED_ROOT_COUNT {
                indexed_count += 1;
                root = self.run_optional_query(|reader| reader.read_node(id.level, id.end))?;
            }
            let Some(root) = root else { break };
            roots.push(root);
        }
        if roots.is_empty() {
            return Ok(None);
        }
        roots.reverse();
        let (start, last_index) = (indices.end - roots.len() as u64, indices.end - 1);
        let proof = self.run_optional_query(|reader| {
            let siblings = list_siblings(last_index, subtree_count)
                .filter(|sibling| sibling.start > last_index)
                .map(|sibling| sibling.start * SUBTREE_LENGTH..sibling.end * SUBTREE_LENGTH);
            Ok((reader.read_frontier(start * SUBTREE_LENGTH)?, reader.read_roots(siblings)?))
        })?;
        Ok(proof.map(|(frontier, right_siblings)| SubtreePage {
            frontier: convert_frontier(&frontier),
            roots,
            right_siblings,
        }))
    }

    /// Verifies a peer's page against the tree of `gap`, and stores it durably.
    pub fn insert_subtree_page(
        &self,
        page: &SubtreePage,
        gap: &SubtreeGap,
    ) -> Result<(), PageError> {
        let (count, root) = (gap.trusted_count, gap.trusted_root);
        if !verify_leaves(&page.frontier, &page.roots, &page.right_siblings, (count, root)) {
            return Err(PageError::Invalid { size: count * SUBTREE_LENGTH, root });
        }
        let nodes = page.compute_nodes();
        self.compare_unproven_nodes(&nodes, page)?;
        self.lock_writer()?.store_nodes(&nodes)?;
        Ok(self.release_unproven()?)
    }

    /// Fails with a conflict if the history holds another hash for one of the `nodes` of `page` that
    /// cover unproven entries.
    fn compare_unproven_nodes(
        &self,
        nodes: &Nodes,
        page: &SubtreePage,
    ) -> Result<(), StorageError> {
        for (&NodeId { end, level }, &expected) in nodes {
            let first = end - (1 << level);
            if self.find_first_unproven(first..end).is_some()
                && let Some(stored) =
                    self.run_optional_query(|reader| reader.read_node(level, end))?
                && stored != expected
            {
                let (last, frontier) = (end - 1, page.frontier.clone());
                let conflict = Conflict::LogSubtree { first, last, stored, expected, frontier };
                return Err(conflict.record_on(&self.0.volume));
            }
        }
        Ok(())
    }

    /// Returns the root of the first `size` entries of the log of `gap`, if the history can prove it.
    /// `size` may come from a peer.
    pub fn find_prefix_root(&self, size: u64, gap: &Gap) -> Result<Option<Hash>, StorageError> {
        let Some(size) = NonZeroU64::new(size).filter(|size| size.get() <= gap.trusted_size) else {
            return Ok(None);
        };
        let proof = self
            .run_optional_query(|reader| reader.prove_consistency(size.get(), gap.trusted_size))?;
        let roots =
            proof.and_then(|proof| compute_consistency_roots(size.get(), gap.trusted_size, &proof));
        Ok(roots.and_then(|[prefix_root, root]| (root == gap.trusted_root).then_some(prefix_root)))
    }
}
