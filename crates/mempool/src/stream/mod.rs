//! This node's stream: the items that it sees through to their commit or expiry.
//!
//! An item is unsent while it waits for credit, then in flight until a block acknowledges it, and
//! then proposed. It is unsent again if that block does not execute it. Items stay here across
//! leaders and epochs, and after this node has left the validator set.

mod admission;
mod class_queue;
mod entry;
mod overdue;

use std::collections::{VecDeque, hash_map};
use std::time::Duration;

use foldhash::HashMap;
use handoff_types::{AccountId, MIN_TRANSFER_BYTES, TransactionId};

use crate::item::{ItemId, are_all_valid};
use crate::item_table::ItemTable;
use crate::logged_debits::LoggedDebits;
use crate::proposed::ProposedBlocks;
use crate::{Class, CommittedState, Conditions, FlowTuning, Item, Resolution};
use class_queue::{ClassQueue, Subqueue};
use entry::{Entry, Stage};
pub use overdue::InclusionReport;

/// The state of this many transfers fits the L2 cache, and an invalid one spoils only their check.
const CHECK_BATCH_LENGTH: usize = 256;

/// A sender, and whether its transactions are stake changes.
type SenderKey = (AccountId, bool);

fn get_sender_key(item: &Item) -> Option<SenderKey> {
    let body = &item.get_transaction()?.body;
    Some((body.sender, body.action.is_stake_change()))
}

pub(crate) struct Stream {
    tuning: FlowTuning,
    /// The map's order is random, so [`Stream::list_ids`] sorts the keys.
    entries: ItemTable<Entry>,
    /// The queues are indexed by [`Class`].
    queues: [ClassQueue; 4],
    /// Each sender's submitted stake changes, oldest first. Only the oldest is sent, so they keep their
    /// order although a gateway or a proposer may drop any copy, and the senders take turns. No list is empty.
    pending_changes: HashMap<AccountId, VecDeque<(ItemId, Subqueue)>>,
    /// The ids that have reached [`Stage::Proposed`], oldest first. Some have left the stream since.
    proposed_ids: VecDeque<ItemId>,
    /// The number of committed states so far, which wraps.
    state_number: u32,
    /// The number of submitted transactions, for each sender and in all.
    sender_counts: HashMap<SenderKey, usize>,
    pub submitted_count: usize,
    /// The part of `submitted_count` that is stake changes.
    stake_change_count: usize,
    /// The weight of the items of [`Class::Large`].
    large_bytes: usize,
    /// The most that the submitted transactions may debit from each sender. No value is 0.
    reserved_amounts: HashMap<AccountId, u128>,
    pub logged_debits: LoggedDebits,
    /// The responses that clients are owed.
    pub resolutions: Vec<(TransactionId, Resolution)>,
}

impl Stream {
    pub fn new(tuning: FlowTuning) -> Self {
        Self {
            tuning,
            entries: ItemTable::default(),
            queues: Default::default(),
            pending_changes: HashMap::default(),
            proposed_ids: VecDeque::new(),
            state_number: 0,
            sender_counts: HashMap::default(),
            submitted_count: 0,
            stake_change_count: 0,
            large_bytes: 0,
            reserved_amounts: HashMap::default(),
            logged_debits: LoggedDebits::default(),
            resolutions: Vec::new(),
        }
    }

    pub fn contains(&self, id: &ItemId) -> bool {
        self.entries.contains_key(id)
    }

    pub fn get_oldest_send_time(&self, class: Class) -> Option<Duration> {
        Some(self.queues[class as usize].window.in_flight.get_oldest()?.first_sent_at)
    }

    pub fn count_in_flight(&self) -> usize {
        self.queues.iter().map(|queue| queue.window.in_flight.count_items()).sum()
    }

    /// A transaction that no client submitted is adopted from an inclusion request.
    pub fn add_item(&mut self, item: Item, is_submitted: bool, now: Duration) {
        let (id, class) = (item.get_id(), item.get_class(!is_submitted));
        let is_light = is_submitted && self.is_sender_light(&item);
        let entry = self.entries.get_or_insert_with(id, || {
            let subqueue = match item.get_transaction() {
                Some(change) if is_submitted && class == Class::StakeChange => {
                    let subqueue = Subqueue::from_stake_change(change);
                    let changes = self.pending_changes.entry(change.body.sender).or_default();
                    changes.push_back((id, subqueue));
                    (changes.len() == 1).then_some(subqueue)
                }
                _ if is_light => Some(Subqueue::LightTransfer),
                _ => Some(Subqueue::General),
            };
            if class == Class::Large {
                self.large_bytes += item.compute_weight(&self.tuning);
            }
            if let Some(subqueue) = subqueue {
                self.queues[class as usize].unsent[subqueue as usize].push_back((id, now));
            }
            Entry {
                item,
                class,
                stage: Stage::Unsent,
                is_submitted: false,
                orphan_count: 0,
                valid_state_number: (is_submitted && class == Class::Transfer)
                    .then_some(self.state_number),
                reserved_amount: 0,
                debit_limit: None,
            }
        });
        if let Some(key) =
            get_sender_key(&entry.item).filter(|_| is_submitted && !entry.is_submitted)
        {
            entry.is_submitted = true;
            self.submitted_count += 1;
            self.stake_change_count += usize::from(key.1);
            *self.sender_counts.entry(key).or_default() += 1;
        }
    }

    /// Removes `id` from [`Stream::pending_changes`], and queues its successor if it was the oldest.
    fn remove_pending_change(&mut self, key: Option<SenderKey>, id: &ItemId, now: Duration) {
        if let Some((sender, true)) = key
            && let Some(changes) = self.pending_changes.get_mut(&sender)
            && let Some(index) = changes.iter().position(|(other, _)| other == id)
        {
            changes.remove(index);
            match changes.front() {
                Some(&(next_id, subqueue)) if index == 0 => {
                    let queue = &mut self.queues[Class::StakeChange as usize];
                    queue.unsent[subqueue as usize].push_back((next_id, now));
                }
                Some(_) => {}
                None => _ = self.pending_changes.remove(&sender),
            }
        }
    }

    /// Returns the id of the transaction, if a client submitted it.
    pub fn remove_item(&mut self, id: &ItemId, now: Duration) -> Option<TransactionId> {
        let mut entry = self.entries.remove(id)?;
        entry.remove_debit_limit(&mut self.logged_debits);
        self.remove_pending_change(get_sender_key(&entry.item), id, now);
        if entry.class == Class::Large {
            self.large_bytes -= entry.item.compute_weight(&self.tuning);
        }
        if let Stage::InFlight { sequence } = entry.stage {
            self.queues[entry.class as usize].window.acknowledge_item(sequence, now);
        }
        if let Some(key) = get_sender_key(&entry.item).filter(|_| entry.is_submitted) {
            self.submitted_count -= 1;
            self.stake_change_count -= usize::from(key.1);
            if entry.reserved_amount > 0
                && let Some(total) = self.reserved_amounts.remove(&key.0)
                && total > entry.reserved_amount
            {
                self.reserved_amounts.insert(key.0, total - entry.reserved_amount);
            }
            match self.sender_counts.entry(key) {
                hash_map::Entry::Occupied(count) if *count.get() == 1 => _ = count.remove(),
                count => _ = count.and_modify(|count| *count -= 1),
            }
        }
        entry.get_submitted_id()
    }

    fn resolve_item(&mut self, id: ItemId, resolution: Resolution, now: Duration) {
        if let Some(id) = self.remove_item(&id, now) {
            self.resolutions.push((id, resolution));
        }
    }

    /// Responds to every client with [`Resolution::Stale`], and keeps the transactions.
    pub fn report_stale(&mut self) {
        let ids = self.list_ids().into_iter().filter_map(|id| self.entries[&id].get_submitted_id());
        self.resolutions.extend(ids.map(|id| (id, Resolution::Stale)));
    }

    fn list_ids(&self) -> Vec<ItemId> {
        let mut ids: Vec<_> = self.entries.keys().copied().collect();
        ids.sort_unstable();
        ids
    }

    /// Resolves the item if no leader would propose it, and returns whether it did.
    fn evict_if_invalid(&mut self, id: ItemId, state: &dyn CommittedState, now: Duration) -> bool {
        match self.entries[&id].item.check_validity(state) {
            Ok(()) => return false,
            Err(Resolution::Refused(_)) => self.resolve_item(id, Resolution::Evicted, now),
            Err(resolution) => self.resolve_item(id, resolution, now),
        }
        true
    }

    /// Checks every item against a state that skipped blocks.
    pub fn evict_all_invalid(&mut self, state: &dyn CommittedState, now: Duration) {
        for id in self.list_ids() {
            self.evict_if_invalid(id, state, now);
        }
    }

    /// Call it after the commits that led to `state` have removed their items.
    pub fn follow_state(&mut self, state: &dyn CommittedState, now: Duration) {
        self.state_number = self.state_number.wrapping_add(1);
        while self.proposed_ids.pop_front_if(|id| !self.entries.contains_key(id)).is_some() {}
        self.evict_invalid(state, now);
    }

    /// Evicts items until the oldest one in flight of each class is valid, since only that one can be
    /// overdue. Checking the others at each block would cost most when the node is overloaded.
    /// Unsent items are checked when they are sent.
    fn evict_invalid(&mut self, state: &dyn CommittedState, now: Duration) {
        for index in 0..self.queues.len() {
            while let Some(oldest) = self.queues[index].window.in_flight.get_oldest()
                && self.evict_if_invalid(oldest.id, state, now)
            {}
        }
    }

    pub fn acknowledge_items(&mut self, is_in_block: impl Fn(&ItemId) -> bool, now: Duration) {
        for ClassQueue { window, .. } in &mut self.queues {
            let in_flight = window.in_flight.iter_items().map(|item| (item.sequence, item.id));
            // Each step is a pass over the items, so that its cache misses overlap.
            let mut items = Vec::from_iter(in_flight.filter(|(_, id)| is_in_block(id)));
            items.retain(|(_, id)| {
                let entry = self.entries.get_mut(id).expect("the item is in flight");
                if !entry.requires_commit() {
                    entry.stage = Stage::Proposed;
                }
                !entry.requires_commit()
            });
            for (sequence, id) in items {
                window.acknowledge_item(sequence, now);
                self.proposed_ids.push_back(id);
            }
        }
    }

    /// Records that a block with `id` will never commit.
    pub fn record_orphan(&mut self, id: &ItemId) {
        if let Some(entry) = self.entries.get_mut(id) {
            entry.orphan_count = entry.orphan_count.saturating_add(1);
        }
    }

    /// Puts the items whose blocks are gone at the front of the unsent ones.
    pub fn requeue_dropped(&mut self, is_dropped: impl Fn(&ItemId) -> bool, now: Duration) {
        let requires_commit =
            |id: &_| self.entries.get(id).is_some_and(|entry| entry.requires_commit());
        let (ids, remaining_ids): (VecDeque<_>, _) =
            self.proposed_ids.iter().partition(|id| is_dropped(id) || requires_commit(id));
        self.proposed_ids = remaining_ids;
        for id in ids.into_iter().rev() {
            if let Some(entry) =
                self.entries.get_mut(&id).filter(|entry| entry.stage == Stage::Proposed)
            {
                entry.stage = Stage::Unsent;
                self.queues[entry.class as usize].unsent[0].push_front((id, now));
            }
        }
    }

    /// Whether a class has credit and an unsent item.
    pub fn has_sendable(&mut self, conditions: Conditions) -> bool {
        self.queues.iter_mut().any(|queue| {
            queue.has_credit(&self.tuning, conditions)
                && queue.unsent.iter().any(|ids| !ids.is_empty())
        })
    }

    /// Checks the first `max_count` transfers of each subqueue against the present state, in batches.
    fn check_unsent_transfers(&mut self, max_count: usize, state: &dyn CommittedState) {
        let subqueues = self.queues[Class::Transfer as usize].unsent.iter();
        let mut ids = subqueues.flat_map(|ids| ids.iter().take(max_count)).peekable();
        while ids.peek().is_some() {
            let entries = ids
                .by_ref()
                .take(CHECK_BATCH_LENGTH)
                .filter_map(|(id, _)| Some((id, self.entries.get(id)?)));
            let (stale_ids, transactions): (Vec<&ItemId>, Vec<_>) = entries
                .filter(|(_, entry)| entry.valid_state_number != Some(self.state_number))
                .filter_map(|(id, entry)| match &entry.item {
                    Item::Transaction(transaction) => Some((id, transaction)),
                    Item::Barrier(_) => None,
                })
                .unzip();
            if are_all_valid(state, transactions.into_iter()) {
                for id in stale_ids {
                    let entry = self.entries.get_mut(id).expect("the id was found above");
                    entry.valid_state_number = Some(self.state_number);
                }
            }
        }
    }

    /// Returns the unsent items that the credits cover, which are then in flight.
    pub fn take_sendable(
        &mut self,
        proposed: &ProposedBlocks,
        conditions: Conditions,
    ) -> Vec<(Class, Item)> {
        let Conditions { state, now, .. } = conditions;
        let transfers = &mut self.queues[Class::Transfer as usize];
        let unsent_count: usize = transfers.unsent.iter().map(VecDeque::len).sum();
        let free_bytes = transfers.count_free_bytes(&self.tuning, conditions);
        let expected_count = unsent_count.min(free_bytes.div_ceil(MIN_TRANSFER_BYTES));
        self.check_unsent_transfers(expected_count, state);
        let mut items = Vec::with_capacity(expected_count + 1);
        for index in 0..self.queues.len() {
            while self.queues[index].has_credit(&self.tuning, conditions)
                && let Some(id) = self.queues[index].pop_unsent(|id| {
                    let change =
                        self.entries.get(id).and_then(|entry| entry.item.get_transaction());
                    change.is_some_and(|change| state.predict_rejection(change))
                })
            {
                let entry = self.entries.get_mut(&id);
                let Some(mut entry) = entry.filter(|entry| entry.stage == Stage::Unsent) else {
                    continue;
                };
                if entry.valid_state_number != Some(self.state_number) {
                    if self.evict_if_invalid(id, state, now) {
                        continue;
                    }
                    entry = self.entries.get_mut(&id).expect("the item is unsent");
                }
                if proposed.contains(&id) && !entry.requires_commit() {
                    entry.stage = Stage::Proposed;
                    self.proposed_ids.push_back(id);
                } else {
                    let weight = entry.item.compute_weight(&self.tuning);
                    let sequence = self.queues[index].window.add_item(id, weight, now);
                    entry.stage = Stage::InFlight { sequence };
                    entry.renew_debit_limit(&mut self.logged_debits, state);
                    items.push((entry.class, entry.item.clone()));
                }
            }
        }
        items
    }

    fn iter_in_flight<'a>(
        &'a self,
        queue: &'a ClassQueue,
        since: Duration,
    ) -> impl Iterator<Item = (Class, Item)> + 'a {
        let items = queue.window.in_flight.iter_items();
        let items = items.skip_while(move |item| item.first_sent_at < since);
        let entries = items.map(|item| &self.entries[&item.id]);
        entries.map(|entry| (entry.class, entry.item.clone()))
    }

    pub fn list_sent_since(&self, since: Duration) -> Vec<(Class, Item)> {
        self.queues.iter().flat_map(|queue| self.iter_in_flight(queue, since)).collect()
    }
}
