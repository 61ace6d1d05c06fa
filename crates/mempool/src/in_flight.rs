//! The items in flight, in the order of their sequence numbers.
//!
//! Blocks acknowledge them in about that order, so a ring with gaps needs no search and no allocation.

use std::collections::VecDeque;
use std::time::Duration;

use crate::InclusionTimer;
use crate::item::ItemId;

pub(crate) struct InFlight {
    pub sequence: u64,
    pub id: ItemId,
    pub timer: InclusionTimer,
    pub weight: usize,
    pub first_sent_at: Duration,
}

struct Slot {
    item: InFlight,
    is_removed: bool,
}

#[derive(Default)]
pub(crate) struct InFlightItems {
    /// The first slot is not removed, and at most half of all are.
    slots: VecDeque<Slot>,
    item_count: usize,
}

impl InFlightItems {
    pub fn count_items(&self) -> usize {
        self.item_count
    }

    pub fn get_oldest(&self) -> Option<&InFlight> {
        Some(&self.slots.front()?.item)
    }

    pub fn iter_items(&self) -> impl Iterator<Item = &InFlight> {
        self.slots.iter().filter(|slot| !slot.is_removed).map(|slot| &slot.item)
    }

    pub fn iter_items_mut(&mut self) -> impl Iterator<Item = &mut InFlight> {
        self.slots.iter_mut().filter(|slot| !slot.is_removed).map(|slot| &mut slot.item)
    }

    /// `item.sequence` must exceed every earlier one.
    pub fn push_item(&mut self, item: InFlight) {
        self.slots.push_back(Slot { item, is_removed: false });
        self.item_count += 1;
    }

    /// Returns the weight of the item with `sequence`, if there was one.
    pub fn remove_item(&mut self, sequence: u64) -> Option<usize> {
        let offset = usize::try_from(sequence.checked_sub(self.get_oldest()?.sequence)?).ok()?;
        let index = match self.slots.get(offset) {
            Some(slot) if slot.item.sequence == sequence => offset,
            _ => self.slots.binary_search_by_key(&sequence, |slot| slot.item.sequence).ok()?,
        };
        let slot = Some(&mut self.slots[index]).filter(|slot| !slot.is_removed)?;
        let weight = slot.item.weight;
        slot.is_removed = true;
        self.item_count -= 1;
        while self.slots.pop_front_if(|slot| slot.is_removed).is_some() {}
        if self.slots.len() > 2 * self.item_count {
            self.slots.retain(|slot| !slot.is_removed);
        }
        Some(weight)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use handoff_types::{Barrier, Randomness};

    use super::*;

    #[test]
    fn removals_in_any_order_keep_the_other_items_in_bounded_memory() {
        for seed in 0..20 {
            let mut randomness = Randomness::from_seed(seed);
            let (mut items, mut expected) = (InFlightItems::default(), BTreeSet::new());
            for sequence in 1..300 {
                let (id, now) = (Barrier::default().into(), Duration::ZERO);
                let (timer, weight) = (InclusionTimer::new(now), sequence as usize);
                items.push_item(InFlight { sequence, id, timer, weight, first_sent_at: now });
                expected.insert(sequence);
                for _ in 0..seed {
                    let removed = randomness.sample_u64() % (sequence + 2);
                    let weight = expected.remove(&removed).then_some(removed as usize);
                    assert_eq!(items.remove_item(removed), weight, "seed {seed}");
                }
                assert!(items.iter_items().map(|item| &item.sequence).eq(&expected), "seed {seed}");
                assert_eq!(items.get_oldest().map(|item| &item.sequence), expected.first());
                assert_eq!(items.count_items(), expected.len());
                assert!(items.slots.len() <= 2 * expected.len(), "seed {seed}");
            }
        }
    }
}
