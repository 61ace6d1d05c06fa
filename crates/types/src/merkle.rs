//! The log's Merkle tree: the tree of RFC 6962, maintained as a Merkle mountain range.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_crypto::{Hash, hash_parts};

pub const SUBTREE_LEVEL: u32 = 16;
/// The number of log entries in a *subtree*, whose root every node keeps. Subtree `index` begins at
/// `index * SUBTREE_LENGTH`.
pub const SUBTREE_LENGTH: u64 = 1 << SUBTREE_LEVEL;

pub fn hash_leaf(encoded_entry: &[u8]) -> Hash {
    hash_parts(&[&[0], encoded_entry])
}

pub fn hash_node(left: &Hash, right: &Hash) -> Hash {
    hash_parts(&[&[1], &left.0, &right.0])
}

/// The roots of the tree's complete subtrees, largest first: enough to append and get the root.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct Frontier {
    size: u64,
    peaks: Vec<Hash>,
}

impl Frontier {
    /// Returns `None` unless there is one peak for each set bit of `size`.
    pub fn from_peaks(size: u64, peaks: Vec<Hash>) -> Option<Self> {
        (peaks.len() == size.count_ones() as usize).then_some(Self { size, peaks })
    }

    pub fn get_size(&self) -> u64 {
        self.size
    }

    pub fn get_peaks(&self) -> &[Hash] {
        &self.peaks
    }

    pub fn append_leaf(&mut self, leaf_hash: Hash) {
        self.append_leaf_with(leaf_hash, |_, _| {});
    }

    /// Also passes each completed inner node to `visit_node`, with its level (leaves are level 0).
    pub fn append_leaf_with(&mut self, leaf_hash: Hash, mut visit_node: impl FnMut(u32, &Hash)) {
        let mut node = leaf_hash;
        for level in 1..=self.size.trailing_ones() {
            let left = self.peaks.pop().expect("each set bit of size has a peak");
            node = hash_node(&left, &node);
            visit_node(level, &node);
        }
        self.peaks.push(node);
        self.size += 1;
    }

    pub fn compute_root(&self) -> Hash {
        let peaks = self.peaks.iter().rev().copied();
        peaks.reduce(|right, left| hash_node(&left, &right)).unwrap_or_else(|| hash_parts(&[]))
    }
}

impl BorshDeserialize for Frontier {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let (size, peaks) = BorshDeserialize::deserialize_reader(reader)?;
        Self::from_peaks(size, peaks)
            .ok_or_else(|| std::io::Error::other("the peak count does not match the log size"))
    }
}

/// Computes the root of a tree of `size` leaves from leaf `index` and its siblings, lowest first.
///
/// Returns `None` if `index` is out of range or `proof` has the wrong length.
pub fn compute_proof_root(leaf_hash: Hash, index: u64, size: u64, proof: &[Hash]) -> Option<Hash> {
    fold_proof(leaf_hash, index, size, proof).map(|[_, root]| root)
}

/// Returns the root of the leaves up to and including `index`, and the root of all `size` leaves.
fn fold_proof(leaf_hash: Hash, index: u64, size: u64, proof: &[Hash]) -> Option<[Hash; 2]> {
    let (mut index, mut last_index) = (index, size.checked_sub(1).filter(|last| index <= *last)?);
    let mut siblings = proof.iter();
    let [mut prefix_root, mut root] = [leaf_hash; 2];
    while last_index > 0 {
        if index % 2 == 1 {
            let sibling = siblings.next()?;
            [prefix_root, root] = [prefix_root, root].map(|node| hash_node(sibling, &node));
        } else if index < last_index {
            root = hash_node(&root, siblings.next()?);
        }
        (index, last_index) = (index / 2, last_index / 2);
    }
    siblings.next().is_none().then_some([prefix_root, root])
}

/// Computes the roots of the first `old_size` leaves and of all `new_size` leaves of one tree.
///
/// `proof` is the root of the old tree's last complete subtree, and then its siblings in the new
/// tree, lowest first. Unlike in RFC 6962, the first hash is never omitted, so a proof can also show
/// that a tree does not extend another. Returns `None` unless `0 < old_size <= new_size` and `proof`
/// has the right length.
pub fn compute_consistency_roots(
    old_size: u64,
    new_size: u64,
    proof: &[Hash],
) -> Option<[Hash; 2]> {
    let (subtree_root, siblings) =
        proof.split_first().filter(|_| (1..=new_size).contains(&old_size))?;
    let level = old_size.trailing_zeros();
    let (index, size) = ((old_size - 1) >> level, ((new_size - 1) >> level) + 1);
    fold_proof(*subtree_root, index, size, siblings)
}

/// Returns the two children of the subtree over `leaves`, of which there are at least two.
fn split_subtree(leaves: Range<u64>) -> [Range<u64>; 2] {
    let middle = leaves.start + (1 << (leaves.end - leaves.start - 1).ilog2());
    [leaves.start..middle, middle..leaves.end]
}

/// Lists the subtrees whose roots are the multiproof of the increasing `indices` in a tree of `size`
/// leaves: the largest ones that contain none of them, from left to right.
pub fn list_multiproof_subtrees(indices: &[u64], size: u64) -> Vec<Range<u64>> {
    fn visit_subtree(leaves: Range<u64>, indices: &[u64], subtrees: &mut Vec<Range<u64>>) {
        if indices.is_empty() {
            subtrees.push(leaves);
        } else if (indices.len() as u64) < leaves.end - leaves.start {
            let [left, right] = split_subtree(leaves);
            let left_count = indices.partition_point(|index| *index < left.end);
            visit_subtree(left, &indices[..left_count], subtrees);
            visit_subtree(right, &indices[left_count..], subtrees);
        }
    }
    let mut subtrees = Vec::new();
    visit_subtree(0..size, indices, &mut subtrees);
    subtrees
}

/// Computes the root of a tree of `size` leaves from some `leaves`, each with its index, and the
/// roots of their [`list_multiproof_subtrees`].
///
/// Returns `None` unless the indices increase and are below `size`, and `proof` has the right length.
pub fn compute_multiproof_root(leaves: &[(u64, Hash)], size: u64, proof: &[Hash]) -> Option<Hash> {
    fn fold_subtree(
        range: Range<u64>,
        leaves: &[(u64, Hash)],
        proof: &mut std::slice::Iter<Hash>,
    ) -> Option<Hash> {
        match leaves {
            [] => proof.next().copied(),
            [(_, leaf_hash)] if range.end - range.start == 1 => Some(*leaf_hash),
            _ => {
                let [left, right] = split_subtree(range);
                let left_count = leaves.partition_point(|(index, _)| *index < left.end);
                let left_root = fold_subtree(left, &leaves[..left_count], proof)?;
                Some(hash_node(&left_root, &fold_subtree(right, &leaves[left_count..], proof)?))
            }
        }
    }
    if !leaves.is_sorted_by(|first, second| first.0 < second.0)
        || leaves.last().is_some_and(|(index, _)| *index >= size)
    {
        return None;
    }
    let mut proof = proof.iter();
    fold_subtree(0..size, leaves, &mut proof).filter(|_| proof.next().is_none())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_subset_of_a_small_tree_has_exactly_one_multiproof() {
        let hash_index = |index: u64| hash_leaf(&index.to_le_bytes());
        let compute_root = |leaves: Range<u64>| {
            let mut frontier = Frontier::default();
            leaves.for_each(|index| frontier.append_leaf(hash_index(index)));
            frontier.compute_root()
        };
        for (size, mask) in (0..=11).flat_map(|size| (0..1 << size).map(move |mask| (size, mask))) {
            let indices = Vec::from_iter((0..size).filter(|index| mask >> index & 1 == 1));
            let leaves = Vec::from_iter(indices.iter().map(|index| (*index, hash_index(*index))));
            let subtrees = list_multiproof_subtrees(&indices, size);
            let proof = Vec::from_iter(subtrees.into_iter().map(compute_root));
            assert_eq!(compute_multiproof_root(&leaves, size, &proof), Some(compute_root(0..size)));
            let longer_proof = [&proof[..], &[Hash::default()]].concat();
            assert_eq!(compute_multiproof_root(&leaves, size, &longer_proof), None);
            if let Some((_, shorter_proof)) = proof.split_last() {
                assert_eq!(compute_multiproof_root(&leaves, size, shorter_proof), None);
            }
        }
    }

    #[test]
    fn repeated_and_excessive_indices_have_no_root() {
        let hash = Hash::default();
        assert_eq!(compute_multiproof_root(&[(0, hash), (0, hash)], 1, &[]), None);
        assert_eq!(compute_multiproof_root(&[(1, hash)], 1, &[]), None);
        assert!(compute_multiproof_root(&[(0, hash)], u64::MAX, &[hash; 64]).is_some());
    }
}
