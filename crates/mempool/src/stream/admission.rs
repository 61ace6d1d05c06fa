//! Decides whether the stream has capacity for a client's transactions, and each sender's share of it.

use handoff_types::limits::MAX_STAKE_CHANGES_PER_BLOCK;
use handoff_types::{SystemKind, TransactionKind, VerifiedTransaction};

use super::entry::Stage;
use super::{Stream, get_sender_key};
use crate::{Class, Conditions, FullQueue, Item, Resolution};

/// This fraction of a node's queue is reserved for the senders that have little in it.
const RESERVE_DIVISOR: usize = 16;

impl Stream {
    fn count_for_sender(&self, item: &Item) -> usize {
        get_sender_key(item).and_then(|key| self.sender_counts.get(&key).copied()).unwrap_or(0)
    }

    /// A sender is light if, with `item`, it has at most half as many transactions as the average.
    pub(super) fn is_sender_light(&self, item: &Item) -> bool {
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
            for (id, _) in self.pending_changes.get(&sender).cloned().unwrap_or_default() {
                if self.entries[&id].stage == Stage::Unsent {
                    self.evict_if_invalid(id, conditions.state, conditions.now);
                }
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
                let class_limit = match change.get_kind() {
                    _ if conditions.state.predict_rejection(change) => max_count / 2,
                    TransactionKind::System(SystemKind::Join) => max_count - max_count / 4,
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
}
