//! The items that peers have sent and this node has yet to verify.
//!
//! Dropping one is safe, since its origin resends it until a block acknowledges it.

use std::collections::BTreeMap;
use std::time::Duration;

use handoff_types::{Barrier, ChainId, HashedTransaction, PublicKey, Transaction};

use crate::fair_queue::{Capacity, FairQueue};
use crate::{Class, FlowTuning, Item, LaneId, Route, Segment};

/// Consecutive items of one lane, which are valid or invalid as a whole.
pub struct Batch<T> {
    pub lane_id: LaneId,
    pub barriers: Vec<Barrier>,
    pub transactions: Vec<T>,
}

impl<T> Batch<T> {
    pub fn into_items(self) -> impl Iterator<Item = Item<T>> {
        let barriers = self.barriers.into_iter().map(Item::Barrier);
        barriers.chain(self.transactions.into_iter().map(Item::Transaction))
    }
}

pub struct UnverifiedQueue {
    tuning: FlowTuning,
    queue: FairQueue<Transaction>,
    /// How long each validator's last transfer had waited, since [`UnverifiedQueue::take_delay`].
    delays: BTreeMap<PublicKey, Duration>,
    /// How many more of each unstaked peer's transactions may be at the verifier. Each valid one
    /// adds two, so invalid ones waste at most as much work as valid ones have used.
    allowances: BTreeMap<PublicKey, usize>,
}

impl UnverifiedQueue {
    pub(crate) fn new(tuning: FlowTuning) -> Self {
        Self {
            tuning,
            queue: FairQueue::new(tuning),
            delays: BTreeMap::new(),
            allowances: BTreeMap::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.queue.count_lanes() == 0
    }

    /// Returns how long most validators' transfers have waited here since the last call, which is 0
    /// unless the verifier is behind. The lanes take turns, so a flood delays only its own sender.
    pub fn take_delay(&mut self) -> Duration {
        let mut delays = Vec::from_iter(std::mem::take(&mut self.delays).into_values());
        delays.sort_unstable();
        let median = delays.get(delays.len().saturating_sub(1) / 2);
        median.copied().filter(|_| !self.is_empty()).unwrap_or_default()
    }

    pub(crate) fn count_items(&self) -> usize {
        self.queue.count_items()
    }

    pub(crate) fn add_segment(
        &mut self,
        route: Route,
        segment: Segment,
        capacity: Capacity,
        now: Duration,
    ) {
        let Segment { barriers, mut urgent, mut transactions } = segment;
        let is_separate =
            |transaction: &mut Transaction| Class::from_transaction(transaction) != Class::Transfer;
        let (changes, large) = (urgent.extract_if(.., is_separate))
            .chain(transactions.extract_if(.., is_separate))
            .partition(|transaction| transaction.body.action.is_stake_change());
        for (class, barriers, transactions) in [
            (Class::Urgent, barriers, urgent),
            (Class::StakeChange, Vec::new(), changes),
            (Class::Transfer, Vec::new(), transactions),
            (Class::Large, Vec::new(), large),
        ] {
            let batch = Batch { lane_id: (route, class), barriers, transactions };
            self.queue.push_batch(batch, capacity, now);
        }
    }

    /// Drops the items of a peer that has sent an invalid transaction.
    pub fn remove_peer(&mut self, peer: &PublicKey) {
        self.allowances.remove(peer);
        self.queue.visit_lanes(
            |(route, _), lane| while lane.pop_if(|_, _| route.peer == *peer).is_some() {},
        );
    }

    pub fn retain_allowances(&mut self, is_connected: impl Fn(&PublicKey) -> bool) {
        self.allowances.retain(|peer, _| is_connected(peer));
        self.delays.retain(|peer, _| is_connected(peer));
    }

    pub(crate) fn record_valid(&mut self, peer: &PublicKey, transaction_count: usize) {
        self.allowances.entry(*peer).and_modify(|allowance| *allowance += 2 * transaction_count);
    }

    /// Removes the next items of the lanes in turn, and returns those that `remove_needless` leaves.
    pub(crate) fn take_job(
        &mut self,
        chain_id: &ChainId,
        now: Duration,
        mut remove_needless: impl FnMut(&mut Batch<HashedTransaction>),
    ) -> Vec<Batch<HashedTransaction>> {
        let (mut batches, mut free_count) = (Vec::new(), self.tuning.max_job_slot_count);
        let shared_length = free_count.div_ceil(self.queue.count_lanes().max(1));
        let has_backlog = self.count_items() > free_count;
        self.queue.serve_lanes(|lane_id @ (route, class), lane| {
            let mut unlimited = usize::MAX;
            let allowance = match route.is_staked {
                true => &mut unlimited,
                false => (self.allowances.entry(route.peer))
                    .or_insert(self.tuning.initial_unstaked_allowance),
            };
            // If the job can take all items, no lane waits for another's turn, so batches stay whole.
            let share =
                if has_backlog || class == Class::Large { shared_length } else { free_count };
            let length = share.min(self.tuning.max_job_length).min(free_count).min(*allowance);
            let length = length.min(lane.count_items());
            let (mut barriers, mut raw_transactions) = (Vec::new(), Vec::new());
            // The slots that large items take beyond one each.
            let mut extra_count = 0;
            let mut last_arrived_at = None;
            while let item_count = barriers.len() + raw_transactions.len() + extra_count
                && item_count < length
                && let Some((item, arrived_at)) = lane.get_front()
            {
                last_arrived_at = Some(arrived_at);
                let max_count = match item {
                    Item::Transaction(_) if class == Class::Large => {
                        extra_count += item.count_job_slots() - 1;
                        1
                    }
                    _ => length - item_count,
                };
                lane.move_front(max_count, &mut barriers, &mut raw_transactions);
            }
            if let Some(arrived_at) =
                last_arrived_at.filter(|_| route.is_staked && class == Class::Transfer)
            {
                self.delays.insert(route.peer, now.saturating_sub(arrived_at));
            }
            let transactions = HashedTransaction::hash_all(chain_id, raw_transactions).collect();
            let mut batch = Batch { lane_id, barriers, transactions };
            remove_needless(&mut batch);
            *allowance -= batch.transactions.len();
            let item_count = batch.barriers.len() + batch.transactions.len();
            if item_count > 0 {
                free_count = free_count.saturating_sub(item_count + extra_count);
                batches.push(batch);
            }
            free_count > 0
        });
        batches
    }
}
