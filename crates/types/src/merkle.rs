//! The log's Merkle tree: the tree of RFC 6962, maintained as a Merkle mountain range.

use std::borrow::Cow;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_crypto::{Hash, hash_messages, hash_parts};

pub const SUBTREE_LEVEL: u32 = 16;
/// The number of log entries in a *subtree*, whose root every node keeps. Subtree `index` begins at
/// `index * SUBTREE_LENGTH`.
pub const SUBTREE_LENGTH: u64 = 1 << SUBTREE_LEVEL;

pub fn hash_leaf(encoded_entry: &[u8]) -> Hash {
    hash_parts(&[&[0], encoded_entry])
}

/// Returns [`hash_leaf`] of the bytes that `write_leaf` appends for each of `items`.
pub fn hash_leaves<T>(
    items: impl IntoIterator<Item = T>,
    mut write_leaf: impl FnMut(T, &mut Vec<u8>),
) -> Vec<Hash> {
    hash_messages(items, |item, message| {
        message.push(0);
        write_leaf(item, message);
    })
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
        let mut node = leaf_hash;
        for _ in 0..self.size.trailing_ones() {
            node = hash_node(&self.pop_peak(), &node);
        }
        self.peaks.push(node);
        self.size += 1;
    }

    /// Has the effect of [`Frontier::append_leaf`] for each of `leaf_hashes`, in half of the time.
    pub fn append_leaves(&mut self, leaf_hashes: &[Hash]) {
        self.append_and_list_nodes(leaf_hashes, u64::BITS);
    }

    /// Appends `leaf_hashes`, and returns the inner nodes of at least `min_level` that they complete,
    /// in the order of their completion. Leaves have level 0.
    pub fn append_and_list_nodes(&mut self, leaf_hashes: &[Hash], min_level: u32) -> Vec<Hash> {
        let (mut nodes, mut level) = (Cow::Borrowed(leaf_hashes), 0);
        let (mut new_peaks, mut listed_nodes) = (Vec::new(), Vec::new());
        while let Some((first, others)) = nodes.split_first() {
            let has_peak = self.size >> level & 1 == 1;
            let first_pair = has_peak.then(|| [self.pop_peak(), *first]);
            let (pairs, unpaired) = if has_peak { others } else { &nodes[..] }.as_chunks();
            new_peaks.extend_from_slice(unpaired);
            let parents =
                hash_messages(first_pair.iter().chain(pairs), |[left, right], message| {
                    message.push(1);
                    message.extend_from_slice([left.0, right.0].as_flattened());
                });
            level += 1;
            if level >= min_level {
                let indices = (0..parents.len() as u64).map(|index| (self.size >> level) + index);
                let orders = indices.map(|index| ((index + 1) << level, level));
                listed_nodes.extend(orders.zip(parents.iter().copied()));
            }
            nodes = Cow::Owned(parents);
        }
        self.peaks.extend(new_peaks.into_iter().rev());
        self.size += leaf_hashes.len() as u64;
        listed_nodes.sort_unstable_by_key(|(order, _)| *order);
        listed_nodes.into_iter().map(|(_, node)| node).collect()
    }

    fn pop_peak(&mut self) -> Hash {
        self.peaks.pop().expect("each set bit of size has a peak")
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
    fn a_batch_of_leaves_completes_the_nodes_of_its_single_leaves() {
        let leaves = hash_leaves(0..80_u8, |index, bytes| bytes.push(index));
        assert_eq!(leaves[7], hash_leaf(&[7]));
        let build_frontier = |leaves: &[Hash]| {
            let mut frontier = Frontier::default();
            leaves.iter().for_each(|leaf| frontier.append_leaf(*leaf));
            frontier
        };
        for (start, end) in (0..=80).flat_map(|end| (0..=end).map(move |start| (start, end))) {
            let completed = (start + 1..=end).flat_map(|size: usize| {
                (2..=size.trailing_zeros()).map(move |level| size - (1 << level)..size)
            });
            let expected = completed.map(|range| build_frontier(&leaves[range]).compute_root());
            let mut frontier = build_frontier(&leaves[..start]);
            let nodes = frontier.append_and_list_nodes(&leaves[start..end], 2);
            assert_eq!(nodes, Vec::from_iter(expected), "leaves {start} to {end}");
            assert_eq!(frontier, build_frontier(&leaves[..end]), "leaves {start} to {end}");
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
