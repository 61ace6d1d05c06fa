//! The items in the uncommitted blocks that this node follows.
//!
//! Each block has its own table of ids. Every node builds one for each block, and few nodes look
//! anything up. A table of all blocks would miss the CPU cache at each insertion and removal.

use std::time::Duration;

use foldhash::HashMap;
use handoff_types::{Block, Epoch, Header, ReconfigurationCommand, Round, VerifiedTransaction};

use crate::item::ItemId;
use crate::{Batch, Item};

/// Past this, blocks are not recorded. It is twice the transfers of a voter's window.
const MAX_ID_COUNT: usize = 1 << 18;

pub(crate) struct ProposedBlock {
    pub block: Block,
    pub arrived_at: Duration,
    /// The value says whether `held_items` has the item. The order of the ids is random.
    pub ids: HashMap<ItemId, bool>,
    /// This node's verified copies of the block's items, which return if it is orphaned.
    pub held_items: Vec<Item>,
}

impl ProposedBlock {
    pub fn get_round(&self) -> (Epoch, Round) {
        (self.block.header.epoch, self.block.header.round)
    }
}

#[derive(Default)]
pub(crate) struct ProposedBlocks {
    /// The blocks are in the order of their arrival.
    blocks: Vec<ProposedBlock>,
}

impl ProposedBlocks {
    /// Returns `None` if no block has `id`, and otherwise whether the newest such block holds a copy.
    fn find_id(&self, id: &ItemId) -> Option<bool> {
        self.blocks.iter().rev().find_map(|block| block.ids.get(id).copied())
    }

    pub fn contains(&self, id: &ItemId) -> bool {
        self.find_id(id).is_some()
    }

    /// Whether a block that arrived at `since` or later has `id`.
    pub fn contains_since(&self, id: &ItemId, since: Duration) -> bool {
        let mut blocks = self.blocks.iter().rev().take_while(|block| block.arrived_at >= since);
        blocks.any(|block| block.ids.contains_key(id))
    }

    pub fn has_held_item(&self, id: &ItemId) -> bool {
        self.find_id(id) == Some(true)
    }

    /// Keeps `item` with the newest block that contains it, in case that block is orphaned.
    pub fn hold_item(&mut self, item: Item) {
        let id = &item.get_id();
        for ProposedBlock { ids, held_items, .. } in self.blocks.iter_mut().rev() {
            let id_count = ids.len();
            if let Some(is_held) = ids.get_mut(id) {
                if !std::mem::replace(is_held, true) {
                    // A standby holds nearly all items of a block. Few reallocations copy few of them.
                    if held_items.len() == held_items.capacity() {
                        let count = (15 * held_items.len()).clamp(1, id_count - held_items.len());
                        held_items.reserve_exact(count);
                    }
                    held_items.push(item);
                }
                return;
            }
        }
    }

    /// Moves the items of `batch` that a block contains to [`ProposedBlocks::hold_item`].
    pub fn hold_items(
        &mut self,
        Batch { barriers, transactions, .. }: &mut Batch<VerifiedTransaction>,
    ) {
        // Nearly every batch is new. A pass for each table shows that, and its cache misses overlap.
        let ids = transactions.iter().map(|other| ItemId::from(other.get_id()));
        let ids = Vec::from_iter(ids.chain(barriers.iter().copied().map(ItemId::from)));
        if self.blocks.iter().all(|block| !ids.iter().any(|id| block.ids.contains_key(id))) {
            return;
        }
        let barriers = barriers.extract_if(.., |barrier| self.contains(&(*barrier).into()));
        let transactions =
            transactions.extract_if(.., |other| self.contains(&other.get_id().into()));
        let items = barriers.map(Item::Barrier).chain(transactions.map(Item::Transaction));
        Vec::from_iter(items).into_iter().for_each(|item| self.hold_item(item));
    }

    pub fn has_block(&self, header: &Header) -> bool {
        self.blocks.iter().any(|proposed| proposed.block.header == *header)
    }

    pub fn iter_commands(&self) -> impl Iterator<Item = &ReconfigurationCommand> {
        self.iter_blocks().filter_map(|block| block.payload.command.as_ref())
    }

    pub fn iter_blocks(&self) -> impl Iterator<Item = &Block> {
        self.blocks.iter().map(|proposed| &proposed.block)
    }

    pub fn has_capacity(&self) -> bool {
        self.blocks.iter().map(|block| 1 + block.ids.len()).sum::<usize>() < MAX_ID_COUNT
    }

    pub fn add_block(&mut self, block: ProposedBlock) {
        self.blocks.push(block);
    }

    pub fn remove_blocks(
        &mut self,
        predicate: impl Fn(&ProposedBlock) -> bool,
    ) -> Vec<ProposedBlock> {
        self.blocks.extract_if(.., |block| predicate(block)).collect()
    }
}
