//! The items in the uncommitted blocks that this node follows.

use std::time::Duration;

use foldhash::HashSet;
use handoff_types::Header;

use crate::Item;
use crate::item::ItemId;

/// Past this, blocks are not recorded. Only a node that is behind holds so many.
const MAX_ID_COUNT: usize = 1 << 19;

pub(crate) struct ProposedBlock {
    pub header: Header,
    pub arrived_at: Duration,
    /// One set for all blocks would not fit the CPU cache, and would need a removal for each id.
    /// Nothing iterates over a set, so its random order has no effect.
    pub ids: HashSet<ItemId>,
    /// The items that the block took from this node's queue, which return if it is orphaned.
    pub held_items: Vec<Item>,
}

#[derive(Default)]
pub(crate) struct ProposedBlocks(Vec<ProposedBlock>);

impl ProposedBlocks {
    pub fn contains(&self, id: &ItemId) -> bool {
        self.0.iter().any(|block| block.ids.contains(id))
    }

    pub fn has_block(&self, header: &Header) -> bool {
        self.0.iter().any(|block| block.header == *header)
    }

    pub fn has_room(&self) -> bool {
        self.0.iter().map(|block| 1 + block.ids.len()).sum::<usize>() < MAX_ID_COUNT
    }

    pub fn add_block(&mut self, block: ProposedBlock) {
        self.0.push(block);
    }

    pub fn remove_blocks(&mut self, predicate: impl Fn(&Header) -> bool) -> Vec<ProposedBlock> {
        self.0.extract_if(.., |block| predicate(&block.header)).collect()
    }
}
