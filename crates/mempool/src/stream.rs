//! This node's stream: the items that it sees through to their commit or expiry.
//!
//! An item is unsent while it waits for credit, then in flight until a block acknowledges it, and
//! then proposed. It is unsent again if that block does not execute it. Items stay here across
//! leaders and epochs, and after this node has left the validator set.

use std::collections::{VecDeque, hash_map};
use std::time::Duration;

use foldhash::HashMap;
use handoff_types::limits::{MAX_KEY_PROOFS_PER_BLOCK, MAX_STAKE_CHANGES_PER_BLOCK};
use handoff_types::{AccountId, Action, TransactionId, VerifiedTransaction, compute_transfer_time};

use crate::item::ItemId;
use crate::item_table::ItemTable;
use crate::logged_debits::{DebitSum, LoggedDebits};
use crate::notices::ExhaustedSenders;
use crate::proposed::ProposedBlocks;
use crate::window::CreditWindow;
use crate::{
    BlockArrivals, Class, CommittedState, Conditions, FlowTuning, FullQueue, InclusionBound, Item,
    Lateness, Resolution, Segment,
};

/// This fraction of a node's queue is reserved for the senders that have little in it.
const RESERVE_DIVISOR: usize = 16;
/// Once an item has been in this many orphaned blocks, only its commit acknowledges it. A leader
/// could otherwise meet the inclusion bound with blocks that it never commits.
const MAX_ORPHAN_COUNT: u8 = 2;
/// The number of predicted rejections that are evaluated again in each turn of their subqueue.
const RECHECKS_PER_TURN: usize = 64;

/// The credit may cover only a few of the unsent items, so no more than this are expected.
const MAX_RESERVED_ITEM_COUNT: usize = 2048;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Unsent,
    InFlight { sequence: u64 },
    Proposed,
}

struct Entry {
    item: Item,
    class: Class,
    stage: Stage,
    /// Whether a client of this node submitted it.
    is_submitted: bool,
    orphan_count: u8,
    /// The [`Stream::state_number`] at which a transfer was admitted, and needs no further check.
    valid_state_number: Option<u32>,
    /// The transaction's part of its sender's entry in [`Stream::reserved_amounts`].
    reserved_amount: u128,
    /// Once its sender's logged debits exceed this, the balance at its last send does not cover its fee.
    debit_limit: Option<DebitSum>,
}

impl Entry {
    fn requires_commit(&self) -> bool {
        self.orphan_count >= MAX_ORPHAN_COUNT
    }

    /// Whether the log shows that a proposer may have had to omit the item since it was sent.
    fn is_sender_exhausted(&self, logged_debits: &LoggedDebits) -> bool {
        let pair = self.item.get_transaction().zip(self.debit_limit);
        pair.is_some_and(|(transaction, limit)| {
            logged_debits.is_above_limit(&transaction.body.sender, limit)
        })
    }

    /// Takes the limit from the balance in `state`.
    fn renew_debit_limit(&mut self, logged_debits: &mut LoggedDebits, state: &dyn CommittedState) {
        self.remove_debit_limit(logged_debits);
        if let Some(transaction) = self.item.get_transaction()
            && let Some(spending) = state.get_spending(transaction)
        {
            self.debit_limit =
                Some(logged_debits.add_limit(&transaction.body.sender, spending.balance_after_fee));
        }
    }

    fn remove_debit_limit(&mut self, logged_debits: &mut LoggedDebits) {
        if let Some((transaction, _)) = self.item.get_transaction().zip(self.debit_limit.take()) {
            logged_debits.remove_limit(&transaction.body.sender);
        }
    }

    fn get_submitted_id(&self) -> Option<TransactionId> {
        match &self.item {
            Item::Transaction(transaction) if self.is_submitted => Some(transaction.get_id()),
            _ => None,
        }
    }
}

/// The subqueues of a class are served round-robin, so a backlog in one does not delay another.
#[derive(Clone, Copy)]
enum Subqueue {
    /// Barriers, adopted and orphaned items, and the transfers of senders that are not light.
    General,
    LightTransfer,
    /// The stake changes and votes that have no key proof.
    StakeChange,
    KeyRotation,
    Join,
    /// The stake changes that [`CommittedState::predict_rejection`] took out of the previous three.
    PredictedRejection,
}

const SUBQUEUE_COUNT: usize = Subqueue::PredictedRejection as usize + 1;

impl Subqueue {
    fn from_stake_change(action: &Action) -> Self {
        match action.get_inner_action() {
            Action::Join { .. } => Self::Join,
            Action::RotateKeys { .. } => Self::KeyRotation,
            _ => Self::StakeChange,
        }
    }
}

#[derive(Default)]
struct ClassQueue {
    /// The ids in each [`Subqueue`], with the time at which each was queued. An id is skipped if its
    /// item is no longer unsent.
    unsent: [VecDeque<(ItemId, Duration)>; SUBQUEUE_COUNT],
    last_served_index: usize,
    /// The index in [`Subqueue::PredictedRejection`] that was last evaluated again.
    recheck_index: usize,
    window: CreditWindow,
    /// Until then, the class counts as congested, because an item has waited too long for credit.
    congested_until: Duration,
}

impl ClassQueue {
    fn has_credit(&mut self, tuning: &FlowTuning, conditions: Conditions) -> bool {
        let since = conditions.now.saturating_sub(conditions.commit_timeout);
        self.window.has_credit(conditions.get_own_base_credit(tuning), since)
    }

    /// Whether a new item would wait too long for credit. The oldest item's delay shows that only
    /// after more have been admitted than can commit before their clients time out and submit them to
    /// other nodes. So a congested class also limits its length.
    fn is_backlogged(&mut self, tuning: &FlowTuning, conditions: Conditions) -> bool {
        let (now, mut oldest) = (conditions.now, self.unsent.iter().filter_map(VecDeque::front));
        let unsent_count: usize = self.unsent.iter().map(VecDeque::len).sum();
        if oldest.any(|(_, queued_at)| now >= *queued_at + tuning.max_queue_delay) {
            self.congested_until = now + tuning.congestion_duration;
            return true;
        }
        let is_backlogged = now < self.congested_until
            && unsent_count >= tuning.max_congested_queue_length
            && !self.has_credit(tuning, conditions);
        // Separate bursts also reach the length, so it prolongs the congestion only briefly.
        if is_backlogged {
            self.congested_until = self.congested_until.max(now + tuning.congestion_duration / 5);
        }
        is_backlogged
    }

    /// Removes an id whose rejection was predicted from a state that has since changed.
    fn take_misprediction(
        &mut self,
        predict_rejection: impl Fn(&ItemId) -> bool,
    ) -> Option<ItemId> {
        let ids = &mut self.unsent[Subqueue::PredictedRejection as usize];
        for _ in 0..ids.len().min(RECHECKS_PER_TURN) {
            self.recheck_index = (self.recheck_index + 1) % ids.len();
            if !predict_rejection(&ids[self.recheck_index].0) {
                return ids.remove(self.recheck_index).map(|(id, _)| id);
            }
        }
        None
    }

    /// An id for which `predict_rejection` holds moves to [`Subqueue::PredictedRejection`], without
    /// using the turn of its subqueue.
    fn pop_unsent(&mut self, predict_rejection: impl Fn(&ItemId) -> bool) -> Option<ItemId> {
        let rejection_index = Subqueue::PredictedRejection as usize;
        for offset in 1..=SUBQUEUE_COUNT {
            let index = (self.last_served_index + offset) % SUBQUEUE_COUNT;
            if index == rejection_index
                && let Some(id) = self.take_misprediction(&predict_rejection)
            {
                self.last_served_index = index;
                return Some(id);
            }
            let is_checked = (Subqueue::StakeChange as usize..rejection_index).contains(&index);
            while let Some((id, queued_at)) = self.unsent[index].pop_front() {
                if !(is_checked && predict_rejection(&id)) {
                    self.last_served_index = index;
                    return Some(id);
                }
                self.unsent[rejection_index].push_back((id, queued_at));
            }
        }
        self.unsent[rejection_index].pop_front().map(|(id, _)| id)
    }
}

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
    /// Each sender's submitted stake changes that have never been sent, oldest first. Only the oldest
    /// is in a subqueue, so they keep their order, and the senders take turns. No list is empty.
    unsent_changes: HashMap<AccountId, VecDeque<(ItemId, Subqueue)>>,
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
            unsent_changes: HashMap::default(),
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
        Some(self.queues[class as usize].window.in_flight.values().next()?.first_sent_at)
    }

    pub fn count_in_flight(&self) -> usize {
        self.queues.iter().map(|queue| queue.window.in_flight.len()).sum()
    }

    fn count_for_sender(&self, item: &Item) -> usize {
        get_sender_key(item).and_then(|key| self.sender_counts.get(&key).copied()).unwrap_or(0)
    }

    /// A sender is light if, with `item`, it has at most half as many transactions as the average.
    fn is_sender_light(&self, item: &Item) -> bool {
        let max_count = self.get_max_light_count();
        max_count > 0 && self.count_for_sender(item) < max_count
    }

    fn get_max_light_count(&self) -> usize {
        self.submitted_count / (2 * self.sender_counts.len().max(1))
    }

    /// Checks that a queue of `max_count` transactions has capacity for all new transfers of a batch.
    /// Returns `None` if they are decided separately: there is only one, or they would never fit.
    pub fn check_batch_capacity(
        &mut self,
        batch: &[VerifiedTransaction],
        max_count: usize,
        conditions: Conditions,
    ) -> Option<Result<(), FullQueue>> {
        let shared_count = max_count - max_count / RESERVE_DIVISOR;
        let is_backlogged =
            self.queues[Class::Transfer as usize].is_backlogged(&self.tuning, conditions);
        let max_pending_count =
            if is_backlogged { self.submitted_count.min(shared_count) } else { shared_count };
        let has_capacity = |count| self.submitted_count + count <= max_pending_count;
        if has_capacity(batch.len()) {
            return Some(Ok(()));
        }
        let senders = Vec::from_iter(batch.iter().filter_map(|transaction| {
            let (id, body) = (transaction.get_id(), &transaction.get_transaction().body);
            let is_new =
                !self.contains(&id.into()) && conditions.state.find_position(&id).is_none();
            (is_new && !body.action.is_stake_change()).then_some(&body.sender)
        }));
        if !(2..=shared_count).contains(&senders.len()) {
            return None;
        }
        let max_light_count = self.get_max_light_count();
        let mut queue = FullQueue { max_pending_count, max_light_count, ..FullQueue::default() };
        if max_light_count > 1 {
            let counts = self.sender_counts.iter().filter(|((_, is_change), _)| !is_change);
            queue.sender_counts.extend(counts.map(|((sender, _), count)| (*sender, *count)));
        }
        let is_admitted = has_capacity(senders.len())
            || (self.submitted_count + senders.len() <= max_count
                && queue.is_batch_light(senders.into_iter()));
        Some(if is_admitted { Ok(()) } else { Err(queue) })
    }

    /// Adds a client's transaction, if there is capacity and its sender can pay the fee after its pending
    /// transactions. Otherwise the transaction would occupy a block, and execution would skip it.
    pub fn submit_item(
        &mut self,
        item: Item,
        max_count: usize,
        has_batch_capacity: Option<bool>,
        conditions: Conditions,
    ) -> Result<(), Resolution> {
        // An expired change would otherwise block its sender until its subqueue has drained.
        if let Some((sender, true)) = get_sender_key(&item) {
            for (id, _) in self.unsent_changes.get(&sender).cloned().unwrap_or_default() {
                self.evict_if_invalid(id, conditions.state, conditions.now);
            }
        }
        match has_batch_capacity.filter(|_| item.get_class(false) == Class::Transfer) {
            None => self.check_capacity(&item, max_count, conditions)?,
            Some(false) if !self.contains(&item.get_id()) => return Err(Resolution::Overloaded),
            Some(_) => {}
        }
        let (id, mut reserved_amount) = (item.get_id(), 0);
        if let Some(transaction) = item.get_transaction()
            && let Some(spending) = conditions.state.get_spending(transaction)
            && !self.contains(&id)
        {
            let sender = transaction.body.sender;
            let previous_total = self.reserved_amounts.get(&sender).copied().unwrap_or(0);
            // Execution skips an expiry within the clock margin for now, so a later transfer could
            // spend the reserved amount first. A retry succeeds once the margin has elapsed.
            let is_early = conditions.is_expiry_too_late(transaction.body.expires_at_ms);
            if is_early || previous_total > spending.balance_after_fee.0 {
                return Err(Resolution::SenderOverloaded);
            }
            reserved_amount = spending.max_debit.0.min(u128::MAX - previous_total);
            if reserved_amount > 0 {
                self.reserved_amounts.insert(sender, previous_total + reserved_amount);
            }
        }
        self.add_item(item, true, conditions.now);
        if reserved_amount > 0 {
            self.entries.get_mut(&id).expect("the item was added").reserved_amount +=
                reserved_amount;
        }
        Ok(())
    }

    /// Checks that a client's transaction fits a queue of `max_count` transactions.
    fn check_capacity(
        &mut self,
        item: &Item,
        max_count: usize,
        conditions: Conditions,
    ) -> Result<(), Resolution> {
        let class = item.get_class(false);
        let large_bytes = if class == Class::Large { self.large_bytes } else { 0 };
        let max_bytes = self.tuning.max_queue_bytes;
        let is_long = self.queues[class as usize].is_backlogged(&self.tuning, conditions)
            || self.submitted_count >= max_count - max_count / RESERVE_DIVISOR
            || large_bytes >= max_bytes - max_bytes / RESERVE_DIVISOR;
        let is_within_share = match item.get_transaction() {
            Some(change) if class == Class::StakeChange => {
                // Stake changes drain slowly, and must leave capacity for transfers and owners' actions.
                let class_limit = match change.body.action {
                    _ if conditions.state.predict_rejection(change) => max_count / 2,
                    Action::Join { .. } => max_count - max_count / 4,
                    _ => max_count,
                };
                if self.stake_change_count > class_limit && !self.contains(&item.get_id()) {
                    return Err(Resolution::Overloaded);
                }
                let limit = if is_long { 1 } else { MAX_STAKE_CHANGES_PER_BLOCK };
                self.count_for_sender(item) < limit
            }
            _ => !is_long || self.is_sender_light(item),
        };
        let has_capacity = self.submitted_count < max_count && large_bytes < max_bytes;
        if (has_capacity && is_within_share) || self.contains(&item.get_id()) {
            Ok(())
        } else if !is_long || 2 * self.count_for_sender(item) > self.submitted_count {
            Err(Resolution::SenderOverloaded)
        } else {
            Err(Resolution::Overloaded)
        }
    }

    /// A transaction that no client submitted is adopted from an inclusion request.
    pub fn add_item(&mut self, item: Item, is_submitted: bool, now: Duration) {
        let (id, class) = (item.get_id(), item.get_class(!is_submitted));
        let is_light = is_submitted && self.is_sender_light(&item);
        let entry = self.entries.get_or_insert_with(id, || {
            let subqueue = match item.get_transaction() {
                Some(change) if is_submitted && class == Class::StakeChange => {
                    let subqueue = Subqueue::from_stake_change(&change.body.action);
                    let changes = self.unsent_changes.entry(change.body.sender).or_default();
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

    /// Removes `id` from [`Stream::unsent_changes`], and queues its successor if it was the oldest.
    fn remove_unsent_change(&mut self, key: Option<SenderKey>, id: &ItemId, now: Duration) {
        if let Some((sender, true)) = key
            && let Some(changes) = self.unsent_changes.get_mut(&sender)
            && let Some(index) = changes.iter().position(|(other, _)| other == id)
        {
            changes.remove(index);
            match changes.front() {
                Some(&(next_id, subqueue)) if index == 0 => {
                    let queue = &mut self.queues[Class::StakeChange as usize];
                    queue.unsent[subqueue as usize].push_back((next_id, now));
                }
                Some(_) => {}
                None => _ = self.unsent_changes.remove(&sender),
            }
        }
    }

    /// Returns the id of the transaction, if a client submitted it.
    pub fn remove_item(&mut self, id: &ItemId, now: Duration) -> Option<TransactionId> {
        let mut entry = self.entries.remove(id)?;
        entry.remove_debit_limit(&mut self.logged_debits);
        self.remove_unsent_change(get_sender_key(&entry.item), id, now);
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
            while let Some((_, oldest)) = self.queues[index].window.in_flight.first_key_value()
                && self.evict_if_invalid(oldest.id, state, now)
            {}
        }
    }

    pub fn acknowledge_items(&mut self, is_in_block: impl Fn(&ItemId) -> bool, now: Duration) {
        for ClassQueue { window, .. } in &mut self.queues {
            let in_flight = window.in_flight.iter().map(|(sequence, item)| (*sequence, item.id));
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

    /// Takes an item out of its window, as a block with it would have, and queues it behind the others.
    fn requeue_in_flight(&mut self, id: ItemId, now: Duration) {
        let entry = self.entries.get_mut(&id).expect("the item is in flight");
        if let Stage::InFlight { sequence } = std::mem::replace(&mut entry.stage, Stage::Unsent) {
            let queue = &mut self.queues[entry.class as usize];
            queue.window.acknowledge_item(sequence, now);
            queue.unsent[Subqueue::General as usize].push_back((id, now));
        }
    }

    /// Requeues the transfers that a proposer has dropped, as far as the log justifies that. The others
    /// stay owed, and are resent as soon as the next term begins.
    pub fn requeue_exhausted(&mut self, senders: &ExhaustedSenders, now: Duration) {
        let mut exhausted_ids = Vec::new();
        for item in self.queues.iter_mut().flat_map(|queue| queue.window.in_flight.values_mut()) {
            let entry = &self.entries[&item.id];
            if senders.is_dropped(&entry.item, item.first_sent_at) {
                item.timer.record_drop();
                exhausted_ids
                    .extend(entry.is_sender_exhausted(&self.logged_debits).then_some(item.id));
            }
        }
        exhausted_ids.into_iter().for_each(|id| self.requeue_in_flight(id, now));
    }

    /// Whether an honest proposer may have omitted the item, because its fee might not have been paid.
    fn is_omission_justified(
        &self,
        id: &ItemId,
        Conditions { state, min_lifetime_ms, .. }: Conditions,
    ) -> bool {
        let entry = &self.entries[id];
        entry.is_sender_exhausted(&self.logged_debits)
            || entry.item.get_transaction().is_some_and(|transaction| {
                transaction.body.expires_at_ms <= state.get_chain_time_ms() + min_lifetime_ms
                    && state.get_cost(transaction).is_some()
            })
    }

    /// Returns the index of a class that has credit and an unsent item.
    pub fn find_sendable_class(&mut self, conditions: Conditions) -> Option<usize> {
        self.queues.iter_mut().position(|queue| {
            queue.has_credit(&self.tuning, conditions)
                && queue.unsent.iter().any(|ids| !ids.is_empty())
        })
    }

    /// Returns the unsent items that the credits cover, which are then in flight.
    pub fn take_sendable(
        &mut self,
        proposed: &ProposedBlocks,
        conditions: Conditions,
    ) -> Vec<(Class, Item)> {
        let Conditions { state, now, .. } = conditions;
        let unsent_count: usize =
            self.queues.iter().flat_map(|queue| &queue.unsent).map(VecDeque::len).sum();
        let mut items = Vec::with_capacity(unsent_count.min(MAX_RESERVED_ITEM_COUNT));
        while let Some(index) = self.find_sendable_class(conditions) {
            let id = self.queues[index].pop_unsent(|id| {
                let change = self.entries.get(id).and_then(|entry| entry.item.get_transaction());
                change.is_some_and(|change| state.predict_rejection(change))
            });
            let id = id.expect("the class has an unsent item");
            let Some(entry) = self.entries.get(&id).filter(|entry| entry.stage == Stage::Unsent)
            else {
                continue;
            };
            if entry.valid_state_number != Some(self.state_number)
                && self.evict_if_invalid(id, state, now)
            {
                continue;
            }
            let entry = self.entries.get_mut(&id).expect("the item is unsent");
            let sender_key = get_sender_key(&entry.item);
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
            self.remove_unsent_change(sender_key, &id, now);
        }
        items
    }

    fn iter_in_flight<'a>(
        &'a self,
        queue: &'a ClassQueue,
    ) -> impl Iterator<Item = (Class, Item)> + 'a {
        let entries = queue.window.in_flight.values().map(|item| &self.entries[&item.id]);
        entries.map(|entry| (entry.class, entry.item.clone()))
    }

    pub fn list_in_flight(&self) -> Vec<(Class, Item)> {
        self.queues.iter().flat_map(|queue| self.iter_in_flight(queue)).collect()
    }

    /// Returns whether a resend is due in the class at `index`, and its lateness. A late item whose
    /// omission is justified is requeued instead, since its block may have had no capacity for a notice.
    fn assess_oldest(
        &mut self,
        index: usize,
        bound: InclusionBound,
        arrivals: BlockArrivals,
        conditions: Conditions,
    ) -> (bool, Lateness) {
        let timely = (false, Lateness::Timely);
        while let Some((sequence, timer, eligible_at)) = self.queues[index].window.find_oldest() {
            let id = self.queues[index].window.in_flight[&sequence].id;
            let assessment = timer.assess_delay(eligible_at, bound, arrivals);
            if assessment == timely || !self.is_omission_justified(&id, conditions) {
                return assessment;
            }
            self.requeue_in_flight(id, conditions.now);
            self.evict_invalid(conditions.state, conditions.now);
        }
        timely
    }

    /// Applies the inclusion bound to the oldest item of each class.
    pub fn check_inclusion(
        &mut self,
        mut bound: InclusionBound,
        arrivals: BlockArrivals,
        conditions: Conditions,
    ) -> InclusionReport {
        let Conditions { state, validator_count, is_staked, now, .. } = conditions;
        self.evict_invalid(state, now);
        let block_gap = arrivals.mean_gap.min(bound.timeout).max(bound.block_interval);
        let byte_time = block_gap * validator_count as u32 / self.tuning.total_quota_bytes as u32;
        // If every node has as much in flight as this one, a new leader must first receive and
        // verify all of it. Replacing that leader would only give the same backlog to the next.
        let own_bytes = self.queues[Class::Transfer as usize].window.in_flight_bytes;
        let receive_time = compute_transfer_time(2 * own_bytes * validator_count);
        if bound.expects_backlog {
            bound.timeout += receive_time.min(self.tuning.max_backlog_allowance);
        }
        let mut report = InclusionReport::default();
        for index in 0..self.queues.len() {
            let window = &mut self.queues[index].window;
            window.quota_byte_time = byte_time;
            if index == Class::StakeChange as usize {
                // The stake changes of all other lanes may have key proofs.
                window.quota_byte_time *=
                    (MAX_STAKE_CHANGES_PER_BLOCK / MAX_KEY_PROOFS_PER_BLOCK) as u32;
            } else if index == Class::Large as usize {
                // A block may have capacity for only one, so each counts as the smallest block.
                window.min_quota_weight = self.tuning.min_block_bytes;
            }
            let (is_resend_due, lateness) = self.assess_oldest(index, bound, arrivals, conditions);
            if is_resend_due {
                // The quota may exceed an unstaked node's link, and only a validator's complaint
                // requires that the leader has every eligible item.
                let min_count = match is_staked {
                    _ if index == Class::Large as usize => self.tuning.inclusion_request_length,
                    true => self.tuning.max_job_length,
                    false => self.tuning.unstaked_resend_length,
                };
                let ids = self.queues[index].window.start_resend(min_count, is_staked, bound, now);
                let entries = ids.iter().map(|id| &self.entries[id]);
                report.resent_items.extend(entries.map(|entry| (entry.class, entry.item.clone())));
            }
            if is_resend_due || lateness > Lateness::Timely {
                let length = match is_staked && index == Class::Transfer as usize {
                    true => self.tuning.count_requested_transfers(validator_count),
                    false => self.tuning.inclusion_request_length,
                };
                let oldest = self.iter_in_flight(&self.queues[index]).take(length);
                report.overdue.extend(oldest);
            }
            report.lateness = report.lateness.max(lateness);
        }
        report
    }
}

/// What the leader has left out of its blocks.
#[derive(Default)]
pub struct InclusionReport {
    pub lateness: Lateness,
    /// The items to send directly to the proposers.
    pub resent_items: Vec<(Class, Item)>,
    /// The oldest resent or overdue items, which an inclusion request carries.
    pub overdue: Segment,
}
