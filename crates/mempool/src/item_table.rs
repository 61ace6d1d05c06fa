//! A map from item ids to large values, which are stored in about the order of their insertion.
//!
//! A stream visits its items in that order too, so the CPU's prefetcher hides the cache misses that
//! a separate allocation for each value would cause.

use std::cmp::Reverse;
use std::ops::Index;

use foldhash::HashMap;

use crate::item::ItemId;

pub(crate) struct ItemTable<T> {
    slot_indices: HashMap<ItemId, u32>,
    slots: Vec<Option<T>>,
    /// The indices of the empty slots that are used next, in decreasing order.
    free_indices: Vec<u32>,
    /// The indices of the other empty slots. Reusing them in the order in which they were vacated would
    /// shuffle the slots a little more in each pass.
    vacated_indices: Vec<u32>,
}

impl<T> Default for ItemTable<T> {
    fn default() -> Self {
        let (slot_indices, slots, free_indices, vacated_indices) = Default::default();
        Self { slot_indices, slots, free_indices, vacated_indices }
    }
}

impl<T> ItemTable<T> {
    pub fn contains_key(&self, id: &ItemId) -> bool {
        self.slot_indices.contains_key(id)
    }

    pub fn get(&self, id: &ItemId) -> Option<&T> {
        self.slots[*self.slot_indices.get(id)? as usize].as_ref()
    }

    pub fn get_mut(&mut self, id: &ItemId) -> Option<&mut T> {
        self.slots[*self.slot_indices.get(id)? as usize].as_mut()
    }

    /// The order is random.
    pub fn keys(&self) -> impl Iterator<Item = &ItemId> {
        self.slot_indices.keys()
    }

    pub fn get_or_insert_with(&mut self, id: ItemId, create_value: impl FnOnce() -> T) -> &mut T {
        let index = *self.slot_indices.entry(id).or_insert_with(|| {
            if self.free_indices.is_empty() {
                std::mem::swap(&mut self.free_indices, &mut self.vacated_indices);
                self.free_indices.sort_unstable_by_key(|index| Reverse(*index));
            }
            self.free_indices.pop().unwrap_or_else(|| {
                self.slots.push(None);
                (self.slots.len() - 1).try_into().expect("a stream has fewer than 2^32 items")
            })
        });
        self.slots[index as usize].get_or_insert_with(create_value)
    }

    pub fn remove(&mut self, id: &ItemId) -> Option<T> {
        let index = self.slot_indices.remove(id)?;
        let value = self.slots[index as usize].take();
        self.vacated_indices.push(index);
        // A light load then uses only the first slots, whatever the previous peak was.
        if self.slot_indices.is_empty() {
            self.slots.clear();
            self.free_indices.clear();
            self.vacated_indices.clear();
        }
        value
    }
}

impl<T> Index<&ItemId> for ItemTable<T> {
    type Output = T;

    fn index(&self, id: &ItemId) -> &T {
        self.get(id).expect("the table has the id")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use handoff_types::{Randomness, TransactionId};

    use super::*;

    #[test]
    fn a_table_equals_a_map_and_reuses_its_slots() {
        let (mut table, mut expected) = (ItemTable::default(), BTreeMap::new());
        let mut randomness = Randomness::from_seed(1);
        for step in 0..2000 {
            let sample = randomness.sample_u64();
            let id = ItemId::from(TransactionId([sample as u8 % 6; 32]));
            if sample >> 63 == 0 {
                assert_eq!(table.remove(&id), expected.remove(&id), "step {step}");
            } else {
                assert_eq!(
                    table.get_or_insert_with(id, || step),
                    expected.entry(id).or_insert(step)
                );
            }
            assert_eq!(BTreeMap::from_iter(table.keys().map(|id| (*id, table[id]))), expected);
            assert!(table.slots.len() <= 6, "step {step}");
        }
    }
}
