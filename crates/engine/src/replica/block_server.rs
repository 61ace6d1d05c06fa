//! Serving the blocks that a peer has just missed.

use std::collections::VecDeque;

use handoff_types::limits::MAX_PAYLOAD_BYTES;
use handoff_types::{Block, Hash, Height};

use super::epochs::LiveEpochs;

/// Committed blocks stay in memory, up to both limits, for peers that just missed them.
const MAX_RECENT_BLOCKS: usize = 64;
const MAX_RECENT_BYTES: usize = 8 << 20;
/// The most blocks in a response.
pub(super) const MAX_FETCHED_BLOCKS: usize = 64;

#[derive(Default)]
pub(super) struct BlockServer {
    /// The last committed blocks, oldest first, each with its hash and its size.
    blocks: VecDeque<(Hash, usize, Block)>,
    bytes: usize,
}

impl BlockServer {
    pub fn add_block(&mut self, block: Block) {
        let bytes = block.count_bytes();
        self.blocks.push_back((block.header.compute_hash(), bytes, block));
        self.bytes += bytes;
        while self.blocks.len() > MAX_RECENT_BLOCKS || self.bytes > MAX_RECENT_BYTES {
            self.bytes -= self.blocks.pop_front().map_or(0, |(_, bytes, _)| bytes);
        }
    }

    fn find_block(&self, hash: &Hash) -> Option<Block> {
        self.blocks.iter().rev().find(|(other, ..)| other == hash).map(|(.., block)| block.clone())
    }

    /// Returns the block with `hash` and its ancestors above the height `above`, newest first. Returns
    /// none if one response cannot reach that height from `head_height`, since the peer would discard them.
    pub fn list_blocks(
        &self,
        (hash, above): (Hash, Option<Height>),
        epochs: &LiveEpochs,
        head_height: Height,
    ) -> Vec<Block> {
        let lag = above.map_or(0, |above| head_height.0.saturating_sub(above.0));
        if lag > MAX_FETCHED_BLOCKS as u64 {
            return Vec::new();
        }
        let find_block = |hash: &Hash| {
            let uncommitted =
                epochs.iter().find_map(|live| live.consensus.get_core().get_block(hash));
            uncommitted.or_else(|| self.find_block(hash))
        };
        let find_parent = |Block { header, .. }: &Block| {
            above
                .filter(|above| header.height > above.next())
                .and_then(|_| find_block(&header.get_parent_hash()))
        };
        let (mut blocks, mut bytes) = (Vec::new(), 0);
        for block in std::iter::successors(find_block(&hash), find_parent).take(MAX_FETCHED_BLOCKS)
        {
            bytes += block.count_bytes();
            if bytes > MAX_PAYLOAD_BYTES && !blocks.is_empty() {
                break;
            }
            blocks.push(block);
        }
        blocks
    }
}
