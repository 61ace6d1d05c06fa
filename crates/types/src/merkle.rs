//! The log's Merkle tree: the tree of RFC 6962, maintained as a Merkle mountain range.

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_crypto::{Hash, hash_parts};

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
