//! The items in the uncommitted blocks that this node follows.

use std::collections::hash_map::Entry;
use std::time::Duration;

use foldhash::HashMap;
use handoff_types::{Header, ReconfigurationCommand};

use crate::Item;
use crate::item::ItemId;

/// Past this, blocks are not recorded. It is twice the transfers of a voter's window.
const MAX_ID_COUNT: usize = 1 << 18;

pub(crate) struct ProposedBlock {
    pub header: Header,
    pub command: Option<ReconfigurationCommand>,
    pub arrived_at: Duration,
    pub ids: Vec<ItemId>,
    /// The items that the block took from this node's queue, which return if it is orphaned.
    pub held_items: Vec<Item>,
}

#[derive(Default)]
pub(crate) struct ProposedBlocks {
    blocks: Vec<ProposedBlock>,
    /// How often each id occurs. Nothing iterates over the map, so its random order has no effect.
    id_counts: HashMap<ItemId, u32>,
    /// The items that arrived after their blocks. Each joins the `held_items` of its last block.
    late_items: HashMap<ItemId, Box<Item>>,
}

impl ProposedBlocks {
    pub fn contains(&self, id: &ItemId) -> bool {
        self.id_counts.contains_key(id)
    }

    pub fn has_late_item(&self, id: &ItemId) -> bool {
        self.late_items.contains_key(id)
    }

    /// Keeps `item`, which a block contains, in case that block is orphaned.
    pub fn add_late_item(&mut self, item: Item) {
        self.late_items.entry(item.get_id()).or_insert_with(|| Box::new(item));
    }

    pub fn has_block(&self, header: &Header) -> bool {
        self.blocks.iter().any(|block| block.header == *header)
    }

    pub fn iter_commands(&self) -> impl Iterator<Item = &ReconfigurationCommand> {
        self.blocks.iter().filter_map(|block| block.command.as_ref())
    }

    pub fn has_capacity(&self) -> bool {
        self.blocks.iter().map(|block| 1 + block.ids.len()).sum::<usize>() < MAX_ID_COUNT
    }

    pub fn add_block(&mut self, block: ProposedBlock) {
        block.ids.iter().for_each(|id| *self.id_counts.entry(*id).or_default() += 1);
        self.blocks.push(block);
    }

    pub fn remove_blocks(
        &mut self,
        predicate: impl Fn(&ProposedBlock) -> bool,
    ) -> Vec<ProposedBlock> {
        let mut removed: Vec<_> = self.blocks.extract_if(.., |block| predicate(block)).collect();
        for ProposedBlock { ids, held_items, .. } in &mut removed {
            for id in ids {
                match self.id_counts.entry(*id) {
                    Entry::Occupied(entry) if *entry.get() == 1 => {
                        entry.remove();
                        held_items.extend(self.late_items.remove(id).map(|item| *item));
                    }
                    entry => _ = entry.and_modify(|count| *count -= 1),
                }
            }
        }
        removed
    }
}
