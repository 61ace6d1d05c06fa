//! The uncommitted blocks above the committed head. Their parents need not be present.

use std::collections::{BTreeMap, BTreeSet};

use handoff_types::{Block, ChainHead, Hash, Header, Round, get_encoded_size};

/// Past either limit, blocks that do not link the head to the highest certificate are evicted.
const MAX_BLOCKS: usize = 256;
const MAX_BYTES: usize = 32 << 20;

pub(crate) struct Node {
    pub block: Block,
    pub is_journaled: bool,
    size: usize,
}

/// Why there is no path from the head to a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PathError {
    Missing(Hash),
    /// The block is below the head or on a branch that can no longer commit.
    Abandoned,
}

pub(crate) struct BlockTree {
    head: ChainHead,
    nodes: BTreeMap<Hash, Node>,
}

impl BlockTree {
    pub fn new(head: ChainHead) -> Self {
        Self { head, nodes: BTreeMap::new() }
    }

    pub fn get_head(&self) -> &ChainHead {
        &self.head
    }

    pub fn set_head(&mut self, head: ChainHead) {
        self.head = head;
        self.nodes.retain(|_, node| node.block.header.round > head.round);
    }

    pub fn get_node(&self, hash: &Hash) -> Option<&Node> {
        self.nodes.get(hash)
    }

    pub fn has_proposal(&self, header: &Header) -> bool {
        let mut headers = self.nodes.values().map(|node| &node.block.header);
        headers.any(|other| (other.round, other.proposer) == (header.round, header.proposer))
    }

    pub fn insert_block(&mut self, hash: Hash, block: Block, is_journaled: bool) {
        if block.header.round > self.head.round {
            let size = get_encoded_size(&block);
            self.nodes.entry(hash).or_insert(Node { block, is_journaled, size });
        }
    }

    pub fn mark_journaled(&mut self, hash: &Hash) {
        if let Some(node) = self.nodes.get_mut(hash) {
            node.is_journaled = true;
        }
    }

    /// The blocks after the head up to the block with `hash` and `round`, oldest first.
    pub fn find_path(&self, mut hash: Hash, mut round: Round) -> Result<Vec<&Node>, PathError> {
        let mut path = Vec::new();
        while hash != self.head.block_hash {
            if round <= self.head.round {
                return Err(PathError::Abandoned);
            }
            let node = self.nodes.get(&hash).ok_or(PathError::Missing(hash))?;
            let parent = &node.block.header.parent.target;
            (hash, round) = (parent.block_hash, parent.round);
            path.push(node);
        }
        path.reverse();
        Ok(path)
    }

    /// Evicts the lowest rounds first, but the ancestors of the given certified block last, and
    /// only while they do not reach the head.
    ///
    /// Above `round`, it keeps the newest round and the journaled blocks: this node voted for
    /// those, so it must serve them if their certificate appears.
    pub fn enforce_limits(&mut self, hash: Hash, round: Round) {
        let mut bytes: usize = self.nodes.values().map(|node| node.size).sum();
        if self.nodes.len() <= MAX_BLOCKS && bytes <= MAX_BYTES {
            return;
        }
        let has_path = self.find_path(hash, round).is_ok();
        let find_parent = |hash: &Hash| Some(self.nodes.get(hash)?.block.header.get_parent_hash());
        let ancestors: BTreeSet<_> = std::iter::successors(Some(hash), find_parent).collect();
        let get_round = |node: &Node| node.block.header.round;
        let newest_round = self.nodes.values().map(get_round).max();
        let mut evictable: Vec<_> = (self.nodes.iter())
            .filter(|(_, node)| {
                get_round(node) <= round
                    || (!node.is_journaled && Some(get_round(node)) < newest_round)
            })
            .map(|(hash, node)| (ancestors.contains(hash), get_round(node), *hash, node.size))
            .filter(|(is_ancestor, ..)| !(has_path && *is_ancestor))
            .collect();
        evictable.sort_unstable();
        for (_, _, hash, size) in evictable {
            if self.nodes.len() > MAX_BLOCKS || bytes > MAX_BYTES {
                self.nodes.remove(&hash);
                bytes -= size;
            }
        }
    }
}
