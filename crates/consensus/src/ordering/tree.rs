//! The uncommitted blocks above the committed head. Their parents and payloads need not be present.
//!
//! Rounds fall along every path, so each block is removed once the head has passed its round.

use std::collections::{BTreeMap, BTreeSet};

use handoff_types::{Block, ChainHead, Hash, Header, Round, SharedPayload, planted_bug};

use crate::tuning::Window;

/// Names a block. A child names its parent in this way, and may lie about the round.
pub(crate) type BlockId = (Round, Hash);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Verification {
    Unrequested,
    Requested,
    Approved,
    /// A certificate vouches for the block and its ancestors.
    Certified,
}

pub(crate) struct Node {
    pub hash: Hash,
    pub header: Header,
    pub payload: Option<SharedPayload>,
    /// Replaces `payload` in a backlog.
    pub compressed_payload: Option<Vec<u8>>,
    pub payload_bytes: usize,
    pub is_journaled: bool,
    pub verification: Verification,
}

impl Node {
    pub fn get_parent_id(&self) -> BlockId {
        (self.header.parent.target.round, self.header.get_parent_hash())
    }

    pub fn has_payload(&self) -> bool {
        self.payload.is_some() || self.compressed_payload.is_some()
    }

    pub fn get_block(&self) -> Option<Block> {
        Some(Block { header: self.header.clone(), payload: self.payload.clone()? })
    }
}

/// Why there is no path from the head to a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PathError {
    Missing(BlockId),
    /// The block is below the head or on a branch that can never commit.
    Abandoned,
}

pub(crate) struct BlockTree {
    head: ChainHead,
    nodes: BTreeMap<Hash, Node>,
    payload_bytes: usize,
}

impl BlockTree {
    pub fn new(head: ChainHead) -> Self {
        Self { head, nodes: BTreeMap::new(), payload_bytes: 0 }
    }

    pub fn get_head(&self) -> &ChainHead {
        &self.head
    }

    pub fn set_head(&mut self, head: ChainHead) {
        self.head = head;
        self.retain_nodes(|node| node.header.round > head.round);
    }

    pub fn get_node(&self, hash: &Hash) -> Option<&Node> {
        self.nodes.get(hash)
    }

    pub fn get_node_mut(&mut self, hash: &Hash) -> Option<&mut Node> {
        self.nodes.get_mut(hash)
    }

    pub fn iter_nodes(&self) -> impl Iterator<Item = &Node> {
        self.nodes.values()
    }

    /// `edit_node` may change the form of a payload, or remove it.
    pub fn edit_nodes(&mut self, mut edit_node: impl FnMut(&mut Node)) {
        for node in self.nodes.values_mut() {
            edit_node(node);
            if !node.has_payload() {
                self.payload_bytes -= std::mem::take(&mut node.payload_bytes);
            }
        }
    }

    pub fn get_size(&self) -> Window {
        Window { block_count: self.nodes.len(), payload_bytes: self.payload_bytes }
    }

    pub fn insert_header(&mut self, hash: Hash, header: &Header) -> &mut Node {
        let (round, head_round) = (header.round, self.head.round);
        assert!(
            round > head_round.max(header.parent.target.round),
            "expected a round above the parent's and above the head's {head_round}, found {round}"
        );
        self.nodes.entry(hash).or_insert_with(|| Node {
            hash,
            header: header.clone(),
            payload: None,
            compressed_payload: None,
            payload_bytes: 0,
            is_journaled: false,
            verification: Verification::Unrequested,
        })
    }

    /// The caller has matched `payload` to the header. Returns whether the tree took it, which it
    /// does while all payloads together stay within `max_bytes`.
    pub fn insert_payload(
        &mut self,
        hash: &Hash,
        payload: SharedPayload,
        max_bytes: usize,
    ) -> bool {
        let size = if payload.is_empty() { 0 } else { payload.get_size() };
        let has_capacity = size == 0 || self.payload_bytes + size <= max_bytes;
        match self.nodes.get_mut(hash) {
            Some(node) if !node.has_payload() && has_capacity => {
                (node.payload, node.payload_bytes) = (Some(payload), size);
                self.payload_bytes += size;
                true
            }
            _ => false,
        }
    }

    /// Removes the oldest compressed payloads up to `max_round`, until all payloads have `max_bytes`.
    pub fn remove_compressed_payloads(&mut self, max_bytes: usize, max_round: Round) {
        let is_removable = |node: &&mut Node| {
            node.compressed_payload.is_some()
                && node.header.round <= max_round
                && !node.is_journaled
        };
        while self.payload_bytes > max_bytes
            && let Some(node) =
                self.nodes.values_mut().filter(is_removable).min_by_key(|node| node.header.round)
        {
            node.compressed_payload = None;
            self.payload_bytes -= std::mem::take(&mut node.payload_bytes);
        }
    }

    /// Lists the blocks after the head up to the block with `id`, oldest first.
    pub fn find_path(&self, id: BlockId) -> Result<Vec<&Node>, PathError> {
        let mut path: Vec<_> = self.iter_ancestors(id).collect();
        let (round, hash) = path.last().map_or(id, |oldest| oldest.get_parent_id());
        if hash == self.head.block_hash {
            path.reverse();
            Ok(path)
        } else if round <= self.head.round || self.nodes.contains_key(&hash) {
            Err(PathError::Abandoned)
        } else {
            Err(PathError::Missing((round, hash)))
        }
    }

    /// Iterates over the block with `id` and those of its ancestors that are present, newest first.
    pub fn iter_ancestors(&self, id: BlockId) -> impl Iterator<Item = &Node> {
        let find_node = |(round, hash): BlockId| {
            self.nodes.get(&hash).filter(|node| {
                node.header.round == round
                    || (planted_bug!("fetched-handovers", "future-term-ancestors")
                        && round > Round(0))
            })
        };
        std::iter::successors(find_node(id), move |node| find_node(node.get_parent_id()))
    }

    /// Removes the blocks that can no longer matter after a timeout: those that conflict with the
    /// certified block and are not above it, and those above it that this node did not vote for.
    /// The ancestors of every remaining block stay.
    pub fn remove_orphans(&mut self, (round, hash): BlockId) {
        let has_path = self.find_path((round, hash)).is_ok();
        let is_needed = |node: &&Node| {
            node.hash == hash
                || (node.is_journaled && (node.header.round > round || !has_path))
                || (planted_bug!("future-term-ancestors")
                    && node.header.round.get_term() > round.get_term().next())
        };
        let mut kept_hashes = BTreeSet::new();
        for node in self.nodes.values().filter(is_needed) {
            let mut ancestors = self.iter_ancestors((node.header.round, node.hash));
            ancestors.all(|ancestor| kept_hashes.insert(ancestor.hash));
        }
        self.retain_nodes(|node| kept_hashes.contains(&node.hash));
    }

    fn retain_nodes(&mut self, is_kept: impl Fn(&Node) -> bool) {
        self.nodes.retain(|_, node| is_kept(node));
        self.payload_bytes = self.nodes.values().map(|node| node.payload_bytes).sum();
    }
}
