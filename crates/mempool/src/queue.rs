//! The verified items that a leader or a standby can propose.
//!
//! Each item is stored once, and its id waits in the lane of every route on which it arrived. No
//! item here is in an uncommitted block that this node follows.

use std::time::Duration;

use foldhash::HashMap;
use handoff_types::limits::{
    MAX_BARRIERS_PER_BLOCK, MAX_KEY_PROOFS_PER_BLOCK, MAX_STAKE_CHANGES_PER_BLOCK,
};
use handoff_types::{Barrier, Hash, Payload, get_encoded_size};

use crate::fair_queue::{Capacity, FairQueue};
use crate::item::ItemId;
use crate::{Class, CommittedState, FlowTuning, Item, LaneId};

struct QueuedItem {
    item: Item,
    /// When its newest copy was queued.
    queued_at: Duration,
}

pub(crate) struct ProposalQueue {
    tuning: FlowTuning,
    /// Nothing iterates over the map, so its random order has no effect.
    items: HashMap<ItemId, Box<QueuedItem>>,
    /// Stake changes take turns among themselves, since their number in a block is limited.
    stake_changes: FairQueue<ItemId>,
    others: FairQueue<ItemId>,
}

impl ProposalQueue {
    pub fn new(tuning: FlowTuning) -> Self {
        let [stake_changes, others] = [tuning; 2].map(FairQueue::new);
        Self { tuning, items: HashMap::default(), stake_changes, others }
    }

    pub fn count_items(&self) -> usize {
        self.items.len()
    }

    pub fn contains(&self, id: &ItemId) -> bool {
        self.items.contains_key(id)
    }

    /// Queues `items` as far as they are within `capacity`.
    pub fn add_items(
        &mut self,
        lane_id: LaneId,
        items: impl Iterator<Item = Item>,
        capacity: Capacity,
        now: Duration,
    ) {
        let queue = match lane_id.1 {
            Class::StakeChange => &mut self.stake_changes,
            _ => &mut self.others,
        };
        queue.fill_lane(lane_id, capacity, |lane| {
            for item in items {
                let (id, weight) = (item.get_id(), item.compute_weight(&self.tuning));
                let entry = self.items.entry(id).and_modify(|queued| queued.queued_at = now);
                if lane.push_value(id, weight) {
                    entry.or_insert_with(|| Box::new(QueuedItem { item, queued_at: now }));
                }
            }
        });
    }

    /// Queues a stored item in another lane, if that is within `capacity`.
    pub fn add_id(
        &mut self,
        lane_id: LaneId,
        id: ItemId,
        weight: usize,
        capacity: Capacity,
        now: Duration,
    ) {
        if let Some(queued) = self.items.get_mut(&id) {
            queued.queued_at = now;
        }
        let queue = match lane_id.1 {
            Class::StakeChange => &mut self.stake_changes,
            _ => &mut self.others,
        };
        queue.fill_lane(lane_id, capacity, |lane| _ = lane.push_value(id, weight));
    }

    /// The id stays in its lanes until it reaches their front.
    pub fn remove_item(&mut self, id: &ItemId) -> Option<Item> {
        if self.items.is_empty() { None } else { self.items.remove(id).map(|queued| queued.item) }
    }

    /// Removes from the front of each lane what has been proposed or has become invalid. A barrier has
    /// no expiry, so it is removed if it was queued before `min_queued_at`. Its origin resends it.
    pub fn trim_lanes(&mut self, state: &dyn CommittedState, min_queued_at: Duration) {
        let is_obsolete = |queued: &QueuedItem| match &queued.item {
            Item::Barrier(_) => queued.queued_at < min_queued_at,
            transaction => transaction.check_validity(state).is_err(),
        };
        if self.items.capacity() > 16 * self.items.len().max(self.tuning.max_job_length) {
            self.items.shrink_to(self.items.capacity() / 4);
        }
        for queue in [&mut self.stake_changes, &mut self.others] {
            queue.visit_lanes(|_, lane| {
                while let Some(id) =
                    lane.pop_if(|id| self.items.get(id).is_none_or(|queued| is_obsolete(queued)))
                {
                    self.items.remove(&id);
                }
            });
        }
    }

    /// Moves items to `payload`, as far as it stays within `max_bytes`. Each lane gets an equal
    /// share. Returns the ids of the transactions. Execution skips any that has become invalid since
    /// its verification.
    pub fn fill_payload(&mut self, payload: &mut Payload, max_bytes: usize) -> Vec<Hash> {
        let mut free_bytes = max_bytes.saturating_sub(get_encoded_size(payload));
        let (mut ids, mut free_proof_count) = (Vec::new(), MAX_KEY_PROOFS_PER_BLOCK);
        for (queue, max_count) in
            [(&mut self.stake_changes, MAX_STAKE_CHANGES_PER_BLOCK), (&mut self.others, usize::MAX)]
        {
            let turn_bytes = self.tuning.min_block_bytes.div_ceil(queue.count_lanes().max(1));
            queue.serve_lanes(|_, lane| {
                let (mut used_bytes, mut has_capacity) = (0, true);
                while used_bytes < turn_bytes
                    && let Some(id) = lane.pop_if(|id| {
                        let Some(item) = self.items.get(id).map(|queued| &queued.item) else {
                            return true;
                        };
                        has_capacity = count_encoded_bytes(item) <= free_bytes
                            && ids.len() < max_count
                            && count_key_proofs(item) <= free_proof_count;
                        let is_barrier = matches!(item, Item::Barrier(_));
                        has_capacity
                            && !(is_barrier && payload.barriers.len() == MAX_BARRIERS_PER_BLOCK)
                    })
                {
                    let Some(item) = self.items.remove(&id).map(|queued| queued.item) else {
                        continue;
                    };
                    used_bytes += item.compute_weight(&self.tuning);
                    free_bytes -= count_encoded_bytes(&item);
                    free_proof_count -= count_key_proofs(&item);
                    match item {
                        Item::Barrier(barrier) => payload.barriers.push(barrier),
                        Item::Transaction(transaction) => {
                            ids.push(transaction.get_digest());
                            payload.transactions.push(transaction.into_transaction());
                        }
                    }
                }
                has_capacity
            });
        }
        ids
    }
}

fn count_key_proofs(item: &Item) -> usize {
    usize::from(item.get_transaction().is_some_and(|change| change.body.action.has_key_proof()))
}

fn count_encoded_bytes(item: &Item) -> usize {
    item.get_transaction().map_or(size_of::<Barrier>(), get_encoded_size)
}
